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

}  // namespace

bool IsLongTask(const ShardTask& task) {
  return task.groups.size() >= kMinGroupCount || task.lists.size() >= kMinListCount ||
         (!task.lists.empty() && task.limit >= kMinResultCount);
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
