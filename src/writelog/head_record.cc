#include "writelog/head_record.h"

#include <algorithm>

#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// About 90 MB in three hours of history. It allows 70 records a second for one log, and two for
// 250.
constexpr double kMaxBytesPerSecond = 8 << 10;
constexpr Duration kMaxBurstDuration = std::chrono::minutes(10);
// What etcd stores with each value.
constexpr size_t kOverheadBytes = 100;
constexpr Duration kStoreTimeout = std::chrono::seconds(1);

}  // namespace

absl::StatusOr<pb::LogHeads> ReadLogHeads(EtcdClient& etcd) {
  ASSIGN_OR_RETURN(const std::optional<EtcdEntry> entry, etcd.Get(kLogHeadsKey));
  return entry ? ParseEtcdValue<pb::LogHeads>(*entry) : pb::LogHeads();
}

std::optional<uint64_t> FindLogHead(const pb::LogHeads& heads, std::string_view index) {
  const auto entry = heads.revisions().find(HashBytes(index));
  return entry == heads.revisions().end() ? std::nullopt : std::optional(entry->second);
}

absl::Status HeadRecord::LoadHeads() {
  if (const std::lock_guard lock(mutex_); is_loaded_) return absl::OkStatus();
  ASSIGN_OR_RETURN(const pb::LogHeads stored_heads, read_());
  const std::lock_guard lock(mutex_);
  for (const auto& [index_hash, stored_revision] : stored_heads.revisions()) {
    uint64_t& revision = (*heads_.mutable_revisions())[index_hash];
    revision = std::max(revision, stored_revision);
  }
  is_loaded_ = true;
  return absl::OkStatus();
}

absl::StatusOr<std::optional<uint64_t>> HeadRecord::FindHead(std::string_view index) {
  RETURN_IF_ERROR(LoadHeads());
  const std::lock_guard lock(mutex_);
  return FindLogHead(heads_, index);
}

void HeadRecord::RaiseHead(std::string_view index, uint64_t revision) {
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = heads_.mutable_revisions()->try_emplace(HashBytes(index), revision);
  if (!is_new && entry->second >= revision) return;
  entry->second = revision;
  ++change_count_;
}

absl::Status HeadRecord::StoreHeadsIfDueAt(TimePoint time, uint64_t max_change_count) {
  std::unique_lock lock(mutex_);
  const uint64_t required_change_count = std::min(change_count_, max_change_count);
  const auto needs_write = [&] {
    return stored_change_count_ < required_change_count && due_time_ <= time;
  };
  if (!needs_write()) return absl::OkStatus();
  lock.unlock();
  RETURN_IF_ERROR(LoadHeads());
  const std::lock_guard write_lock(write_mutex_);
  lock.lock();
  if (!needs_write()) return absl::OkStatus();
  // Callers that have waited for a failed write must not each wait for another timeout.
  if (failure_time_ > time) return absl::UnavailableError("etcd has not stored the log heads");
  const pb::LogHeads heads = heads_;
  const uint64_t change_count = change_count_;
  const auto byte_count = static_cast<double>(heads.ByteSizeLong() + kOverheadBytes);
  due_time_ = std::max(due_time_, Clock::now() - kMaxBurstDuration) +
              FromSeconds(byte_count / kMaxBytesPerSecond);
  lock.unlock();
  absl::Status status = write_(heads);
  lock.lock();
  if (status.ok()) {
    stored_change_count_ = change_count;
  } else {
    failure_time_ = Clock::now();
  }
  return status;
}

void HeadRecord::WaitUntilStored() {
  std::unique_lock lock(mutex_);
  const TimePoint now = Clock::now();
  const TimePoint deadline =
      (task_start_times_.empty() ? now : task_start_times_.front()) + kStoreTimeout;
  if (stored_change_count_ == change_count_ || now < due_time_ || deadline <= now) return;
  task_start_times_.push_back(now);
  const uint64_t task_count = finished_task_count_ + task_start_times_.size();
  store_thread_.PostTask([this, now, change_count = change_count_] {
    StoreHeadsIfDueAt(now, change_count).IgnoreError();
    const std::lock_guard task_lock(mutex_);
    task_start_times_.pop_front();
    ++finished_task_count_;
    task_finished_.NotifyAll();
  });
  task_finished_.WaitUntil(lock, {}, deadline, [&] { return finished_task_count_ >= task_count; });
}

}  // namespace flashvec
