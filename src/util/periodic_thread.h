// Background work that stops promptly.
#pragma once

#include <functional>
#include <stop_token>
#include <thread>

#include "util/clock.h"

namespace flashvec {

// Sleeps for `duration` or until a stop is requested. Returns false if a stop was requested.
bool SleepUnlessStopped(Duration duration, const std::stop_token& stop_token);

// Calls `function` on its own thread, each time after sleeping for `interval`. Destruction waits
// for a running call, so declare this member after those that `function` uses.
class PeriodicThread {
 public:
  PeriodicThread(Duration interval, std::function<void()> function);

 private:
  std::jthread thread_;
};

}  // namespace flashvec
