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

TEST(RecallRequirementsTest, LeastMarginAllowsForTheNoiseOfASmallStratum) {
  EXPECT_GE(ComputeMinSlack(2), 0);
  EXPECT_LT(ComputeMinSlack(5), 0);
}

}  // namespace
}  // namespace flashvec
