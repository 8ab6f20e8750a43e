#include "util/periodic_thread.h"

#include <mutex>
#include <utility>

#include "util/steady_condition_variable.h"

namespace flashvec {

bool SleepUnlessStopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  SteadyConditionVariable().WaitUntil(lock, stop_token, Clock::now() + duration,
                                      [] { return false; });
  return !stop_token.stop_requested();
}

PeriodicThread::PeriodicThread(Duration interval, std::function<void()> function)
    : thread_([interval, function = std::move(function)](const std::stop_token& stop_token) {
        while (SleepUnlessStopped(interval, stop_token)) function();
      }) {}

}  // namespace flashvec
