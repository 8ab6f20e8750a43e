#include "util/periodic_thread.h"

#include <utility>

#include <absl/synchronization/notification.h>
#include <absl/time/time.h>

namespace flashvec {

bool SleepUnlessStopped(Duration duration, const std::stop_token& stop_token) {
  // With glibc older than 2.30, std::condition_variable waits on the wall clock, and setting that
  // clock back would suspend heartbeats and lease refreshes.
  absl::Notification stopped;
  const std::stop_callback notify_on_stop(stop_token, [&] { stopped.Notify(); });
  stopped.WaitForNotificationWithTimeout(absl::FromChrono(duration));
  return !stop_token.stop_requested();
}

PeriodicThread::PeriodicThread(Duration interval, std::function<void()> function)
    : thread_([interval, function = std::move(function)](const std::stop_token& stop_token) {
        while (SleepUnlessStopped(interval, stop_token)) function();
      }) {}

}  // namespace flashvec
