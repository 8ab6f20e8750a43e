#include "build/calibration/group_count.h"

#include <cmath>
#include <vector>

#include <gmock/gmock.h>

#include "build/calibration/recall_curve.h"

namespace flashvec {
namespace {

// Every query needs 1,000 lists. Its recall loss is `loss_at_100_groups` with 100 groups, and falls
// with the square of the group count. For a loss of 0.01 the cost is least at 434 groups,
// and among kPilotGroupCounts at 512.
uint32_t ChooseForIdenticalQueries(uint32_t k, uint64_t bytes_per_group, double loss_at_100_groups,
                                   double difficulty = 1) {
  pb::RecallCurve curve;
  for (const uint32_t group_count : kPilotGroupCounts) {
    curve.add_routing_losses(
        static_cast<float>(loss_at_100_groups * std::pow(100.0 / group_count, 2)));
    curve.add_routing_bytes(group_count * bytes_per_group);
  }
  const std::vector<PilotQuery> queries(
      10, {.curve = &curve, .list_count = 1000, .difficulty = difficulty});
  return ChooseGroupCount(/*target=*/0.9, k, queries);
}

auto IsBetween(uint32_t min_count, uint32_t max_count) {
  return ::testing::AllOf(::testing::Ge(min_count), ::testing::Le(max_count));
}

TEST(GroupCountTest, MinimizesCostBelowTheByteLimit) {
  EXPECT_THAT(ChooseForIdenticalQueries(1000, 1000, 0.01), IsBetween(430, 512));
}

TEST(GroupCountTest, StopsAtTheByteLimit) {
  EXPECT_THAT(ChooseForIdenticalQueries(1000, 5000, 0.01), IsBetween(185, 200));
}

TEST(GroupCountTest, CountsTheAdditionalGroupsOfHardQueries) {
  EXPECT_THAT(ChooseForIdenticalQueries(1000, 5000, 0.01, /*difficulty=*/2), IsBetween(92, 100));
}

TEST(GroupCountTest, RaisesTheByteLimitForLargeK) {
  EXPECT_THAT(ChooseForIdenticalQueries(10'000, 5000, 0.01), IsBetween(430, 512));
}

TEST(GroupCountTest, ExceedsTheByteLimitToKeepRecall) {
  EXPECT_THAT(ChooseForIdenticalQueries(1000, 20'000, 0.01), IsBetween(430, 512));
}

TEST(GroupCountTest, KeepsAMinimumOnlyForTheTailRule) {
  EXPECT_EQ(ChooseForIdenticalQueries(100, 1000, 0), 8U);
  EXPECT_EQ(ChooseForIdenticalQueries(1000, 1000, 0), 64U);
}

}  // namespace
}  // namespace flashvec
