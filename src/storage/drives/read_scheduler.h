// The state machine behind DriveReader.
//
// Each location of a batch is a block. Batches take turns in the order of their deadlines, skipping
// the drives that are busy. A run of adjacent blocks is issued as one transfer to the kernel and
// the drive's limiter together, and is delivered when both have completed it. A block that another
// batch is about to read follows that batch's block instead of waiting.
//
// Nothing wakes the thread for a completion: a wake-up costs as much CPU as several reads, so the
// scheduler says when to poll next, which is when a batch can finish or enough reads have
// accumulated. The lists that pass through evict everything else from the L2 cache, so the state of
// a block is 16 bytes in one array per batch. See journal/drive-reads.md.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "storage/drives/drive_array.h"
#include "storage/drives/drive_reader.h"
#include "storage/drives/io_queue.h"
#include "storage/drives/read_buffer_pool.h"

namespace flashvec {

// Not thread-safe. Methods without a comment are as in DriveReader.
class ReadScheduler {
 public:
  using BatchId = DriveReader::BatchId;

  // `io_queue` reads into the memory of `buffers`.
  ReadScheduler(DriveArray& drives, const DriveReaderOptions& options,
                std::unique_ptr<ReadBufferPool> buffers, std::unique_ptr<IoQueue> io_queue);
  ~ReadScheduler();

  absl::StatusOr<BatchId> Submit(ReadBatch request, TimePoint now);
  void Cancel(BatchId id);
  // Must precede destruction, to withdraw the waiting reads from the drives' queue delays.
  void CancelAll();

  // Issues reads and runs callbacks. Returns when to poll next, or std::nullopt if nothing is
  // pending. A Submit also calls for a poll.
  std::optional<TimePoint> Poll(TimePoint now);

  Duration oldest_read_age() const { return oldest_read_age_; }

 private:
  static constexpr uint32_t kNoBlock = UINT32_MAX;

  enum class BlockState : uint8_t { kWaiting, kFollowing, kIssued, kDone };

  struct Block {
    // The drive in the upper bits and the offset in the lower.
    uint64_t address = 0;
    // Into ReadBatch::locations.
    uint32_t index = 0;
    BlockState state = BlockState::kWaiting;
    bool has_followers = false;
  };

  struct Batch {
    BatchId id = 0;
    ReadBatch request;
    // Sorted by address.
    std::vector<Block> blocks;
    // For each drive, the index of its first waiting block, or kNoBlock.
    std::vector<uint32_t> first_waiting;
    TimePoint submit_time;
    // Of one block.
    Duration service_time{0};
    size_t undelivered_count = 0;
    size_t waiting_count = 0;
    // Issued and not yet delivered.
    size_t transfer_count = 0;
    // The latest among the issued transfers.
    TimePoint ready_time;
    ReadCost cost;
    // A finished or cancelled batch lives on while transfers or followed blocks refer to it.
    bool is_finished = false;

    // Returns the adjacent waiting blocks that the next transfer on `drive` may read.
    std::span<Block> GetNextRun(uint32_t drive);
    void AdvanceFirstWaiting(uint32_t drive);
  };

  struct Follower {
    std::shared_ptr<Batch> batch;
    Block* block = nullptr;
  };

  struct Transfer {
    // Not a shared_ptr, whose atomic updates would wait for the pending stores of each scan.
    Batch* batch = nullptr;
    std::span<Block> blocks;
    std::span<char> buffer;
    TimePoint issue_time;
    // When the limiter completes it.
    TimePoint ready_time;
    uint32_t drive = 0;
    // Set when the kernel completes it: the bytes read, or a negated errno.
    std::optional<int32_t> result;
    // Whether it counts toward DriveStatistics::overdue_transfer_count.
    bool is_overdue = false;
  };

  struct DriveQueue {
    // In the order of issue.
    std::vector<Transfer*> issued;
    size_t waiting_count = 0;
    size_t issued_bytes = 0;
    // The issued transfers that the kernel has not completed.
    size_t in_flight_count = 0;
    // A moving average of the time from issue to delivery.
    Duration mean_latency{0};
    // Whether IssueTransfers has found the drive at a limit in the current poll.
    bool is_blocked = false;
  };

  // Why IssueTransfers left blocks waiting, in increasing order of urgency.
  enum class IssueLimit { kNone, kDriveBacklog, kQueueDepth, kBuffers, kRoundSize };

  // Returns null if the batch has already finished.
  std::shared_ptr<Batch> RemoveBatch(BatchId id);
  void FollowSharedBlocks(const std::shared_ptr<Batch>& batch, Batch& leader);
  void QueueWaitingBlocks(Batch& batch);
  // Accounts for `count` more, or if negative fewer, waiting blocks.
  void AddWaitingBlocks(Batch& batch, uint32_t drive, int64_t count);
  void DropWaitingBlocks(Batch& batch);
  // Makes the first unfinished follower of a dropped block issue the read instead. Returns false if
  // there is none.
  bool PromoteFollower(const Block& block);

  void AddBlockingReaders(int change);
  bool IsQueueFull(uint32_t drive) const;
  void PollKernel();
  IssueLimit IssueTransfers(TimePoint now);
  // Issues the next run of `batch` on `drive`, or returns what prevents that.
  IssueLimit IssueTransfer(const std::shared_ptr<Batch>& batch, uint32_t drive, TimePoint now);
  // Moves the finished transfers of `drive` to `finished_transfers_`, and counts them.
  void CollectFinishedTransfers(uint32_t drive, TimePoint now);
  // Reports the transfers of `drive` that have become overdue. Returns the age of the oldest that
  // can still delay a query, so that a hung drive stops counting once it is out of service.
  Duration CheckTransferAges(uint32_t drive, TimePoint now);
  // `next` is the transfer that will be delivered next, or null.
  void DeliverTransfer(Transfer& transfer, const Transfer* next);
  void DeliverBlock(Batch& batch, Block& block, const absl::StatusOr<std::string_view>& data,
                    std::string_view next_data);
  void FinishExpiredBatches(TimePoint now);
  // Returns false if it has left some for the next poll.
  bool FinishDeliveredBatches();
  void FinishBatch(Batch& batch, const absl::Status& status);
  TimePoint GetNextPollTime(TimePoint now, IssueLimit limit) const;

  DriveArray& drives_;
  const DriveReaderOptions options_;
  const std::unique_ptr<ReadBufferPool> buffers_;
  const std::unique_ptr<IoQueue> io_queue_;
  // Each drive's share of the buffers and of the queue depth, so that a stalled drive cannot block
  // the others.
  const size_t max_issued_bytes_;
  const size_t max_in_flight_count_;
  const bool blocks_on_full_device_;

  std::vector<DriveQueue> queues_;
  // The unfinished batches, in the order of their deadlines.
  std::vector<std::shared_ptr<Batch>> batches_;
  // The finished batches that transfers still refer to.
  std::vector<std::shared_ptr<Batch>> retired_batches_;
  absl::flat_hash_map<const Block*, std::vector<Follower>> followers_;
  // Where IssueTransfers continues its rotation.
  uint32_t next_drive_ = 0;
  BatchId last_batch_id_ = 0;
  size_t pending_read_count_ = 0;
  size_t in_flight_count_ = 0;
  Duration oldest_read_age_{0};

  std::deque<Transfer> transfer_storage_;
  std::vector<Transfer*> free_transfers_;
  // Scratch space of Poll.
  std::vector<IoCompletion> completions_;
  std::vector<Transfer*> finished_transfers_;
};

}  // namespace flashvec
