#pragma once

#include <functional>
#include <future>
#include <mutex>
#include <utility>
#include <vector>

#include <absl/status/status.h>

#include "util/clock.h"

namespace flashvec {

// Gives a timeout to object store calls that a command can do without. Thread-safe. Destruction
// waits for all calls.
class BackgroundCalls {
 public:
  // Returns the result of `function`, or DEADLINE_EXCEEDED while it continues on its own thread.
  absl::Status CallWithTimeout(Duration timeout, std::function<absl::Status()> function) {
    const std::shared_future<absl::Status> call =
        std::async(std::launch::async, std::move(function));
    if (call.wait_for(timeout) == std::future_status::ready) return call.get();
    const std::lock_guard lock(mutex_);
    std::erase_if(timed_out_calls_, [](const std::shared_future<absl::Status>& other_call) {
      return other_call.wait_for(Duration::zero()) == std::future_status::ready;
    });
    timed_out_calls_.push_back(call);
    return absl::DeadlineExceededError("the object store did not answer in time");
  }

 private:
  std::mutex mutex_;
  std::vector<std::shared_future<absl::Status>> timed_out_calls_;
};

}  // namespace flashvec
