#include "build/calibration/written_rows_gate.h"

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using testing::ElementsAre;
using testing::Gt;

std::vector<double> ChooseFactors(const std::vector<WrittenRecall>& recalls) {
  return ChooseWrittenCountFactors(0.9, /*previous_factor=*/1, recalls);
}

TEST(WrittenRowsGateTest, OnlyAShortfallFromMisrankedRowsNeedsBits) {
  EXPECT_TRUE(DoWrittenRowsNeedBits(0.9, {300, 80, 0.95, 60}));
  EXPECT_FALSE(DoWrittenRowsNeedBits(0.9, {300, 80, 0.95, 30}));
  EXPECT_FALSE(DoWrittenRowsNeedBits(0.9, {1e5, 10'100, 0.91, 6000}));
  EXPECT_FALSE(DoWrittenRowsNeedBits(0.9, {10, 1, 0.95, 1}));
}

TEST(WrittenRowsGateTest, SamplingNoiseRaisesNoCount) {
  EXPECT_THAT(ChooseFactors({{0, 0, 0.91}, {3, 1, 0.91}, {20, 4, 0.91}, {1e5, 9300, 0.91}}),
              ElementsAre(1, 1, 1, 1));
}

TEST(WrittenRowsGateTest, ShortfallAtOneKRaisesEachKWithoutEvidenceOfTheTarget) {
  EXPECT_THAT(ChooseFactors({{10, 1, 0.95}, {1000, 50, 0.95}, {300, 80, 0.95}}),
              ElementsAre(Gt(1), 1, Gt(1)));
  EXPECT_THAT(ChooseFactors({{1e5, 10'100, 0.91}}), ElementsAre(Gt(1)));
}

TEST(WrittenRowsGateTest, TheMissesOfOneQueryAreCorrelated) {
  // Of 100 queries with 10 written neighbors each, the first `query_count` miss 120 together.
  const auto sum_neighbors = [](size_t query_count) {
    std::vector<pb::QuerySample> samples(100);
    std::vector<const pb::QuerySample*> pointers;
    for (pb::QuerySample& sample : samples) {
      pb::RecallCurve& curve = *sample.add_curves();
      curve.set_written_neighbor_count(10);
      curve.set_written_miss_count(pointers.size() < query_count ? 120 / query_count : 0);
      pointers.push_back(&sample);
    }
    WrittenRecall recall = SumWrittenNeighbors(pointers, /*curve_index=*/0);
    recall.overall_recall = 0.91;
    return recall;
  };
  EXPECT_THAT(ChooseFactors({sum_neighbors(60)}), ElementsAre(Gt(1)));
  WrittenRecall correlated = sum_neighbors(12);
  EXPECT_THAT(ChooseFactors({correlated}), ElementsAre(1));
  correlated.has_unusual_rows = true;
  EXPECT_THAT(ChooseFactors({correlated}), ElementsAre(Gt(1)));
}

}  // namespace
}  // namespace flashvec
