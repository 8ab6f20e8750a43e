#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "util/clock.h"

namespace flashvec {

// An auto-reset event for one background thread. Thread-safe.
class WakeSignal {
 public:
  void Notify() {
    const std::lock_guard lock(mutex_);
    is_notified_ = true;
    condition_.notify_one();
  }

  // Waits for a Notify since the previous call, or for `timeout`. Returns false once a stop has
  // been requested.
  bool WaitForNotification(Duration timeout, const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, timeout, [this] { return is_notified_; });
    is_notified_ = false;
    return !stop_token.stop_requested();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  bool is_notified_ = false;
};

}  // namespace flashvec
