// The state machine behind DriveReader.
//
// A read waits in its drive's queue, is issued to the kernel and the drive's limiter together, and
// is delivered when both have completed it. Nothing wakes the thread for a completion: a wake-up
// costs as much CPU as several reads, so the scheduler says when to poll next, which is when a
// batch can finish or enough reads have accumulated (journal/drive-reads.md).
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "storage/drive_array.h"
#include "storage/drive_reader.h"
#include "storage/io_queue.h"
#include "storage/read_buffer_pool.h"

namespace flashvec {

// Not thread-safe. Methods without a comment are as in DriveReader.
class ReadScheduler {
 public:
  using BatchId = DriveReader::BatchId;

  // `io_queue` reads into the memory of `buffers`.
  ReadScheduler(DriveArray& drives, const DriveReaderOptions& options,
                std::unique_ptr<ReadBufferPool> buffers, std::unique_ptr<IoQueue> io_queue);

  absl::StatusOr<BatchId> Submit(ReadBatch request, TimePoint now);
  void Cancel(BatchId id);
  // Must precede destruction, to withdraw the waiting reads from the drives' queue delays.
  void CancelAll();

  // Issues reads and runs callbacks. Returns when to poll next, or std::nullopt if nothing is
  // pending. A Submit also calls for a poll.
  std::optional<TimePoint> Poll(TimePoint now);

  Duration EstimateQueueDelay(uint32_t drive, TimePoint now) const;

  const DriveArray& drives() const { return drives_; }
  const IoQueue& io_queue() const { return *io_queue_; }

 private:
  struct Batch;

  // Orders a drive's queue: the deadline, then a sequence number.
  using Priority = std::pair<TimePoint, uint64_t>;

  struct Waiter {
    Batch* batch = nullptr;
    uint32_t index = 0;
  };

  // One transfer, shared by every batch that needs its location.
  struct Read {
    uint64_t offset = 0;
    uint32_t drive = 0;
    uint32_t byte_count = 0;
    absl::InlinedVector<Waiter, 1> waiters;
    Priority priority;
    TimePoint submit_time;
    // The rest is set when the read is issued.
    char* buffer = nullptr;
    TimePoint issue_time;
    // When the limiter completes it.
    TimePoint ready_time;
    // Set when the kernel completes it.
    std::optional<int64_t> result;
  };

  struct Batch {
    BatchId id = 0;
    ReadBatch request;
    // Null for the reads that have been delivered.
    std::vector<Read*> reads;
    size_t undelivered_count = 0;
    size_t unissued_count = 0;
    // The latest among the issued reads.
    TimePoint ready_time;
  };

  struct DriveQueue {
    absl::btree_map<Priority, Read*> waiting;
    // In the order of issue.
    std::vector<Read*> issued;
    // The reads that have a waiter, by offset. One without must not be shared, because its extent
    // may have been freed and rewritten since it was issued.
    absl::flat_hash_map<uint64_t, Read*> shareable;
    size_t waiting_bytes = 0;
    size_t issued_bytes = 0;
    // The issued reads that the kernel has not completed.
    size_t in_flight_count = 0;
    // A moving average of the time from issue to delivery.
    Duration mean_latency{0};
    // The age of the oldest issued read at the last poll.
    Duration oldest_age{0};
  };

  // Why IssueReads left reads waiting, in increasing order of urgency.
  enum class IssueLimit { kNone, kDriveBacklog, kQueueDepth, kBuffers, kRoundSize };

  Read* FindOrQueueRead(const DriveLocation& location, const ReadBatch& request, TimePoint now);
  void RemoveFromQueue(Read& read);
  void StopSharing(const Read& read);

  void PollKernel();
  IssueLimit IssueReads(TimePoint now);
  // Issues the first waiting read of `drive`, or returns what prevents that.
  IssueLimit IssueRead(uint32_t drive, TimePoint now);
  // Moves the finished reads of `drive` to `finished_reads_`, and counts them.
  void CollectFinishedReads(uint32_t drive, TimePoint now);
  void DeliverRead(Read& read);
  void FinishExpiredAndEmptyBatches(TimePoint now);
  void FinishBatch(BatchId id, const absl::Status& status);
  TimePoint GetNextPollTime(TimePoint now, IssueLimit limit) const;

  DriveArray& drives_;
  const DriveReaderOptions options_;
  const std::unique_ptr<ReadBufferPool> buffers_;
  const std::unique_ptr<IoQueue> io_queue_;
  // Each drive's share of the buffers and of the queue depth, so that a stalled drive cannot block
  // the others.
  const size_t max_issued_bytes_;
  const size_t max_in_flight_count_;

  std::vector<DriveQueue> queues_;
  absl::flat_hash_map<BatchId, std::unique_ptr<Batch>> batches_;
  BatchId last_batch_id_ = 0;
  uint64_t last_sequence_number_ = 0;
  size_t pending_read_count_ = 0;
  size_t issued_count_ = 0;
  size_t in_flight_count_ = 0;
  uint32_t next_drive_ = 0;

  std::deque<Read> read_storage_;
  std::vector<Read*> free_reads_;
  // Finished batches, kept until the end of Poll because one of their callbacks may be running.
  std::vector<std::unique_ptr<Batch>> retired_batches_;
  bool is_polling_ = false;
  // Scratch space of Poll.
  std::vector<IoCompletion> completions_;
  std::vector<Read*> finished_reads_;
};

}  // namespace flashvec
