#include "util/cpu_usage_meter.h"

#include <algorithm>
#include <utility>

#include "util/parallel.h"

namespace flashvec {
namespace {

// Older usage decays with this time constant.
constexpr double kAveragingSeconds = 0.5;

}  // namespace

CpuUsageMeter::CpuUsageMeter(std::function<Duration()> read_time)
    : read_time_(std::move(read_time)), cpu_count_(static_cast<double>(GetAvailableCpuCount())) {}

double CpuUsageMeter::MeasureShare() {
  const Duration time = read_time_();
  const TimePoint now = Clock::now();
  const double added_seconds = ToSeconds(time - std::exchange(time_, time));
  const double seconds = ToSeconds(now - std::exchange(sample_time_, now));
  share_ =
      (share_ * kAveragingSeconds + added_seconds / cpu_count_) / (kAveragingSeconds + seconds);
  return share_ = std::clamp(share_, 0.0, 1.0);
}

Duration SumCpuClocks(std::span<const clockid_t> clocks) {
  Duration sum{};
  for (const clockid_t clock : clocks) sum += ReadCpuClock(clock);
  return sum;
}

}  // namespace flashvec
