// The monotonic clock behind every deadline, lease and timer. Deadlines cross processes as
// remaining time, so none depends on the wall clock.
#pragma once

#include <chrono>
#include <ctime>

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

// The time of a CPU clock, such as CLOCK_THREAD_CPUTIME_ID, or 0 if its thread has ended. A system
// call.
inline Duration ReadCpuClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// The user and system time of all threads of this process.
inline double GetProcessCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

}  // namespace flashvec
