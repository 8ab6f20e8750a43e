#include "util/periodic_thread.h"

#include <condition_variable>
#include <mutex>
#include <utility>

namespace flashvec {

bool SleepUnlessStopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

PeriodicThread::PeriodicThread(Duration interval, std::function<void()> function)
    : thread_([interval, function = std::move(function)](const std::stop_token& stop_token) {
        while (SleepUnlessStopped(interval, stop_token)) function();
      }) {}

}  // namespace flashvec
