// Work under SCHED_IDLE: a serving thread preempts it at once, and leaves it only 0.3% of a
// saturated core.
#pragma once

#include <pthread.h>

#include <future>

#include "util/clock.h"

namespace flashvec {

// The threads that `work` starts inherit its priority. `work` must outlive the future.
auto StartAtIdlePriority(const auto& work) {
  // A new thread, because an unprivileged one cannot leave SCHED_IDLE.
  return std::async(std::launch::async, [&work] {
    const sched_param parameters{};
    pthread_setschedparam(pthread_self(), SCHED_IDLE, &parameters);
    return work();
  });
}

// Calls `run_step` with each index below `count` in order: at idle priority until `deadline`, and
// then on the calling thread, so that a saturated core delays it only by the step that is running.
void RunStepsBehindQueries(size_t count, TimePoint deadline, const auto& run_step) {
  size_t index = 0;
  if (Clock::now() < deadline) {
    const auto run_until_deadline = [&] {
      while (index < count && Clock::now() < deadline) run_step(index++);
    };
    StartAtIdlePriority(run_until_deadline).get();
  }
  while (index < count) run_step(index++);
}

}  // namespace flashvec
