#pragma once

#include <chrono>
#include <stop_token>

#include "util/file_descriptor.h"

namespace flashvec {

// An auto-reset event for one background thread. Notify takes no lock, and timeouts are on the
// monotonic clock. Thread-safe.
class WakeSignal {
 public:
  WakeSignal();

  void Notify();

  // Waits for a Notify since the previous call, or for `timeout`. Returns false once a stop has
  // been requested.
  bool WaitForNotification(std::chrono::milliseconds timeout, const std::stop_token& stop_token);

 private:
  const FileDescriptor event_;
};

}  // namespace flashvec
