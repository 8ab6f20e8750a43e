#pragma once

#include <sched.h>

#include <ctime>
#include <functional>
#include <istream>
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

// For how long the CPUs that the calling thread may use have had no work from any process.
Duration ReadIdleTime();
// The same from the text of /proc/stat.
Duration ParseIdleTime(std::istream& statistics, const cpu_set_t& cpus);

}  // namespace flashvec
