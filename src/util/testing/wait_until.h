#pragma once

#include <chrono>
#include <thread>

#include "util/clock.h"

namespace flashvec {

// Polls `condition` until it returns true. Returns false if `timeout` passes first.
template <typename Condition>
[[nodiscard]] bool WaitUntil(Condition condition, Duration timeout = std::chrono::seconds(120)) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

}  // namespace flashvec
