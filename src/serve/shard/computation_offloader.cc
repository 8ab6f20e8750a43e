#include "serve/shard/computation_offloader.h"

#include <chrono>
#include <future>

#include <absl/cleanup/cleanup.h>

namespace flashvec {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(200);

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

Task<absl::Status> ComputationOffloader::RunComputation(absl::FunctionRef<void()> computation,
                                                        TimePoint deadline) {
  while (is_running_) {
    if (loop_.GetTime() >= deadline) {
      co_return absl::DeadlineExceededError("the deadline passed behind other large queries");
    }
    co_await loop_.SleepFor(kPollInterval);
  }
  is_running_ = true;
  const absl::Cleanup clear_flag = [this] { is_running_ = false; };
  const std::future<void> result = std::async(std::launch::async, computation);
  while (result.wait_for(Duration::zero()) != std::future_status::ready) {
    co_await loop_.SleepFor(kPollInterval);
  }
  co_return absl::OkStatus();
}

}  // namespace flashvec
