#include "build/calibration/tied_distances.h"

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using testing::ElementsAre;

// The neighbors up to each of the ascending `group_ends` have one distance.
std::vector<uint32_t> ChooseKsForGroups(const std::vector<uint32_t>& knot_ks,
                                        const std::vector<uint32_t>& group_ends) {
  std::vector<ExactNeighbor> neighbors;
  for (const uint32_t end : group_ends) {
    while (neighbors.size() < end) neighbors.push_back({1.0 * end, neighbors.size()});
  }
  return ChooseMeasuredKs(knot_ks, RecallScorer(neighbors));
}

TEST(TiedDistancesTest, KeepsTheKnotsWithoutTiesOrInterpolation) {
  EXPECT_THAT(ChooseKsForGroups({1, 3, 10}, {1, 2, 3, 4, 5}), ElementsAre(1, 3, 10));
  EXPECT_THAT(ChooseKsForGroups({1, 3}, {}), ElementsAre(1, 3));
  EXPECT_THAT(ChooseKsForGroups({100}, {110}), ElementsAre(100));
}

TEST(TiedDistancesTest, MeasuresEachGroupEndAtTheKnotBeforeIt) {
  EXPECT_THAT(ChooseKsForGroups({10, 30, 100, 300}, {12, 25, 240, 2500}),
              ElementsAre(25, 30, 240, 300));
  EXPECT_THAT(ChooseKsForGroups({10, 30, 100}, {12, 25, 33, 104}), ElementsAre(12, 33, 104));
}

TEST(TiedDistancesTest, IgnoresAGroupThatEndsFarBeyondTheRange) {
  EXPECT_THAT(ChooseKsForGroups({50, 100, 200}, {2000}), ElementsAre(50, 100, 200));
}

}  // namespace
}  // namespace flashvec
