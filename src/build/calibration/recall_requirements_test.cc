#include "build/calibration/recall_requirements.h"

#include <algorithm>
#include <numeric>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

// Of 100 queries at k = 1, all of whose misses are in one fifth, under the least margin.
double ComputeMinSlack(size_t miss_count) {
  const std::vector<FitQuery> queries(100);
  std::vector<double> difficulties(queries.size());
  std::iota(difficulties.begin(), difficulties.end(), 0);
  std::vector<double> recalls(queries.size(), 1);
  std::fill_n(recalls.begin(), miss_count, 0);
  const RecallRequirements requirements{
      .mean_recall = 0.9, .mean_margin = {1.645}, .stratum_error_count = -1};
  return std::ranges::min(
      RequirementChecker(queries, difficulties, requirements).ComputeSlacks(recalls));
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

TEST(RecallRequirementsTest, LeastMarginAllowsForTheNoiseOfASmallStratum) {
  EXPECT_GE(ComputeMinSlack(2), 0);
  EXPECT_LT(ComputeMinSlack(5), 0);
}

}  // namespace
}  // namespace flashvec
