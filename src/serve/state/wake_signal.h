#pragma once

#include <utility>

#include "util/steady_condition_variable.h"

namespace flashvec {

// An auto-reset event for one background thread. Thread-safe.
class WakeSignal {
 public:
  void Notify() {
    const std::lock_guard lock(mutex_);
    is_notified_ = true;
    condition_.NotifyAll();
  }

  // Waits for a Notify since the previous call, or for `timeout`. Returns false once a stop has
  // been requested.
  bool WaitForNotification(Duration timeout, const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    condition_.WaitUntil(lock, stop_token, Clock::now() + timeout,
                         [this] { return std::exchange(is_notified_, false); });
    return !stop_token.stop_requested();
  }

 private:
  std::mutex mutex_;
  SteadyConditionVariable condition_;
  bool is_notified_ = false;
};

}  // namespace flashvec
