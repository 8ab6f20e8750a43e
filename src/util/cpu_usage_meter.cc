#include "util/cpu_usage_meter.h"

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/log/check.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "util/parallel.h"

namespace flashvec {
namespace {

// Older usage decays with this time constant.
constexpr double kAveragingSeconds = 0.5;
constexpr std::string_view kCpuPrefix = "cpu";
// The columns `idle` and `iowait`.
constexpr size_t kIdleColumns[] = {4, 5};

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

Duration ReadIdleTime() {
  cpu_set_t cpus;
  PCHECK(sched_getaffinity(0, sizeof(cpus), &cpus) == 0);
  std::ifstream statistics("/proc/stat");
  return ParseIdleTime(statistics, cpus);
}

Duration ParseIdleTime(std::istream& statistics, const cpu_set_t& cpus) {
  uint64_t tick_count = 0;
  for (std::string line; std::getline(statistics, line) && line.starts_with(kCpuPrefix);) {
    const std::vector<std::string_view> columns = absl::StrSplit(line, ' ');
    size_t cpu = 0;
    if (!absl::SimpleAtoi(columns[0].substr(kCpuPrefix.size()), &cpu) || !CPU_ISSET(cpu, &cpus)) {
      continue;
    }
    for (const size_t column : kIdleColumns) {
      uint64_t ticks = 0;
      if (column < columns.size() && absl::SimpleAtoi(columns[column], &ticks)) tick_count += ticks;
    }
  }
  return FromSeconds(static_cast<double>(tick_count) / static_cast<double>(sysconf(_SC_CLK_TCK)));
}

}  // namespace flashvec
