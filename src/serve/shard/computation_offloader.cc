#include "serve/shard/computation_offloader.h"

#include <algorithm>
#include <chrono>
#include <future>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/attribute_tuple.h"
#include "index/encoding/codec.h"

namespace flashvec {
namespace {

using std::chrono::nanoseconds;

constexpr Duration kPollInterval = std::chrono::microseconds(200);
// Limits the effect of a pause of the process on the mean duration.
constexpr Duration kMaxDurationSample = std::chrono::milliseconds(20);
constexpr int kMeanSampleCount = 16;

constexpr Duration kTimePerBlock = nanoseconds(250);
constexpr Duration kTimePerResult = nanoseconds(40);
// With several vectors, a result is also sorted and looked up in hash tables.
constexpr Duration kTimePerMergedResult = nanoseconds(120);
// Weighted means take a hash lookup for every entry, and several for every result.
constexpr Duration kTimePerWeightedList = 32 * kTimePerBlock;
constexpr Duration kTimePerWeightedResult = nanoseconds(320);
constexpr Duration kTimePerAttributeValue = nanoseconds(30);
constexpr Duration kTimePerWrittenRow = nanoseconds(150);
constexpr Duration kTimePerDistance = nanoseconds(20);

Task<absl::Status> AwaitEach(std::vector<Task<absl::Status>> tasks) {
  absl::Status status;
  for (const Task<absl::Status>& task : tasks) status.Update(co_await task);
  co_return status;
}

}  // namespace

Duration EstimateTaskTime(const ShardTask& task) {
  const Duration list_time = task.estimates_errors ? kTimePerWeightedList : kTimePerBlock;
  Duration result_time = task.request_vectors.empty() ? kTimePerResult : kTimePerMergedResult;
  if (task.estimates_errors) result_time = kTimePerWeightedResult;
  return std::max({std::ssize(task.groups) * kTimePerBlock, std::ssize(task.lists) * list_time,
                   static_cast<int64_t>(task.lists.empty() ? 0 : task.limit) * result_time});
}

Duration EstimateAttributeTime(const Codec& codec, std::span<const uint32_t> column_indices,
                               size_t row_count) {
  size_t value_count = 0;
  for (const uint32_t index : column_indices) {
    const bool is_list = IsListColumn(codec.ToProto().attributes(static_cast<int>(index)));
    value_count += is_list ? kMaxAttributeListSize : 1;
  }
  return static_cast<int64_t>(row_count * value_count) * kTimePerAttributeValue;
}

Duration EstimateWrittenRowTime(size_t row_count, size_t vector_count) {
  return static_cast<int64_t>(row_count) *
         (kTimePerWrittenRow + static_cast<int64_t>(vector_count) * kTimePerDistance);
}

Task<absl::Status> ComputationOffloader::RunComputation(absl::FunctionRef<void()> computation,
                                                        Priority priority, TimePoint deadline,
                                                        Duration estimated_time) {
  if (estimated_time <= kMaxInlineTime) {
    computation();
    co_return absl::OkStatus();
  }
  Queue* queue = estimated_time > kMaxSharedQueueTime ? &huge_queue_ : &interactive_queue_;
  if (priority == Priority::kBatch) queue = &batch_queue_;
  DeadlineSemaphore::Permit permit(queue->semaphore);
  {
    AdmissionTicket ticket(admission_, priority, deadline);
    if (!queue->semaphore.IsAvailable()) ticket.ReserveTime(queue->mean_duration);
    if (!co_await permit.AcquireUntil(deadline) || loop_.GetTime() >= deadline) {
      co_return absl::DeadlineExceededError("the deadline passed before a long computation");
    }
  }
  ++running_count_;
  const absl::Cleanup decrement_count = [this] { --running_count_; };
  const TimePoint start_time = loop_.GetTime();
  const std::future<void> result = std::async(std::launch::async, computation);
  while (result.wait_for(Duration::zero()) != std::future_status::ready) {
    co_await loop_.SleepFor(kPollInterval);
  }
  const Duration duration = std::min(loop_.GetTime() - start_time, kMaxDurationSample);
  queue->mean_duration += (duration - queue->mean_duration) / kMeanSampleCount;
  co_return absl::OkStatus();
}

void ComputationOffloader::CancelTask(TaskGroup& tasks, TaskId id) {
  if (running_count_ == 0) return tasks.CancelTask(id);
  cancellations_.AddTask(CancelBetweenComputations(tasks, id));
}

// The queue of the shortest computations is last, so it never waits for the others.
Task<> ComputationOffloader::CancelBetweenComputations(TaskGroup& tasks, TaskId id) {
  DeadlineSemaphore::Permit permits[] = {DeadlineSemaphore::Permit(batch_queue_.semaphore),
                                         DeadlineSemaphore::Permit(huge_queue_.semaphore),
                                         DeadlineSemaphore::Permit(interactive_queue_.semaphore)};
  for (DeadlineSemaphore::Permit& permit : permits) co_await permit.AcquireFirst();
  tasks.CancelTask(id);
}

Task<absl::Status> ComputationOffloader::AwaitTasks(std::vector<Task<absl::Status>> tasks,
                                                    Duration estimated_time) {
  return estimated_time > kMaxSharedQueueTime ? AwaitEach(std::move(tasks))
                                              : AwaitAll(std::move(tasks));
}

}  // namespace flashvec
