// The monotonic clock behind every deadline and timer. Wall-clock time never affects behavior:
// deadlines cross processes as remaining time.
#pragma once

#include <chrono>

namespace flashvec {

using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline double ToMilliseconds(Duration duration) { return ToSeconds(duration) * 1e3; }

inline Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace flashvec
