#include "index/query/shortfall_regions.h"

#include <array>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

constexpr std::array<float, 4> kValues = {10, 1, 10, -1};

MatrixView GetQueries() { return {kValues.data(), 2, 2}; }

bool ContainsQuery(const pb::ProbeModel& model, Metric metric, float x, float y) {
  return IsInShortfallRegion(model, metric, std::array{x, y});
}

TEST(ShortfallRegionsTest, ARegionHasItsQueriesAndSimilarOnes) {
  for (const Metric metric : {kL2, kInnerProduct}) {
    pb::ProbeModel model;
    EXPECT_FALSE(AreInShortfallRegions(model, metric, GetQueries()));
    AddShortfallRegion(CreateShortfallRegion(metric, GetQueries()), model);
    EXPECT_TRUE(AreInShortfallRegions(model, metric, GetQueries()));
    EXPECT_FALSE(AreInShortfallRegions(model, metric, GetQueries().SliceRows(0, 0)));
    EXPECT_TRUE(ContainsQuery(model, metric, 10, 1.3));
    EXPECT_FALSE(ContainsQuery(model, metric, 10, 2));
    EXPECT_EQ(ContainsQuery(model, metric, 100, 10), metric == kInnerProduct);
  }
}

TEST(ShortfallRegionsTest, OneRegionOfAllQueriesReplacesTooManyOthers) {
  pb::ProbeModel model;
  for (int count = 0; count < 64; ++count) {
    AddShortfallRegion(CreateShortfallRegion(kL2, GetQueries()), model);
  }
  EXPECT_FALSE(ContainsQuery(model, kL2, -10, 0));
  AddShortfallRegion(CreateShortfallRegion(kL2, GetQueries()), model);
  EXPECT_EQ(model.shortfall_regions_size(), 1);
  EXPECT_TRUE(ContainsQuery(model, kL2, -10, 0));
  EXPECT_TRUE(AreInShortfallRegions(model, kL2, GetQueries().SliceRows(0, 0)));
}

}  // namespace
}  // namespace flashvec
