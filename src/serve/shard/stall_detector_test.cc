#include "serve/shard/stall_detector.h"

#include <chrono>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

using std::chrono::milliseconds;

// Reports a stall at `now`, advances `now` to the end of the avoidance period, and returns its
// length.
Duration MeasureAvoidancePeriod(StallDetector& detector, TimePoint& now) {
  const TimePoint stall_time = now;
  EXPECT_TRUE(detector.CheckForStall(StallDetector::kStallThreshold, now));
  while (detector.CheckForStall(Duration::zero(), now)) now += milliseconds(1);
  return now - stall_time;
}

TEST(StallDetectorTest, IgnoresReadsBelowTheThreshold) {
  EXPECT_FALSE(StallDetector().CheckForStall(milliseconds(4), Clock::now()));
}

TEST(StallDetectorTest, CountsOneLongStallOnce) {
  StallDetector detector;
  TimePoint now = Clock::now();
  for (Duration age = milliseconds(5); age < milliseconds(100); age += milliseconds(1)) {
    EXPECT_TRUE(detector.CheckForStall(age, now += milliseconds(1)));
  }
  EXPECT_EQ(MeasureAvoidancePeriod(detector, now), StallDetector::kMinAvoidancePeriod);
}

TEST(StallDetectorTest, BacksOffWhileStallsRecurAndResetsAfterAHealthyPeriod) {
  StallDetector detector;
  TimePoint now = Clock::now();
  for (const int expected_ms : {4, 8, 16, 32, 64, 128, 256, 512, 512}) {
    EXPECT_EQ(MeasureAvoidancePeriod(detector, now), milliseconds(expected_ms));
    now += milliseconds(10);
  }
  now += std::chrono::seconds(1);
  EXPECT_EQ(MeasureAvoidancePeriod(detector, now), StallDetector::kMinAvoidancePeriod);
}

}  // namespace
}  // namespace flashvec
