#include "index/query/shortfall_regions.h"

#include <array>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

constexpr std::array<float, 4> kValues = {10, 1, 10, -1};

MatrixView GetQueries() { return {kValues.data(), 2, 2}; }

std::optional<uint32_t> FindStrictness(const pb::ProbeModel& model, Metric metric, float x,
                                       float y) {
  return FindShortfallStrictness(model, metric, std::array{x, y});
}

bool ContainsQuery(const pb::ProbeModel& model, Metric metric, float x, float y) {
  return FindStrictness(model, metric, x, y).has_value();
}

bool AddRegion(Metric metric, MatrixView queries, RegionShape shape, pb::ProbeModel& model) {
  const auto region = CreateShortfallRegion(model, metric, queries, shape);
  if (region) AddShortfallRegion(*region, model);
  return region.has_value();
}

TEST(ShortfallRegionsTest, ARegionHasItsQueriesAndSimilarOnes) {
  for (const Metric metric : {kL2, kInnerProduct}) {
    pb::ProbeModel model;
    EXPECT_FALSE(ContainsQuery(model, metric, 10, 1));
    AddRegion(metric, GetQueries(), RegionShape::kBall, model);
    EXPECT_TRUE(ContainsQuery(model, metric, 10, 1));
    EXPECT_TRUE(ContainsQuery(model, metric, 10, -1));
    EXPECT_TRUE(ContainsQuery(model, metric, 10, 1.3));
    EXPECT_FALSE(ContainsQuery(model, metric, 10, 2));
    EXPECT_EQ(ContainsQuery(model, metric, 100, 10), metric == kInnerProduct);
  }
}

TEST(ShortfallRegionsTest, ARegionOfPointsHasOnlyItsQueries) {
  for (const Metric metric : {kL2, kInnerProduct}) {
    pb::ProbeModel model;
    AddRegion(metric, GetQueries(), RegionShape::kPoints, model);
    EXPECT_TRUE(ContainsQuery(model, metric, 10, 1));
    EXPECT_TRUE(ContainsQuery(model, metric, 10, -1));
    EXPECT_FALSE(ContainsQuery(model, metric, 10, 0));
  }
}

TEST(ShortfallRegionsTest, EachFurtherRegionOfTheSameQueriesIsStricter) {
  pb::ProbeModel model;
  for (uint32_t strictness = 0; strictness <= kMaxShortfallStrictness; ++strictness) {
    ASSERT_TRUE(AddRegion(kL2, GetQueries().SliceRows(0, 1), RegionShape::kPoints, model));
    EXPECT_EQ(FindStrictness(model, kL2, 10, 1), strictness);
  }
  EXPECT_FALSE(AddRegion(kL2, GetQueries().SliceRows(0, 1), RegionShape::kPoints, model));
  for (const uint32_t strictness : {0, 1}) {
    ASSERT_TRUE(AddRegion(kL2, MatrixView(), RegionShape::kBall, model));
    EXPECT_EQ(FindStrictness(model, kL2, -10, 0), strictness);
  }
  EXPECT_EQ(FindStrictness(model, kL2, 10, 1), kMaxShortfallStrictness);
}

TEST(ShortfallRegionsTest, OneRegionOfAllQueriesReplacesTooManyOthers) {
  pb::ProbeModel model;
  const auto region = CreateShortfallRegion(model, kL2, GetQueries(), RegionShape::kBall);
  for (int count = 0; count < 64; ++count) AddShortfallRegion(region.value(), model);
  EXPECT_FALSE(ContainsQuery(model, kL2, -10, 0));
  AddShortfallRegion(region.value(), model);
  EXPECT_EQ(model.shortfall_regions_size(), 1);
  EXPECT_TRUE(ContainsQuery(model, kL2, -10, 0));
}

TEST(ShortfallRegionsTest, TheRegionLimitNeverLowersTheStrictnessOfAQuery) {
  pb::ProbeModel model;
  for (int index = 0; index < 200; ++index) {
    pb::ShortfallRegion region;
    region.add_centers(static_cast<float>(index));
    region.add_centers(0);
    region.set_strictness(index % 4);
    AddShortfallRegion(region, model);
    ASSERT_LE(model.shortfall_regions_size(), 64);
    for (int earlier_index = 0; earlier_index <= index; ++earlier_index) {
      ASSERT_GE(FindStrictness(model, kL2, static_cast<float>(earlier_index), 0),
                earlier_index % 4U);
    }
    // The first replacement takes only the least strict regions.
    ASSERT_TRUE(index != 64 || FindStrictness(model, kL2, -10, 0) == 0U);
  }
}

}  // namespace
}  // namespace flashvec
