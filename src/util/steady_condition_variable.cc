#include "util/steady_condition_variable.h"

#include <absl/time/time.h>

namespace flashvec {

void SteadyConditionVariable::NotifyAll() {
  const absl::MutexLock lock(mutex_);
  condition_.SignalAll();
}

bool SteadyConditionVariable::WaitUntil(std::unique_lock<std::mutex>& lock,
                                        const std::stop_token& stop_token, TimePoint deadline,
                                        absl::FunctionRef<bool()> predicate) {
  const std::stop_callback notify_on_stop(stop_token, [this] { NotifyAll(); });
  while (!predicate()) {
    {
      const absl::MutexLock sleep_lock(mutex_);
      const TimePoint now = Clock::now();
      if (stop_token.stop_requested() || now >= deadline) return false;
      lock.unlock();
      // Abseil measures a timeout, unlike a deadline, on the monotonic clock.
      condition_.WaitWithTimeout(&mutex_, absl::FromChrono(deadline - now));
    }
    lock.lock();
  }
  return true;
}

}  // namespace flashvec
