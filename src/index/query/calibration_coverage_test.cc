#include "index/query/calibration_coverage.h"

#include <cmath>
#include <vector>

#include <gtest/gtest.h>

#include "index/query/miss_estimate.h"

namespace flashvec {
namespace {

TEST(CalibrationCoverageTest, AFewDeniedResultsDisplaceASmallKUnlessManyRowsAreDenied) {
  pb::RecallPromise promise;
  promise.set_target(0.9);
  promise.set_min_k(1000);
  promise.set_max_excluded_ids(10'000);
  const ProbeModel model = ProbeModel::CreateFixed(/*group_count=*/1, /*list_count=*/1);
  const RoutingData routing = {.probe_model = &model, .promise = &promise};
  const ListPlanner planner;
  // `denied_count` ids precede the last result, and `denied_share` of the later rows are denied.
  const auto estimate_ratio = [&](size_t k, size_t denied_count, double denied_share) {
    const size_t sample_size = GetSampleSize(promise, k);
    const size_t further_denied_count =
        std::llround(static_cast<double>(sample_size - k) * denied_share / (1 - denied_share));
    const QuerySpec query = {.k = k};
    const MergedResult answer = {.ids = std::vector<uint64_t>(k), .excluded_count = denied_count};
    const MergedResult sample = {.ids = std::vector<uint64_t>(sample_size),
                                 .excluded_count = denied_count + further_denied_count};
    return EstimateDepthRatio({routing, query, planner, {}, answer, sample});
  };
  EXPECT_GT(estimate_ratio(1, 4, 0.001), kToleratedDepthRatio);
  EXPECT_LE(estimate_ratio(1, 1, 0.001), kToleratedDepthRatio);
  EXPECT_LE(estimate_ratio(1, 4, 0.5), kToleratedDepthRatio);
  EXPECT_LE(estimate_ratio(1000, 10'000, 0.001), kToleratedDepthRatio);
}

}  // namespace
}  // namespace flashvec
