#include "build/planning/transient_collector.h"

#include <algorithm>
#include <utility>

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

// The threads wait for the store.
constexpr size_t kMaxDeletionThreadCount = 32;

}  // namespace

TransientCollector::TransientCollector(ObjectStore& store, std::string object_prefix)
    : store_(store), object_prefix_(std::move(object_prefix)) {}

TransientCollector::~TransientCollector() {
  const std::lock_guard lock(mutex_);
  queue_.clear();
}

absl::StatusOr<std::vector<pb::TaskId>> TransientCollector::FindMissingInputs(
    StagePlan& plan, const std::stop_token& stop_token) {
  WaitForDeletions(stop_token);
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store_.List(object_prefix_));
  {
    const std::lock_guard lock(mutex_);
    stored_bytes_ = 0;
    for (const ObjectInfo& object : objects) stored_bytes_ += static_cast<int64_t>(object.size);
  }

  absl::flat_hash_set<uint32_t> pending_tasks;
  for (const pb::Task& task : plan.tasks) pending_tasks.insert(task.id().index());
  std::vector<pb::TaskId> producers;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> listed_producers;
  std::erase_if(plan.transient_inputs, [&](const TransientInput& input) {
    if (std::ranges::binary_search(objects, input.key, {}, &ObjectInfo::key)) return false;
    if (std::ranges::any_of(input.reader_tasks,
                            [&](uint32_t task) { return pending_tasks.contains(task); }) &&
        listed_producers.emplace(input.producer.stage(), input.producer.index()).second) {
      producers.push_back(input.producer);
    }
    return true;
  });
  return producers;
}

void TransientCollector::StartStage(const StagePlan& plan, const std::stop_token& stop_token) {
  WaitForDeletionCount(std::exchange(queued_count_at_stage_start_, queued_count_), stop_token);
  consumed_objects_.clear();
  objects_by_task_.clear();
  for (const pb::Task& task : plan.tasks) objects_by_task_.try_emplace(task.id().index());
  for (const TransientInput& input : plan.transient_inputs) {
    if (!input.is_last_use) continue;
    ConsumedObject consumed{.object = {input.key, input.size}};
    for (const uint32_t task : input.reader_tasks) {
      const auto objects = objects_by_task_.find(task);
      if (objects == objects_by_task_.end()) continue;
      objects->second.push_back(consumed_objects_.size());
      ++consumed.pending_reader_count;
    }
    if (consumed.pending_reader_count == 0) {
      QueueDeletion(std::move(consumed.object));
    } else {
      consumed_objects_.push_back(std::move(consumed));
    }
  }
}

void TransientCollector::RecordCommits(std::span<const pb::TaskResult> results) {
  uint64_t bytes = 0;
  for (const pb::TaskResult& result : results) {
    bytes += result.summary().offset() + result.summary().size();
    for (const auto& [name, size] : result.transient_object_sizes()) bytes += size;
  }
  {
    const std::lock_guard lock(mutex_);
    stored_bytes_ += static_cast<int64_t>(bytes);
    peak_bytes_ = std::max(peak_bytes_, stored_bytes_);
  }
  for (const pb::TaskResult& result : results) {
    for (const uint32_t index : std::exchange(objects_by_task_.at(result.id().index()), {})) {
      ConsumedObject& consumed = consumed_objects_[index];
      if (--consumed.pending_reader_count == 0) QueueDeletion(std::move(consumed.object));
    }
  }
}

uint64_t TransientCollector::GetPeakBytes() const {
  const std::lock_guard lock(mutex_);
  return peak_bytes_;
}

void TransientCollector::QueueDeletion(ObjectInfo object) {
  ++queued_count_;
  if (threads_.size() < kMaxDeletionThreadCount) {
    threads_.emplace_back(
        [this](const std::stop_token& stop_token) { DeleteUntilStopped(stop_token); });
  }
  const std::lock_guard lock(mutex_);
  queue_.push_back(std::move(object));
  queue_changed_.NotifyAll();
}

void TransientCollector::WaitForDeletions(const std::stop_token& stop_token) {
  WaitForDeletionCount(queued_count_, stop_token);
}

void TransientCollector::WaitForDeletionCount(uint64_t count, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  queue_changed_.WaitUntil(lock, stop_token, TimePoint::max(),
                           [&] { return processed_count_ >= count; });
}

void TransientCollector::DeleteUntilStopped(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (queue_changed_.WaitUntil(lock, stop_token, TimePoint::max(),
                                  [&] { return !queue_.empty(); })) {
    const ObjectInfo object = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    const absl::Status status = store_.Delete(object.key);
    if (!status.ok()) spdlog::warn("cannot delete {}: {}", object.key, status.message());
    lock.lock();
    if (status.ok()) stored_bytes_ -= static_cast<int64_t>(object.size);
    ++processed_count_;
    queue_changed_.NotifyAll();
  }
}

}  // namespace flashvec
