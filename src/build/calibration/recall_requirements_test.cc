#include "build/calibration/recall_requirements.h"

#include <algorithm>
#include <numeric>

#include <gtest/gtest.h>

#include "index/recall_promise.h"

namespace flashvec {
namespace {

// Under the least margin. `recalls` are in ascending order of difficulty, and more lists would
// raise each to at least `max_recall`.
bool MeetsRequirements(const std::vector<double>& recalls, double max_recall,
                       bool accepts_saturation,
                       std::optional<double> rare_stratum_variance = std::nullopt) {
  std::vector<pb::RecallCurve> curves(recalls.size());
  std::vector<FitQuery> queries;
  for (pb::RecallCurve& curve : curves) {
    curve.add_recalls(static_cast<float>(std::max(recalls[queries.size()], max_recall)));
    queries.push_back({.curve = &curve});
  }
  std::vector<double> difficulties(queries.size());
  std::iota(difficulties.begin(), difficulties.end(), 0);
  const RecallRequirements requirements{.mean_recall = 0.9,
                                        .mean_margin = {1.645},
                                        .stratum_error_count = 0,
                                        .accepts_saturation = accepts_saturation,
                                        .rare_stratum_variance = rare_stratum_variance};
  const RequirementChecker checker(queries, difficulties, requirements);
  return !IsRecallBelow(std::ranges::min(checker.ComputeSlacks(recalls)), 0);
}

// Of 100 queries at k = 1, all of whose misses are in one fifth.
std::vector<double> CreateRecallsWithMisses(size_t miss_count) {
  std::vector<double> recalls(100, 1);
  std::fill_n(recalls.begin(), miss_count, 0);
  return recalls;
}

TEST(RecallRequirementsTest, HardestTwentiethMustReachTheTarget) {
  std::vector<double> recalls(2000, 0.92);
  std::fill_n(recalls.rbegin(), 100, 0.898);
  for (const bool accepts_saturation : {false, true}) {
    EXPECT_FALSE(MeetsRequirements(recalls, /*max_recall=*/1, accepts_saturation));
    EXPECT_FALSE(MeetsRequirements(recalls, /*max_recall=*/0, accepts_saturation));
  }
  std::fill_n(recalls.rbegin(), 100, 0.9);
  EXPECT_TRUE(MeetsRequirements(recalls, /*max_recall=*/1, /*accepts_saturation=*/false));
}

TEST(RecallRequirementsTest, EasierQueriesDoNotCompensateForARareHardRegion) {
  const double variance = EstimateRecallVariance(0.9, /*k=*/10);
  for (const size_t region_size : {20, 30, 60}) {
    std::vector<double> recalls(2000, 1);
    std::fill_n(recalls.rbegin(), region_size, 0.91);
    EXPECT_FALSE(MeetsRequirements(recalls, /*max_recall=*/1, false, variance));
    // More lists would not help.
    EXPECT_TRUE(MeetsRequirements(recalls, /*max_recall=*/0, false, variance));
    std::fill_n(recalls.rbegin(), region_size, 0.95);
    EXPECT_TRUE(MeetsRequirements(recalls, /*max_recall=*/1, false, variance));
  }
}

TEST(RecallRequirementsTest, TheHardestQueriesOfALargeSampleNeedAMarginOfOneStandardError) {
  // That of the hardest 100 is 0.0035.
  const double variance = EstimateRecallVariance(0.9, /*k=*/1000);
  std::vector<double> recalls(10'000, 0.92);
  std::fill_n(recalls.rbegin(), 100, 0.903);
  EXPECT_FALSE(MeetsRequirements(recalls, /*max_recall=*/1, false, variance));
  std::fill_n(recalls.rbegin(), 100, 0.904);
  EXPECT_TRUE(MeetsRequirements(recalls, /*max_recall=*/1, false, variance));
}

TEST(RecallRequirementsTest, AllowsForNoiseOnlyIfNeitherListsNorBitsCanBeAdded) {
  EXPECT_TRUE(MeetsRequirements(CreateRecallsWithMisses(2), /*max_recall=*/0, false));
  EXPECT_FALSE(MeetsRequirements(CreateRecallsWithMisses(3), /*max_recall=*/0, false));
  EXPECT_FALSE(MeetsRequirements(CreateRecallsWithMisses(3), /*max_recall=*/1, true));
  EXPECT_TRUE(MeetsRequirements(CreateRecallsWithMisses(3), /*max_recall=*/0, true));
  EXPECT_FALSE(MeetsRequirements(CreateRecallsWithMisses(4), /*max_recall=*/0, true));
}

TEST(RecallRequirementsTest, QuantileAllowsForTheRoundingBetweenKnots) {
  pb::RecallPromise promise;
  promise.set_target(0.9);
  promise.set_quantile(0.9);
  promise.set_min_k(10);
  promise.set_max_k(100);
  EXPECT_DOUBLE_EQ(GetShareRequirements(promise, 10)[0].recall_level, 18.0 / 19);
  EXPECT_DOUBLE_EQ(GetShareRequirements(promise, 100)[0].recall_level, 36.0 / 39);
}

}  // namespace
}  // namespace flashvec
