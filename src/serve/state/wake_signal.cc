#include "serve/state/wake_signal.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <absl/log/check.h>

namespace flashvec {

WakeSignal::WakeSignal() : event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  PCHECK(event_.get() >= 0) << "eventfd";
}

void WakeSignal::Notify() { PCHECK(eventfd_write(event_.get(), 1) == 0); }

bool WakeSignal::WaitForNotification(std::chrono::milliseconds timeout,
                                     const std::stop_token& stop_token) {
  const std::stop_callback notify_on_stop(stop_token, [this] { Notify(); });
  pollfd request{.fd = event_.get(), .events = POLLIN};
  if (poll(&request, 1, static_cast<int>(timeout.count())) > 0) {
    eventfd_t notification_count = 0;
    PCHECK(eventfd_read(event_.get(), &notification_count) == 0);
  }
  return !stop_token.stop_requested();
}

}  // namespace flashvec
