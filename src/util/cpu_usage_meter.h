#pragma once

#include <ctime>
#include <functional>
#include <span>

#include "util/clock.h"

namespace flashvec {

// The recent growth of a cumulative time, as a share of the time of the process's CPUs. Not
// thread-safe.
class CpuUsageMeter {
 public:
  explicit CpuUsageMeter(std::function<Duration()> read_time);

  // Returns a share from 0 to 1.
  double MeasureShare();

 private:
  const std::function<Duration()> read_time_;
  const double cpu_count_;
  Duration time_ = read_time_();
  TimePoint sample_time_ = Clock::now();
  double share_ = 0;
};

Duration SumCpuClocks(std::span<const clockid_t> clocks);

}  // namespace flashvec
