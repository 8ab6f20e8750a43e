#pragma once

#include <pthread.h>

#include <future>

#include "storage/drives/drive_array.h"

namespace flashvec {

// Runs `work` and returns its result. If queries are reading `drives`, it and the threads
// that it starts run under SCHED_IDLE: a serving thread preempts them at once, and leaves each only
// 0.3% of a saturated core. So use it only for work that no query needs yet.
auto RunBehindQueries(const DriveArray& drives, const auto& work) {
  if (!drives.AreQueriesActive()) return work();
  const auto run_when_idle = [&] {
    const sched_param parameters{};
    pthread_setschedparam(pthread_self(), SCHED_IDLE, &parameters);
    return work();
  };
  // A new thread, because an unprivileged one cannot leave SCHED_IDLE.
  return std::async(std::launch::async, run_when_idle).get();
}

}  // namespace flashvec
