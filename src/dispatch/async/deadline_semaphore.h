#pragma once

#include <cstddef>
#include <map>

#include "dispatch/async/event_loop.h"

namespace flashvec {

// A counting semaphore whose waiters acquire it in the order of their deadlines, and then of their
// arrival. Must outlive its permits. Confined to the loop's thread.
class DeadlineSemaphore {
 public:
  // Destruction releases its units.
  class Permit {
   public:
    // `unit_count` is at most the capacity.
    explicit Permit(DeadlineSemaphore& semaphore, size_t unit_count = 1)
        : semaphore_(semaphore), unit_count_(unit_count) {}
    Permit(const Permit&) = delete;
    ~Permit();

    // Call one of these once. The first returns false if `deadline` passes while it waits. The
    // second has no deadline, but overtakes the waiters of the first.
    Task<bool> AcquireUntil(TimePoint deadline) { return AcquireUnits(deadline, deadline); }
    Task<bool> AcquireFirst() { return AcquireUnits(TimePoint::min(), TimePoint::max()); }

   private:
    Task<bool> AcquireUnits(TimePoint order_time, TimePoint deadline);

    DeadlineSemaphore& semaphore_;
    const size_t unit_count_;
    bool is_held_ = false;
  };

  DeadlineSemaphore(EventLoop& loop, size_t capacity) : loop_(loop), free_count_(capacity) {}

  // Whether a permit would not have to wait.
  bool IsAvailable(size_t unit_count = 1) const {
    return waiters_.empty() && unit_count <= free_count_;
  }

 private:
  void NotifyFirstWaiter() const;

  EventLoop& loop_;
  size_t free_count_;
  std::multimap<TimePoint, Signal*> waiters_;
};

}  // namespace flashvec
