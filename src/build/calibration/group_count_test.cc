#include "build/calibration/group_count.h"

#include <cmath>
#include <vector>

#include <gtest/gtest.h>

#include "build/calibration/recall_curve.h"

namespace flashvec {
namespace {

// Every query needs 1,024 lists. Its recall loss is `loss_at_100_groups` with 100 groups, and falls
// with the square of the group count.
uint32_t ChooseForIdenticalQueries(uint32_t k, uint64_t bytes_per_group,
                                   double loss_at_100_groups) {
  pb::RecallCurve curve;
  for (const uint32_t group_count : kPilotGroupCounts) {
    const bool is_reference = group_count == kPilotGroupCounts.back();
    const double loss = is_reference ? 0 : loss_at_100_groups * std::pow(100.0 / group_count, 2);
    curve.add_routing_losses(static_cast<float>(loss));
    curve.add_routing_bytes(group_count * bytes_per_group);
  }
  const std::vector<const pb::RecallCurve*> curves(10, &curve);
  return ChooseGroupCount(/*target=*/0.9, k, curves, std::vector<double>(curves.size(), 10));
}

TEST(GroupCountTest, MinimizesCostBelowTheByteLimit) {
  EXPECT_EQ(ChooseForIdenticalQueries(1000, 1000, 0.01), 324U);
}

TEST(GroupCountTest, StopsAtTheByteLimit) {
  const uint32_t group_count = ChooseForIdenticalQueries(1000, 5000, 0.01);
  EXPECT_GE(group_count, 190U);
  EXPECT_LE(group_count, 200U);
}

TEST(GroupCountTest, RaisesTheByteLimitForLargeK) {
  EXPECT_EQ(ChooseForIdenticalQueries(10'000, 5000, 0.01), 324U);
}

TEST(GroupCountTest, ExceedsTheByteLimitToKeepRecall) {
  EXPECT_EQ(ChooseForIdenticalQueries(1000, 20'000, 0.01), 324U);
}

TEST(GroupCountTest, KeepsAMinimumOnlyForTheTailRule) {
  EXPECT_EQ(ChooseForIdenticalQueries(100, 1000, 0), 8U);
  EXPECT_EQ(ChooseForIdenticalQueries(1000, 1000, 0), 64U);
}

}  // namespace
}  // namespace flashvec
