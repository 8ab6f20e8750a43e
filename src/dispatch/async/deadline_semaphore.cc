#include "dispatch/async/deadline_semaphore.h"

#include <absl/cleanup/cleanup.h>

namespace flashvec {

DeadlineSemaphore::Permit::~Permit() {
  if (!is_held_) return;
  semaphore_.free_count_ += unit_count_;
  semaphore_.NotifyFirstWaiter();
}

Task<bool> DeadlineSemaphore::Permit::AcquireUnits(TimePoint order_time, TimePoint deadline) {
  // Also for a waiter that is cancelled after its notification.
  const absl::Cleanup notify_next = [this] { semaphore_.NotifyFirstWaiter(); };
  if (!semaphore_.IsAvailable(unit_count_)) {
    Signal may_acquire(semaphore_.loop_);
    auto& waiters = semaphore_.waiters_;
    const auto waiter = waiters.emplace(order_time, &may_acquire);
    const absl::Cleanup erase_waiter = [&] { waiters.erase(waiter); };
    while (unit_count_ > semaphore_.free_count_ || waiter != waiters.begin()) {
      co_await may_acquire.WaitUntil(deadline);
      if (semaphore_.loop_.GetTime() >= deadline) co_return false;
    }
  }
  semaphore_.free_count_ -= unit_count_;
  is_held_ = true;
  co_return true;
}

void DeadlineSemaphore::NotifyFirstWaiter() const {
  if (free_count_ > 0 && !waiters_.empty()) waiters_.begin()->second->Notify();
}

}  // namespace flashvec
