#include "index/query/displacement.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

constexpr double kToleratedDepth = 1.25;

TEST(DisplacementTest, ScatteredRemovalsDoNotCountTowardTheDepth) {
  const RowCounts answer = {.eligible_count = 1000, .removed_count = 3000};
  EXPECT_NEAR(EstimateDepth(answer, {.eligible_count = 500}), 4000, 20);
  EXPECT_LT(EstimateDepth(answer, {.eligible_count = 500, .removed_count = 1500}), 1000);
}

TEST(DisplacementTest, RejectedRowsDisplaceAnAnswerOnlyBeyondTheMatchRate) {
  // Each of 100 results follows `period` rejected rows, and result `gap_index` follows `gap` more.
  const auto is_displaced = [](size_t k, uint32_t period, size_t gap_index, uint32_t gap) {
    std::vector<uint32_t> counts;
    counts.reserve(100);
    for (uint32_t i = 0; i < 100; ++i) {
      counts.push_back((i + 1) * period + (i >= gap_index ? gap : 0));
    }
    return EstimateRelativeDepth(counts, k) > kToleratedDepth;
  };
  EXPECT_TRUE(is_displaced(1, 0, 0, 3));
  EXPECT_FALSE(is_displaced(1, 9, 0, 3));
  EXPECT_TRUE(is_displaced(1, 1, 0, 4));
  EXPECT_FALSE(is_displaced(1, 1, 0, 2));
  EXPECT_TRUE(is_displaced(10, 0, 2, 50));
  EXPECT_FALSE(is_displaced(2, 0, 2, 50));
  EXPECT_TRUE(is_displaced(100, 1, 50, 500));
  EXPECT_TRUE(is_displaced(60, 0, 3, 28));
  EXPECT_EQ(EstimateRelativeDepth({}, 1), 0);
}

TEST(DisplacementTest, ALowMatchRateOfTheLastResultsDoesNotHideTheDisplacementOfALargeK) {
  // 3,000 rejected rows precede the results, with one more for every fourth, or every second of the
  // last 40.
  std::vector<uint32_t> counts(3000 + kFurtherResultCount);
  for (uint32_t i = 0; i < counts.size(); ++i) {
    counts[i] = 3000 + i / 4 + (i > 3000 ? (i - 3000) / 4 : 0);
  }
  EXPECT_GT(EstimateRelativeDepth(counts, 3000), kToleratedDepth);
  for (uint32_t& count : counts) count -= 3000;
  EXPECT_LT(EstimateRelativeDepth(counts, 3000), kToleratedDepth);
}

TEST(DisplacementTest, FirstResultsAreDenseOnlyBehindRemovedRows) {
  std::vector<float> distances(120);
  for (size_t i = 0; i < distances.size(); ++i) distances[i] = std::log(static_cast<float>(i + 1));
  EXPECT_FALSE(HasDenseFirstResults(distances, 1));
  EXPECT_TRUE(HasDenseFirstResults(std::span(distances).subspan(20), 1));
  EXPECT_FALSE(HasDenseFirstResults(std::span(distances).subspan(20, 10), 1));
  EXPECT_FALSE(HasDenseFirstResults(std::vector<float>(120), 1));
  // A gap between two clusters.
  for (float& distance : std::span(distances).last(10)) distance += 100;
  EXPECT_FALSE(HasDenseFirstResults(distances, 3));
  distances.erase(distances.begin() + 1, distances.begin() + 40);
  EXPECT_TRUE(HasDenseFirstResults(distances, 3));
}

TEST(DisplacementTest, ALargeKNeedsTwoDenseRanges) {
  std::vector<float> distances(220);
  for (size_t i = 0; i < distances.size(); ++i) distances[i] = std::log(static_cast<float>(i + 1));
  EXPECT_TRUE(HasDenseFirstResults(std::span(distances).last(100), 60));
  // Only the ranks from 20 to 40 are dense.
  std::fill(distances.begin() + 19, distances.begin() + 40, distances[40]);
  EXPECT_TRUE(HasDenseFirstResults(std::span(distances).first(160), 20));
  EXPECT_FALSE(HasDenseFirstResults(std::span(distances).first(160), 100));
}

}  // namespace
}  // namespace flashvec
