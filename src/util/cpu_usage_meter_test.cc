#include "util/cpu_usage_meter.h"

#include <unistd.h>

#include <sstream>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(ParseIdleTimeTest, SumsOnlyTheGivenCpus) {
  std::istringstream statistics(
      "cpu  9 9 9 7000 700 9 9\n"
      "cpu0 3 3 3 1000 100 3 3\n"
      "cpu1 3 3 3 2000 200 3 3\n"
      "cpu12 3 3 3 4000 400 3 3\n"
      "intr 1 2 3 4 5 6\n");
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(0, &cpus);
  CPU_SET(12, &cpus);
  EXPECT_NEAR(ToSeconds(ParseIdleTime(statistics, cpus)) * sysconf(_SC_CLK_TCK), 5500, 1e-3);
}

TEST(CpuUsageMeterTest, FollowsTheGrowthOfTheTime) {
  Duration time = std::chrono::hours(1);
  CpuUsageMeter meter([&time] { return time; });
  EXPECT_EQ(meter.MeasureShare(), 0);
  time += std::chrono::hours(1000);
  EXPECT_EQ(meter.MeasureShare(), 1);
}

}  // namespace
}  // namespace flashvec
