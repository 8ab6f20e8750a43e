#include "storage/read_scheduler.h"

#include <algorithm>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "storage/drive.h"

namespace flashvec {
namespace {

using std::chrono::microseconds;

// The longest time between polls; it must stay well below kMaxDriveBacklog.
constexpr Duration kMaxPollInterval = microseconds(500);
// The shortest, used while the kernel rather than the limiter delays a batch.
constexpr Duration kMinPollInterval = microseconds(60);
// One poll issues at most this much, so that the event loop stays responsive and reads from
// memory-backed drives are scanned while they are in the L2 cache.
constexpr size_t kMaxRoundBytes = size_t{512} << 10;
constexpr int kLatencyAveragingCount = 16;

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
      queues_(drives.drive_count()) {}

void ReadScheduler::CancelAll() {
  while (!batches_.empty()) Cancel(batches_.begin()->first);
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

  auto batch = std::make_unique<Batch>(++last_batch_id_, std::move(request));
  batch->undelivered_count = locations.size();
  batch->reads.resize(locations.size());
  for (uint32_t index = 0; index < locations.size(); ++index) {
    Read* read = FindOrQueueRead(locations[index], batch->request, now);
    read->waiters.push_back({batch.get(), index});
    batch->reads[index] = read;
    batch->ready_time = std::max(batch->ready_time, read->ready_time);
    if (read->buffer == nullptr) ++batch->unissued_count;
  }
  batches_.emplace(last_batch_id_, std::move(batch));
  return last_batch_id_;
}

ReadScheduler::Read* ReadScheduler::FindOrQueueRead(const DriveLocation& location,
                                                    const ReadBatch& request, TimePoint now) {
  CHECK_LT(location.drive, queues_.size());
  DriveQueue& queue = queues_[location.drive];
  Drive& drive = drives_.GetDrive(location.drive);
  const Priority priority(request.deadline, ++last_sequence_number_);

  const auto shared = queue.shareable.find(location.offset);
  if (shared != queue.shareable.end() && shared->second->byte_count == request.read_bytes) {
    Read* read = shared->second;
    if (read->buffer == nullptr && priority < read->priority) {
      queue.waiting.erase(std::exchange(read->priority, priority));
      queue.waiting.emplace(priority, read);
    }
    drive.AddStatistics({.coalesced_read_count = 1});
    return read;
  }

  if (free_reads_.empty()) free_reads_.push_back(&read_storage_.emplace_back());
  Read* read = free_reads_.back();
  free_reads_.pop_back();
  read->offset = location.offset;
  read->drive = location.drive;
  read->byte_count = static_cast<uint32_t>(request.read_bytes);
  read->priority = priority;
  read->submit_time = now;
  read->buffer = nullptr;
  read->ready_time = {};
  read->result.reset();
  if (options_.coalesce_reads) queue.shareable.emplace(location.offset, read);
  queue.waiting.emplace_hint(queue.waiting.end(), priority, read);
  queue.waiting_bytes += read->byte_count;
  drive.AddQueuedTime(drives_.profile().GetServiceTime(read->byte_count));
  return read;
}

void ReadScheduler::Cancel(BatchId id) {
  auto entry = batches_.extract(id);
  if (!entry) return;
  Batch* batch = entry.mapped().get();
  pending_read_count_ -= batch->undelivered_count;
  for (Read* read : batch->reads) {
    if (read == nullptr) continue;
    read->waiters.erase(std::ranges::find(read->waiters, batch, &Waiter::batch));
    if (!read->waiters.empty()) continue;
    StopSharing(*read);
    if (read->buffer != nullptr) continue;
    RemoveFromQueue(*read);
    drives_.GetDrive(read->drive).AddStatistics({.dropped_read_count = 1});
    free_reads_.push_back(read);
  }
  if (is_polling_) retired_batches_.push_back(std::move(entry.mapped()));
}

void ReadScheduler::RemoveFromQueue(Read& read) {
  DriveQueue& queue = queues_[read.drive];
  queue.waiting.erase(read.priority);
  queue.waiting_bytes -= read.byte_count;
  drives_.GetDrive(read.drive).AddQueuedTime(-drives_.profile().GetServiceTime(read.byte_count));
}

void ReadScheduler::StopSharing(const Read& read) {
  auto& shareable = queues_[read.drive].shareable;
  const auto entry = shareable.find(read.offset);
  if (entry != shareable.end() && entry->second == &read) shareable.erase(entry);
}

std::optional<TimePoint> ReadScheduler::Poll(TimePoint now) {
  is_polling_ = true;
  FinishExpiredAndEmptyBatches(now);
  PollKernel();
  IssueLimit limit = IssueReads(now);
  PollKernel();

  for (uint32_t drive = 0; drive < queues_.size(); ++drive) CollectFinishedReads(drive, now);
  if (limit == IssueLimit::kBuffers && !finished_reads_.empty()) limit = IssueLimit::kRoundSize;
  for (Read* read : finished_reads_) DeliverRead(*read);
  finished_reads_.clear();

  is_polling_ = false;
  retired_batches_.clear();
  if (batches_.empty() && issued_count_ == 0) return std::nullopt;
  return GetNextPollTime(now, limit);
}

void ReadScheduler::PollKernel() {
  if (in_flight_count_ == 0) return;
  io_queue_->Poll(completions_);
  for (const auto& [tag, result] : completions_) {
    Read& read = *static_cast<Read*>(tag);
    read.result = result;
    --queues_[read.drive].in_flight_count;
  }
  in_flight_count_ -= completions_.size();
  completions_.clear();
}

// Takes one read from each drive in turn, so that all drives start together.
ReadScheduler::IssueLimit ReadScheduler::IssueReads(TimePoint now) {
  IssueLimit limit = IssueLimit::kNone;
  size_t round_bytes = 0;
  size_t skipped_count = 0;
  while (skipped_count++ < queues_.size()) {
    const uint32_t drive = next_drive_;
    next_drive_ = drive + 1 == queues_.size() ? 0 : drive + 1;
    if (queues_[drive].waiting.empty()) continue;
    const IssueLimit drive_limit = IssueRead(drive, now);
    limit = std::max(limit, drive_limit);
    if (drive_limit != IssueLimit::kNone) continue;
    round_bytes += queues_[drive].issued.back()->byte_count;
    if (round_bytes >= kMaxRoundBytes) return IssueLimit::kRoundSize;
    skipped_count = 0;
  }
  return limit;
}

ReadScheduler::IssueLimit ReadScheduler::IssueRead(uint32_t drive, TimePoint now) {
  DriveQueue& queue = queues_[drive];
  DriveLimiter& limiter = drives_.GetDrive(drive).limiter();
  if (limiter.GetBacklog(now) >= kMaxDriveBacklog) return IssueLimit::kDriveBacklog;
  if (queue.in_flight_count == max_in_flight_count_ || in_flight_count_ == options_.queue_depth) {
    return IssueLimit::kQueueDepth;
  }
  Read& read = *queue.waiting.begin()->second;
  if (queue.issued_bytes + read.byte_count > max_issued_bytes_ && !queue.issued.empty()) {
    return IssueLimit::kBuffers;
  }
  read.buffer = buffers_->Allocate(read.byte_count);
  if (read.buffer == nullptr) return IssueLimit::kBuffers;

  read.issue_time = now;
  read.ready_time = limiter.Reserve(now, read.byte_count);
  RemoveFromQueue(read);
  queue.issued.push_back(&read);
  queue.issued_bytes += read.byte_count;
  ++queue.in_flight_count;
  ++in_flight_count_;
  ++issued_count_;
  for (const Waiter& waiter : read.waiters) {
    --waiter.batch->unissued_count;
    waiter.batch->ready_time = std::max(waiter.batch->ready_time, read.ready_time);
  }
  io_queue_->AddRead({drive, read.offset}, {read.buffer, read.byte_count}, &read);
  return IssueLimit::kNone;
}

void ReadScheduler::CollectFinishedReads(uint32_t drive, TimePoint now) {
  DriveQueue& queue = queues_[drive];
  if (queue.issued.empty()) return;
  const TimePoint first_issue_time = queue.issued.front()->issue_time;
  DriveStatistics increase;
  std::erase_if(queue.issued, [&](Read* read) {
    if (!read->result || read->ready_time > now) return false;
    ++increase.read_count;
    increase.bytes_read += std::max<int64_t>(*read->result, 0);
    increase.error_count += *read->result == read->byte_count ? 0 : 1;
    increase.busy_time += drives_.profile().GetServiceTime(read->byte_count);
    increase.total_read_latency += now - read->submit_time;
    queue.mean_latency += (now - read->issue_time - queue.mean_latency) / kLatencyAveragingCount;
    queue.issued_bytes -= read->byte_count;
    finished_reads_.push_back(read);
    return true;
  });
  queue.oldest_age = queue.issued.empty() ? Duration::zero() : now - queue.issued[0]->issue_time;
  if (increase.read_count == 0) return;

  issued_count_ -= increase.read_count;
  drives_.GetDrive(drive).AddStatistics(increase);
  if (increase.busy_time == Duration::zero()) {
    drives_.GetDrive(drive).AddBusyInterval(first_issue_time, now);
  }
}

void ReadScheduler::DeliverRead(Read& read) {
  StopSharing(read);
  absl::StatusOr<std::string_view> data = std::string_view(read.buffer, read.byte_count);
  if (*read.result != read.byte_count) {
    data = drives_.GetDrive(read.drive).CreateReadError(read.offset, read.byte_count, *read.result);
  }
  // A callback may cancel any batch, which removes its waiters.
  while (!read.waiters.empty()) {
    const auto [batch, index] = read.waiters.back();
    read.waiters.pop_back();
    batch->reads[index] = nullptr;
    --batch->undelivered_count;
    --pending_read_count_;
    batch->request.on_read(index, data);
    if (batch->undelivered_count == 0) FinishBatch(batch->id, absl::OkStatus());
  }
  buffers_->Free(read.buffer, read.byte_count);
  free_reads_.push_back(&read);
}

void ReadScheduler::FinishExpiredAndEmptyBatches(TimePoint now) {
  std::vector<std::pair<BatchId, absl::Status>> outcomes;
  for (const auto& [id, batch] : batches_) {
    if (batch->undelivered_count == 0) {
      outcomes.emplace_back(id, absl::OkStatus());
    } else if (batch->request.deadline <= now) {
      outcomes.emplace_back(id, absl::DeadlineExceededError(absl::StrCat(
                                    batch->undelivered_count, " of ", batch->reads.size(),
                                    " reads were unfinished at the deadline")));
    }
  }
  for (const auto& [id, status] : outcomes) FinishBatch(id, status);
}

void ReadScheduler::FinishBatch(BatchId id, const absl::Status& status) {
  const auto entry = batches_.find(id);
  if (entry == batches_.end()) return;
  Batch& batch = *entry->second;
  Cancel(id);
  batch.request.on_done(status);
}

TimePoint ReadScheduler::GetNextPollTime(TimePoint now, IssueLimit limit) const {
  if (limit == IssueLimit::kRoundSize) return now;
  Duration interval = kMaxPollInterval;
  if (limit >= IssueLimit::kQueueDepth) {
    // Refills a drive's queue before much more than a quarter of it has drained.
    for (const DriveQueue& queue : queues_) {
      if (!queue.waiting.empty()) interval = std::min(interval, queue.mean_latency / 4);
    }
  }
  TimePoint time = now + std::max(interval, kMinPollInterval);
  for (const auto& [id, batch] : batches_) {
    time = std::min(time, batch->request.deadline);
    if (batch->unissued_count > 0) continue;
    // The longer the kernel has already taken, the less a precise poll matters.
    const Duration backoff = std::max(kMinPollInterval, (now - batch->ready_time) / 4);
    time = std::min(time, batch->ready_time > now ? batch->ready_time : now + backoff);
  }
  return time;
}

Duration ReadScheduler::EstimateQueueDelay(uint32_t drive, TimePoint now) const {
  const DriveQueue& queue = queues_[drive];
  // By Little's law, the drive completes one share of buffers per mean latency.
  const double shares = static_cast<double>(queue.waiting_bytes + queue.issued_bytes) /
                        static_cast<double>(max_issued_bytes_);
  const auto measured = std::chrono::duration_cast<Duration>(queue.mean_latency * shares);
  const Duration stall = queue.oldest_age - kMaxDriveBacklog;
  return std::max({drives_.GetDrive(drive).GetQueueDelay(now), measured, stall});
}

}  // namespace flashvec
