#include "serve/state/idle_priority.h"

#include <pthread.h>
#include <sched.h>

#include <thread>

namespace flashvec {

void RunBehindQueries(const DriveArray& drives, absl::FunctionRef<void()> work) {
  if (!drives.AreQueriesActive()) return work();
  // A new thread, because an unprivileged one cannot leave SCHED_IDLE.
  const std::jthread thread([work] {
    const sched_param parameters{};
    pthread_setschedparam(pthread_self(), SCHED_IDLE, &parameters);
    work();
  });
}

}  // namespace flashvec
