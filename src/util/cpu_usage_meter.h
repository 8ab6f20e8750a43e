#pragma once

#include <algorithm>
#include <chrono>
#include <ctime>
#include <utility>
#include <vector>

#include "util/clock.h"

namespace flashvec {

// The share of some CPUs that some threads have recently used. Not thread-safe.
class CpuUsageMeter {
 public:
  // Older usage decays with this time constant.
  static constexpr double kAveragingSeconds = 0.5;

  CpuUsageMeter(std::vector<clockid_t> cpu_clocks, double cpu_count)
      : cpu_clocks_(std::move(cpu_clocks)), cpu_count_(cpu_count) {}

  // Returns a share from 0 to 1.
  double MeasureShare() {
    const Duration cpu_time = ReadCpuTime();
    const TimePoint now = Clock::now();
    const double cpu_seconds = ToSeconds(cpu_time - std::exchange(cpu_time_, cpu_time));
    const double seconds = ToSeconds(now - std::exchange(sample_time_, now));
    share_ =
        (share_ * kAveragingSeconds + cpu_seconds / cpu_count_) / (kAveragingSeconds + seconds);
    return share_ = std::clamp(share_, 0.0, 1.0);
  }

 private:
  Duration ReadCpuTime() const {
    Duration sum{};
    for (const clockid_t clock : cpu_clocks_) sum += ReadCpuClock(clock);
    return sum;
  }

  const std::vector<clockid_t> cpu_clocks_;
  const double cpu_count_;
  Duration cpu_time_ = ReadCpuTime();
  TimePoint sample_time_ = Clock::now();
  double share_ = 0;
};

}  // namespace flashvec
