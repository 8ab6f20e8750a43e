#include "util/cpu_usage_meter.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(CpuUsageMeterTest, FollowsTheGrowthOfTheTime) {
  Duration time = std::chrono::hours(1);
  CpuUsageMeter meter([&time] { return time; });
  EXPECT_EQ(meter.MeasureShare(), 0);
  time += std::chrono::hours(1000);
  EXPECT_EQ(meter.MeasureShare(), 1);
}

}  // namespace
}  // namespace flashvec
