#include "storage/drives/read_scheduler.h"

#include <algorithm>
#include <cerrno>
#include <ranges>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "storage/drives/drive.h"
#include "util/radix_sort.h"

namespace flashvec {
namespace {

using std::chrono::microseconds;

// The longest time between polls; it must stay well below kMaxDriveBacklog.
constexpr Duration kMaxPollInterval = microseconds(500);
// The shortest, used while a drive's queue needs refilling.
constexpr Duration kMinPollInterval = microseconds(60);
// The shortest wait for reads that the kernel rather than the limiter delays. It exceeds a flash
// read's latency, so that one wake-up usually finds all of them.
constexpr Duration kMinCompletionWait = microseconds(200);
// One poll issues this much at most, so that the event loop stays responsive and reads from
// memory-backed drives are scanned while they are in the L2 cache. Linux notifies a device once for
// every 32 reads of a system call, and in a VM each notification is an exit to the host.
constexpr size_t kMaxRoundTransferCount = 32;
constexpr size_t kMaxRoundBytes = size_t{768} << 10;
constexpr size_t kMaxMergedBytes = size_t{128} << 10;
// A new batch is compared with this many of the latest.
constexpr size_t kMaxLeaderCount = 32;
constexpr int kLatencyAveragingCount = 16;

constexpr int kOffsetBits = 52;
uint32_t GetDriveIndex(uint64_t address) { return address >> kOffsetBits; }
uint64_t GetOffset(uint64_t address) { return address & ((uint64_t{1} << kOffsetBits) - 1); }

}  // namespace

ReadScheduler::ReadScheduler(DriveArray& drives, const DriveReaderOptions& options,
                             std::unique_ptr<ReadBufferPool> buffers,
                             std::unique_ptr<IoQueue> io_queue)
    : drives_(drives),
      options_(options),
      buffers_(std::move(buffers)),
      io_queue_(std::move(io_queue)),
      max_issued_bytes_(buffers_->memory().size() / drives.drive_count()),
      max_in_flight_count_(std::max<size_t>(options.queue_depth / drives.drive_count(), 1)),
      blocks_on_full_device_(io_queue_->BlocksOnFullDevice()),
      queues_(drives.drive_count()) {
  AddBlockingReaders(1);
}

ReadScheduler::~ReadScheduler() { AddBlockingReaders(-1); }

void ReadScheduler::AddBlockingReaders(int change) {
  if (!blocks_on_full_device_) return;
  for (uint32_t drive = 0; drive < queues_.size(); ++drive) {
    drives_.GetDrive(drive).AddBlockingReaders(change);
  }
}

bool ReadScheduler::IsQueueFull(uint32_t drive) const {
  const size_t read_count = queues_[drive].in_flight_count;
  return read_count == max_in_flight_count_ || in_flight_count_ == options_.queue_depth ||
         (blocks_on_full_device_ &&
          read_count >= drives_.GetDrive(drive).GetBlockingReaderQueueDepth());
}

absl::StatusOr<ReadScheduler::BatchId> ReadScheduler::Submit(ReadBatch request, TimePoint now) {
  const std::span<const DriveLocation> locations = std::exchange(request.locations, {});
  CHECK(locations.empty() || (request.read_bytes > 0 && request.read_bytes <= kMaxReadBytes &&
                              request.read_bytes % kDrivePageBytes == 0))
      << "read_bytes is " << request.read_bytes;
  if (pending_read_count_ + locations.size() > options_.max_pending_read_count) {
    return absl::ResourceExhaustedError(
        absl::StrCat("cannot queue ", locations.size(), " reads: ", pending_read_count_,
                     " are pending and the limit is ", options_.max_pending_read_count));
  }
  pending_read_count_ += locations.size();
  drives_.RecordQueryActivity(now);

  auto batch = std::make_shared<Batch>(++last_batch_id_, std::move(request));
  batch->submit_time = now;
  batch->service_time = drives_.profile().GetServiceTime(batch->request.read_bytes);
  batch->undelivered_count = locations.size();
  batch->blocks.resize(locations.size());
  for (uint32_t i = 0; i < locations.size(); ++i) {
    CHECK_LT(locations[i].drive, queues_.size());
    batch->blocks[i] = {uint64_t{locations[i].drive} << kOffsetBits | locations[i].offset, i};
  }
  RadixSort(std::span(batch->blocks), &Block::address);

  if (options_.coalesce_reads) {
    for (const auto& leader : batches_ | std::views::reverse | std::views::take(kMaxLeaderCount)) {
      FollowSharedBlocks(batch, *leader);
    }
  }
  QueueWaitingBlocks(*batch);
  const auto get_deadline = [](const auto& other) { return other->request.deadline; };
  const auto position = std::ranges::upper_bound(batches_, get_deadline(batch), {}, get_deadline);
  batches_.insert(position, std::move(batch));
  return last_batch_id_;
}

// Only an unfinished batch may lead: the extents of another may have been freed and rewritten since
// its reads were issued.
void ReadScheduler::FollowSharedBlocks(const std::shared_ptr<Batch>& batch, Batch& leader) {
  if (leader.request.read_bytes != batch->request.read_bytes) return;
  const bool is_leader_first = leader.request.deadline <= batch->request.deadline;
  auto own = batch->blocks.begin();
  auto other = leader.blocks.begin();
  while (own != batch->blocks.end() && other != leader.blocks.end()) {
    const uint64_t own_address = own->address;
    const uint64_t other_address = other->address;
    if (own_address == other_address && own->state == BlockState::kWaiting &&
        (other->state == BlockState::kIssued ||
         (other->state == BlockState::kWaiting && is_leader_first))) {
      own->state = BlockState::kFollowing;
      other->has_followers = true;
      followers_[&*other].push_back({batch, &*own});
      batch->ready_time = std::max(batch->ready_time, leader.ready_time);
      drives_.GetDrive(GetDriveIndex(own_address)).AddStatistics({.coalesced_read_count = 1});
    }
    // Branches here would be mispredicted half of the time.
    own += own_address <= other_address;
    other += other_address <= own_address;
  }
}

void ReadScheduler::QueueWaitingBlocks(Batch& batch) {
  batch.first_waiting.assign(queues_.size(), kNoBlock);
  for (uint32_t index = 0; index < batch.blocks.size();) {
    const uint32_t drive = GetDriveIndex(batch.blocks[index].address);
    int64_t count = 0;
    for (; index < batch.blocks.size() && GetDriveIndex(batch.blocks[index].address) == drive;
         ++index) {
      if (batch.blocks[index].state == BlockState::kWaiting && count++ == 0) {
        batch.first_waiting[drive] = index;
      }
    }
    AddWaitingBlocks(batch, drive, count);
  }
}

void ReadScheduler::AddWaitingBlocks(Batch& batch, uint32_t drive, int64_t count) {
  batch.waiting_count += count;
  queues_[drive].waiting_count += count;
  drives_.GetDrive(drive).AddQueuedTime(count * batch.service_time);
}

void ReadScheduler::Cancel(BatchId id) { RemoveBatch(id); }

std::shared_ptr<ReadScheduler::Batch> ReadScheduler::RemoveBatch(BatchId id) {
  const auto entry = std::ranges::find(batches_, id, &Batch::id);
  if (entry == batches_.end()) return nullptr;
  std::shared_ptr<Batch> batch = std::move(*entry);
  batches_.erase(entry);
  batch->is_finished = true;
  pending_read_count_ -= batch->undelivered_count;
  if (batch->waiting_count > 0) DropWaitingBlocks(*batch);
  if (batch->transfer_count > 0) retired_batches_.push_back(batch);
  return batch;
}

void ReadScheduler::CancelAll() {
  while (!batches_.empty()) Cancel(batches_.back()->id);
}

void ReadScheduler::DropWaitingBlocks(Batch& batch) {
  for (Block& block : batch.blocks) {
    if (block.state != BlockState::kWaiting) continue;
    block.state = BlockState::kDone;
    const uint32_t drive = GetDriveIndex(block.address);
    AddWaitingBlocks(batch, drive, -1);
    if (!block.has_followers || !PromoteFollower(block)) {
      drives_.GetDrive(drive).AddStatistics({.dropped_read_count = 1});
    }
  }
}

bool ReadScheduler::PromoteFollower(const Block& block) {
  std::vector<Follower> followers = std::move(followers_.extract(&block).mapped());
  std::erase_if(followers, [](const Follower& follower) { return follower.batch->is_finished; });
  if (followers.empty()) return false;
  const Follower promoted = std::move(followers.front());
  followers.erase(followers.begin());
  promoted.block->state = BlockState::kWaiting;
  promoted.block->has_followers = !followers.empty();
  if (!followers.empty()) followers_[promoted.block] = std::move(followers);
  const uint32_t drive = GetDriveIndex(block.address);
  uint32_t& first_waiting = promoted.batch->first_waiting[drive];
  first_waiting = std::min<uint32_t>(first_waiting, promoted.block - promoted.batch->blocks.data());
  AddWaitingBlocks(*promoted.batch, drive, 1);
  return true;
}

std::optional<TimePoint> ReadScheduler::Poll(TimePoint now) {
  FinishExpiredBatches(now);
  PollKernel();
  IssueLimit limit = IssueTransfers(now);
  PollKernel();

  oldest_read_age_ = Duration::zero();
  for (uint32_t drive = 0; drive < queues_.size(); ++drive) {
    CollectFinishedTransfers(drive, now);
    oldest_read_age_ = std::max(oldest_read_age_, CheckTransferAges(drive, now));
  }
  if (limit == IssueLimit::kBuffers && !finished_transfers_.empty()) limit = IssueLimit::kRoundSize;
  for (size_t i = 0; i < finished_transfers_.size(); ++i) {
    DeliverTransfer(*finished_transfers_[i],
                    i + 1 < finished_transfers_.size() ? finished_transfers_[i + 1] : nullptr);
  }
  finished_transfers_.clear();
  std::erase_if(retired_batches_, [](const auto& batch) { return batch->transfer_count == 0; });
  if (!FinishDeliveredBatches()) limit = IssueLimit::kRoundSize;

  if (batches_.empty() && free_transfers_.size() == transfer_storage_.size()) return std::nullopt;
  return GetNextPollTime(now, limit);
}

void ReadScheduler::PollKernel() {
  if (in_flight_count_ == 0) return;
  io_queue_->Poll(completions_);
  for (const auto& [tag, result] : completions_) {
    Transfer& transfer = *static_cast<Transfer*>(tag);
    // The device's queue was full. If it stays so, the transfer becomes overdue.
    if (result == -EAGAIN || result == -EINTR) {
      io_queue_->AddRead({transfer.drive, GetOffset(transfer.blocks.front().address)},
                         transfer.buffer, &transfer);
      continue;
    }
    transfer.result = static_cast<int32_t>(result);
    --queues_[transfer.drive].in_flight_count;
    --in_flight_count_;
  }
  completions_.clear();
}

ReadScheduler::IssueLimit ReadScheduler::IssueTransfers(TimePoint now) {
  for (DriveQueue& queue : queues_) queue.is_blocked = false;
  IssueLimit limit = IssueLimit::kNone;
  size_t round_transfer_count = 0;
  size_t round_bytes = 0;
  for (const auto& batch : batches_) {
    // One transfer for each drive in turn, so that all drives start together.
    for (size_t skipped_count = 0; batch->waiting_count > 0 && skipped_count < queues_.size();) {
      const uint32_t drive = next_drive_;
      next_drive_ = drive + 1 == queues_.size() ? 0 : drive + 1;
      DriveQueue& queue = queues_[drive];
      ++skipped_count;
      if (queue.is_blocked || batch->first_waiting[drive] == kNoBlock) continue;
      const IssueLimit drive_limit = IssueTransfer(batch, drive, now);
      limit = std::max(limit, drive_limit);
      queue.is_blocked = drive_limit != IssueLimit::kNone;
      if (queue.is_blocked) continue;
      skipped_count = 0;
      round_bytes += queue.issued.back()->buffer.size();
      if (++round_transfer_count == kMaxRoundTransferCount || round_bytes >= kMaxRoundBytes) {
        return IssueLimit::kRoundSize;
      }
    }
  }
  return limit;
}

std::span<ReadScheduler::Block> ReadScheduler::Batch::GetNextRun(uint32_t drive) {
  const std::span<Block> rest = std::span(blocks).subspan(first_waiting[drive]);
  size_t count = 1;
  while (count < rest.size() &&
         rest[count].address == rest[count - 1].address + request.read_bytes &&
         rest[count].state == BlockState::kWaiting &&
         (count + 1) * request.read_bytes <= kMaxMergedBytes) {
    ++count;
  }
  return rest.first(count);
}

void ReadScheduler::Batch::AdvanceFirstWaiting(uint32_t drive) {
  uint32_t& index = first_waiting[drive];
  while (index < blocks.size() && blocks[index].state != BlockState::kWaiting) ++index;
  if (index == blocks.size() || GetDriveIndex(blocks[index].address) != drive) index = kNoBlock;
}

ReadScheduler::IssueLimit ReadScheduler::IssueTransfer(const std::shared_ptr<Batch>& batch,
                                                       uint32_t drive, TimePoint now) {
  DriveQueue& queue = queues_[drive];
  DriveLimiter& limiter = drives_.GetDrive(drive).limiter();
  if (limiter.GetBacklog(now) >= kMaxDriveBacklog) return IssueLimit::kDriveBacklog;
  if (IsQueueFull(drive)) return IssueLimit::kQueueDepth;
  const std::span<Block> blocks = batch->GetNextRun(drive);
  const size_t byte_count = blocks.size() * batch->request.read_bytes;
  const bool exceeds_share = queue.issued_bytes + byte_count > max_issued_bytes_;
  char* buffer = exceeds_share && !queue.issued.empty() ? nullptr : buffers_->Allocate(byte_count);
  if (buffer == nullptr) return IssueLimit::kBuffers;

  if (free_transfers_.empty()) free_transfers_.push_back(&transfer_storage_.emplace_back());
  Transfer& transfer = *free_transfers_.back();
  free_transfers_.pop_back();
  transfer = {batch.get(), blocks, {buffer, byte_count}, now, limiter.Reserve(now, byte_count),
              drive};
  io_queue_->AddRead({drive, GetOffset(blocks.front().address)}, transfer.buffer, &transfer);
  queue.issued.push_back(&transfer);
  queue.issued_bytes += byte_count;
  ++queue.in_flight_count;
  ++in_flight_count_;

  batch->ready_time = std::max(batch->ready_time, transfer.ready_time);
  ++batch->transfer_count;
  ++batch->cost.read_count;
  batch->cost.byte_count += byte_count;
  AddWaitingBlocks(*batch, drive, -std::ssize(blocks));
  for (Block& block : blocks) block.state = BlockState::kIssued;
  batch->AdvanceFirstWaiting(drive);
  return IssueLimit::kNone;
}

void ReadScheduler::CollectFinishedTransfers(uint32_t drive, TimePoint now) {
  DriveQueue& queue = queues_[drive];
  if (queue.issued.empty()) return;
  const TimePoint first_issue_time = queue.issued.front()->issue_time;
  DriveStatistics increase;
  auto kept_end = queue.issued.begin();
  auto next = kept_end;
  for (; next != queue.issued.end() && (*next)->ready_time <= now; ++next) {
    const Transfer& transfer = **next;
    if (!transfer.result) {
      *kept_end++ = *next;
      continue;
    }
    ++increase.read_count;
    increase.overdue_transfer_count -= transfer.is_overdue;
    increase.bytes_read += std::max(*transfer.result, 0);
    increase.error_count += *transfer.result == std::ssize(transfer.buffer) ? 0 : 1;
    increase.busy_time += drives_.profile().GetServiceTime(transfer.buffer.size());
    increase.total_read_latency += now - transfer.batch->submit_time;
    queue.mean_latency += (now - transfer.issue_time - queue.mean_latency) / kLatencyAveragingCount;
    queue.issued_bytes -= transfer.buffer.size();
    finished_transfers_.push_back(*next);
  }
  queue.issued.erase(kept_end, next);
  if (increase.read_count == 0) return;

  drives_.GetDrive(drive).AddStatistics(increase);
  if (increase.busy_time == Duration::zero()) {
    drives_.GetDrive(drive).AddBusyInterval(first_issue_time, now);
  }
}

Duration ReadScheduler::CheckTransferAges(uint32_t drive, TimePoint now) {
  const DriveQueue& queue = queues_[drive];
  Duration max_age{0};
  for (Transfer* transfer : queue.issued) {
    const Duration age = now - transfer->issue_time;
    if (age < kTransferTimeout) return std::max(max_age, age);
    if (!std::exchange(transfer->is_overdue, true)) {
      drives_.GetDrive(drive).AddStatistics({.overdue_transfer_count = 1});
    }
    if (queue.waiting_count > 0 || !transfer->batch->is_finished) max_age = std::max(max_age, age);
  }
  return max_age;
}

void ReadScheduler::DeliverTransfer(Transfer& transfer, const Transfer* next) {
  Batch* batch = transfer.batch;
  const size_t block_bytes = batch->request.read_bytes;
  int64_t offset = 0;
  for (Block& block : transfer.blocks) {
    absl::StatusOr<std::string_view> data = std::string_view(&transfer.buffer[offset], block_bytes);
    offset += static_cast<int64_t>(block_bytes);
    if (*transfer.result < offset) {
      data = drives_.GetDrive(transfer.drive)
                 .CreateReadError(GetOffset(transfer.blocks.front().address),
                                  transfer.buffer.size(), *transfer.result);
    }
    std::span<const char> next_data = transfer.buffer.subspan(offset);
    if (next_data.empty() && next != nullptr) next_data = next->buffer;
    DeliverBlock(*batch, block, data, {next_data.data(), std::min(next_data.size(), block_bytes)});
    if (!block.has_followers) continue;
    const auto followers = followers_.extract(&block);
    for (const Follower& follower : followers.mapped()) {
      DeliverBlock(*follower.batch, *follower.block, data, {});
    }
  }
  buffers_->Free(transfer.buffer.data(), transfer.buffer.size());
  free_transfers_.push_back(&transfer);
  --batch->transfer_count;
}

void ReadScheduler::DeliverBlock(Batch& batch, Block& block,
                                 const absl::StatusOr<std::string_view>& data,
                                 std::string_view next_data) {
  block.state = BlockState::kDone;
  if (batch.is_finished) return;
  --batch.undelivered_count;
  --pending_read_count_;
  batch.request.on_read(block.index, data, next_data);
  if (batch.undelivered_count == 0 && batch.request.cached_bytes == 0) {
    FinishBatch(batch, absl::OkStatus());
  }
}

void ReadScheduler::FinishExpiredBatches(TimePoint now) {
  while (!batches_.empty() && batches_.front()->request.deadline <= now) {
    Batch& batch = *batches_.front();
    FinishBatch(batch,
                absl::DeadlineExceededError(absl::StrFormat(
                    "%d of %d reads and %d cached bytes were unfinished at the deadline",
                    batch.undelivered_count, batch.blocks.size(), batch.request.cached_bytes)));
  }
}

bool ReadScheduler::FinishDeliveredBatches() {
  size_t round_bytes = 0;
  while (true) {
    // A callback may submit and cancel batches, so each search starts at the beginning.
    const auto entry = std::ranges::find(batches_, size_t{0}, &Batch::undelivered_count);
    if (entry == batches_.end()) return true;
    if (round_bytes >= kMaxRoundBytes) return false;
    Batch& batch = **entry;
    round_bytes += batch.request.cached_bytes;
    FinishBatch(batch, absl::OkStatus());
  }
}

void ReadScheduler::FinishBatch(Batch& batch, const absl::Status& status) {
  // A callback may have cancelled it.
  if (batch.is_finished) return;
  const std::shared_ptr<Batch> owner = RemoveBatch(batch.id);
  batch.request.on_done(status, batch.cost);
}

TimePoint ReadScheduler::GetNextPollTime(TimePoint now, IssueLimit limit) const {
  if (limit == IssueLimit::kRoundSize) return now;
  Duration interval = kMaxPollInterval;
  if (limit >= IssueLimit::kQueueDepth) {
    // Refills a drive's queue before much more than a quarter of it has drained.
    for (const DriveQueue& queue : queues_) {
      if (queue.waiting_count > 0) interval = std::min(interval, queue.mean_latency / 4);
    }
  }
  TimePoint time = now + std::max(interval, kMinPollInterval);
  for (const auto& batch : batches_) {
    time = std::min(time, batch->request.deadline);
    if (batch->waiting_count > 0) continue;
    // The longer the kernel has already taken, the less a precise poll matters.
    const Duration backoff = std::max(kMinCompletionWait, (now - batch->ready_time) / 4);
    time = std::min(time, batch->ready_time > now ? batch->ready_time : now + backoff);
  }
  return time;
}

}  // namespace flashvec
