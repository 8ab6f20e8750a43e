#include "control/builds/remaining_time.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(RemainingTimeEstimatorTest, FollowsASteadyRateAndGrowsDuringASlowStage) {
  RemainingTimeEstimator estimator;
  for (int second = 5; second <= 95; ++second) {
    EXPECT_NEAR(estimator.EstimateSeconds(second / 100.0, second), 100 - second, 1e-6);
  }
  EXPECT_GE(estimator.EstimateSeconds(0.95, 95 + 60), 60);
  EXPECT_EQ(estimator.EstimateSeconds(1, 95 + 96), 0);
}

}  // namespace
}  // namespace flashvec
