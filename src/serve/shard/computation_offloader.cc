#include "serve/shard/computation_offloader.h"

#include <algorithm>
#include <chrono>
#include <future>

#include <absl/cleanup/cleanup.h>

namespace flashvec {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(200);
// Limits the effect of a pause of the process on the mean duration.
constexpr Duration kMaxDurationSample = std::chrono::milliseconds(20);
constexpr int kMeanSampleCount = 16;

constexpr size_t kMinGroupCount = 8192;
constexpr size_t kMinListCount = 8192;
constexpr size_t kMinResultCount = 200'000;
// Weighted means take a hash lookup for every entry, and several for every result.
constexpr size_t kWeightedCostRatio = 32;

}  // namespace

bool IsLongTask(const ShardTask& task) {
  const size_t cost_ratio = task.estimates_errors ? kWeightedCostRatio : 1;
  return task.groups.size() >= kMinGroupCount || cost_ratio * task.lists.size() >= kMinListCount ||
         (!task.lists.empty() && cost_ratio * task.limit >= kMinResultCount);
}

void ComputationOffloader::Queue::NotifyFirstWaiter() const {
  if (!is_running && !waiters.empty()) waiters.begin()->second->Notify();
}

Task<absl::Status> ComputationOffloader::RunComputation(absl::FunctionRef<void()> computation,
                                                        Priority priority, TimePoint deadline) {
  Queue& queue = priority == Priority::kBatch ? batch_queue_ : interactive_queue_;
  // Also for a waiter that is cancelled after its notification.
  const absl::Cleanup notify_next = [&queue] { queue.NotifyFirstWaiter(); };
  if (queue.is_running || !queue.waiters.empty()) {
    AdmissionTicket ticket(admission_, priority, deadline);
    ticket.ReserveTime(queue.mean_duration);
    Signal may_start(loop_);
    const auto waiter = queue.waiters.emplace(deadline, &may_start);
    const absl::Cleanup erase_waiter = [&] { queue.waiters.erase(waiter); };
    while (queue.is_running || waiter != queue.waiters.begin()) {
      co_await may_start.WaitUntil(deadline);
      if (loop_.GetTime() >= deadline) {
        co_return absl::DeadlineExceededError("the deadline passed behind other large queries");
      }
    }
  }
  queue.is_running = true;
  const absl::Cleanup clear_flag = [&queue] { queue.is_running = false; };
  const TimePoint start_time = loop_.GetTime();
  const std::future<void> result = std::async(std::launch::async, computation);
  while (result.wait_for(Duration::zero()) != std::future_status::ready) {
    co_await loop_.SleepFor(kPollInterval);
  }
  const Duration duration = std::min(loop_.GetTime() - start_time, kMaxDurationSample);
  queue.mean_duration += (duration - queue.mean_duration) / kMeanSampleCount;
  co_return absl::OkStatus();
}

}  // namespace flashvec
