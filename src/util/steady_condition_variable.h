#pragma once

#include <mutex>
#include <stop_token>

#include <absl/functional/function_ref.h>
#include <absl/synchronization/mutex.h>

#include "util/clock.h"

namespace flashvec {

// A condition variable whose deadlines are on the monotonic clock. The toolchain's libstdc++
// converts the deadline of a std::condition_variable to the wall clock, so setting that clock back
// extends the wait by the same amount. Thread-safe.
class SteadyConditionVariable {
 public:
  void NotifyAll();

  // Waits until `predicate` is true, `deadline` passes or a stop is requested, and returns the last
  // value of `predicate`. `lock` is held on entry, on return and during each call of `predicate`.
  bool WaitUntil(std::unique_lock<std::mutex>& lock, const std::stop_token& stop_token,
                 TimePoint deadline, absl::FunctionRef<bool()> predicate);

 private:
  // Held from before a waiter releases its lock until it sleeps, so that no notification is lost.
  absl::Mutex mutex_;
  absl::CondVar condition_;
};

}  // namespace flashvec
