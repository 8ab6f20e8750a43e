#include "index/kernels/selection.h"

#include <algorithm>
#include <numeric>

#include <gmock/gmock.h>

#include "index/testing/list_fixtures.h"
#include "util/random.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;
using ::testing::ElementsAreArray;

void ExpectStableSortOrder(std::span<const float> scores, size_t count) {
  std::vector<uint32_t> expected(scores.size());
  std::iota(expected.begin(), expected.end(), 0);
  std::ranges::stable_sort(expected, {}, [&](uint32_t i) { return scores[i]; });
  EXPECT_EQ(FindMinimum(scores), expected[0]);
  expected.resize(std::min(count, scores.size()));
  Selector selector;
  EXPECT_THAT(selector.SelectSmallest(scores, count), ElementsAreArray(expected));
}

TEST(SelectionTest, EqualsStableSortOnEveryTarget) {
  ForEachSimdTarget([] {
    Random random(1);
    for (const size_t size : {1, 15, 16, 100, 5003}) {
      for (const uint64_t distinct_count : {1, 7, 1 << 20}) {
        std::vector<float> scores(size);
        for (float& score : scores) score = random.NextBelow(distinct_count) - distinct_count / 2.0;
        for (const size_t count : {0, 1, 50, 6000}) ExpectStableSortOrder(scores, count);
      }
    }
  });
}

TEST(SelectionTest, RecoversFromUnrepresentativeSample) {
  std::vector<float> scores(5000);
  for (size_t i = 0; i < scores.size(); ++i) scores[i] = i % 17 == 0 ? i : 1e6F - i;
  ExpectStableSortOrder(scores, 100);
}

TEST(SelectionTest, OrdersCloseScoresBesideOutliersAndInfinities) {
  ForEachSimdTarget([] {
    Random random(1);
    for (const float outlier : {1e9F, -3e38F, 3e38F, HUGE_VALF, -HUGE_VALF}) {
      for (const float scale : {1e-42F, 1.0F, 1e37F}) {
        std::vector<float> scores(300);
        for (float& score : scores) {
          score = random.NextBelow(9) == 0 ? outlier : scale * random.NextGaussian();
        }
        ExpectStableSortOrder(scores, scores.size());
      }
    }
  });
}

TEST(SelectionTest, TreatsNegativeZeroAsZero) {
  ExpectStableSortOrder(std::vector{0.0F, -0.0F, 0.0F, 1.0F}, 3);
}

TEST(SelectionTest, RangeIncludesBothBoundsOnEveryTarget) {
  std::vector<float> scores(37);
  for (size_t i = 0; i < scores.size(); ++i) scores[i] = static_cast<float>(i % 17);
  ForEachSimdTarget([&] {
    std::vector<uint32_t> indices(scores.size());
    indices.resize(SelectInRange(scores, 1, 2, /*first_index=*/100, indices.data()));
    EXPECT_THAT(indices, ElementsAre(101, 102, 118, 119, 135, 136));
  });
}

TEST(SelectionTest, ThresholdIsInclusive) {
  Selector selector;
  EXPECT_THAT(selector.SelectAtMost(std::vector{3.0F, 1.0F, 2.0F}, 2), ElementsAre(1, 2));
}

}  // namespace
}  // namespace flashvec
