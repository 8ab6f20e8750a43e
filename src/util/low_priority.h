#pragma once

#include <sys/resource.h>

#include <cstddef>
#include <future>

#include "util/clock.h"

namespace flashvec {

// It leaves a thread a tenth of a saturated core. Under SCHED_IDLE, the thread could wait for
// seconds before it notices its deadline; see journal/write-cycle.md.
inline constexpr int kLowPriorityNiceness = 10;

// Calls `run_step` with each index below `count` in order: at a low priority until `deadline`, and
// then on the calling thread.
void RunStepsAtLowPriority(size_t count, TimePoint deadline, const auto& run_step) {
  size_t index = 0;
  if (Clock::now() < deadline) {
    // A new thread, because an unprivileged one cannot raise its priority again.
    std::async(std::launch::async, [&] {
      setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kLowPriorityNiceness);
      while (index < count && Clock::now() < deadline) run_step(index++);
    }).get();
  }
  while (index < count) run_step(index++);
}

}  // namespace flashvec
