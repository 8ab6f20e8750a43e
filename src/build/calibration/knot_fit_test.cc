#include "build/calibration/knot_fit.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "index/query/probe_features.h"
#include "index/query/probe_model.h"
#include "index/recall_promise.h"
#include "util/random.h"
#include "util/sample_statistics.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

// A query whose miss rate is inversely proportional to its list count. Its first feature is a noisy
// view of the count that it needs, and the others are noise.
class SimulatedQuery {
 public:
  SimulatedQuery(Random& random, double max_recall) : max_recall_(max_recall) {
    const double log_need = 7 + random.NextGaussian();
    need_ = std::exp2(log_need);
    curve_.add_features(static_cast<float>(log_need + 0.25 * random.NextGaussian()));
    while (curve_.features_size() < static_cast<int>(kProbeFeatureCount)) {
      curve_.add_features(random.NextGaussian());
    }
    for (uint32_t count = 4; count < 20'000; count += count / 4) {
      curve_.add_list_counts(count);
      curve_.add_recalls(static_cast<float>(GetRecall(count)));
    }
  }

  double GetRecall(double list_count) const {
    return max_recall_ * list_count / (list_count + need_ / 9);
  }
  const pb::RecallCurve& curve() const { return curve_; }

 private:
  double max_recall_;
  double need_;
  pb::RecallCurve curve_;
};

struct FreshResult {
  double list_count = 0;
  double recall = 0;
  double tail_share = 0;
  double on_target_share = 0;
  SampleMoments hard_query_recalls;
};

// Fits a knot with target 0.9 to `query_count` queries, and applies it to 10,000 others.
absl::StatusOr<FreshResult> FitAndApply(uint32_t k, size_t query_count, double quantile = 0,
                                        double max_recall = 1, uint64_t seed = 1) {
  Random random(seed);
  std::vector<SimulatedQuery> queries;
  queries.reserve(query_count);
  std::vector<FitQuery> fit_queries(query_count);
  for (FitQuery& query : fit_queries) {
    query.curve = &queries.emplace_back(random, max_recall).curve();
  }
  pb::RecallPromise promise;
  promise.set_target(0.9);
  promise.set_quantile(quantile);
  pb::ProbeKnot knot;
  knot.set_k(k);
  RETURN_IF_ERROR(FitFinalKnot(promise, fit_queries, knot));

  constexpr int kFreshCount = 10'000;
  FreshResult result;
  for (int i = 0; i < kFreshCount; ++i) {
    const SimulatedQuery query(random, max_recall);
    const double prediction = EvaluateRegression(knot.regressions(0), query.curve().features());
    const double list_count =
        std::min<double>(RoundListCount(ApplyLink(knot.link(), prediction)), knot.max_list_count());
    const double recall = query.GetRecall(list_count);
    result.list_count += list_count / kFreshCount;
    result.recall += recall / kFreshCount;
    if (query.curve().features(0) > 8) result.hard_query_recalls.AddValue(recall);
    result.tail_share += recall < 0.8 ? 1.0 / kFreshCount : 0;
    result.on_target_share += recall >= 0.9 ? 1.0 / kFreshCount : 0;
  }
  return result;
}

TEST(KnotFitTest, KeepsThePromiseWithASmallMargin) {
  ASSERT_OK_AND_ASSIGN(const FreshResult result, FitAndApply(kTailRuleMinK, 4400));
  EXPECT_GE(result.recall, 0.9);
  EXPECT_LE(result.recall, 0.905);
  EXPECT_LE(result.tail_share, kMaxTailShare);
  // The mean need is 128 * exp(ln(2)^2 / 2) = 163, and a fixed count needs 285 for the tail rule.
  EXPECT_LE(result.list_count, 1.03 * 163);
  EXPECT_GE(result.hard_query_recalls.GetMean(), 0.9);
}

TEST(KnotFitTest, KeepsThePromiseWithFewQueries) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    ASSERT_OK_AND_ASSIGN(const FreshResult result, FitAndApply(kTailRuleMinK, 100, 0, 1, seed));
    EXPECT_GE(result.recall, 0.9);
    EXPECT_LE(result.tail_share, kMaxTailShare);
  }
}

TEST(KnotFitTest, BringsTheQuantileOfQueriesToTheTarget) {
  ASSERT_OK_AND_ASSIGN(const FreshResult result, FitAndApply(100, 4400, /*quantile=*/0.9));
  EXPECT_GE(result.on_target_share, 0.9);
  EXPECT_LE(result.on_target_share, 0.94);
}

// At k = 1 a recall is 0 or 1, so 25 queries say little about their cluster.
TEST(KnotFitTest, KeepsTheTargetWithExclusionsForAClusterThatMissesMoreOften) {
  const auto get_miss_rate = [](uint32_t cluster, double probe_k) {
    return (cluster == 0 ? 300 : 100) / probe_k;
  };
  pb::RecallPromise promise;
  promise.set_target(0.9);
  SampleMoments cluster_recalls;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    std::vector<pb::RecallCurve> curves(500);
    std::vector<FitQuery> queries;
    for (pb::RecallCurve& curve : curves) {
      const uint32_t cluster = queries.size() % kQueryClusterCount;
      const double quantile = static_cast<double>(random.NextBelow(10'000)) / 10'000;
      curve.set_first_list_count(10);
      for (uint32_t probe_k = 400; probe_k < 100'000; probe_k += probe_k / 2) {
        curve.add_list_counts(probe_k);
        curve.add_recalls(quantile >= get_miss_rate(cluster, probe_k) ? 1 : 0);
      }
      queries.push_back({.curve = &curve, .cluster = cluster});
    }
    pb::ProbeKnot knot;
    knot.set_k(1);
    ASSERT_OK(FitExclusionPoint(promise, /*excluded_count=*/399, queries, knot));
    cluster_recalls.AddValue(1 - get_miss_rate(0, knot.exclusions(0).probe_k()));
  }
  EXPECT_GE(cluster_recalls.GetMean(), 0.89);
}

TEST(KnotFitTest, FitsAQuantileToCurvesThatEndBelowTheRoundedTarget) {
  pb::RecallPromise promise;
  promise.set_target(0.9);
  promise.set_quantile(0.99);
  promise.set_min_k(10);
  promise.set_max_k(100);
  Random random(1);
  const SimulatedQuery query(random, /*max_recall=*/0.945);
  pb::ProbeKnot knot;
  knot.set_k(100);
  EXPECT_OK(FitFinalKnot(promise, std::vector(100, FitQuery{.curve = &query.curve()}), knot));
}

// The rounding of float32 can swap two results of an exhaustive search of raw lists.
TEST(KnotFitTest, OneUnreachableResultDoesNotFailAHighTargetWithASmallSample) {
  pb::RecallPromise promise;
  promise.set_target(0.99);
  std::vector<pb::RecallCurve> curves(200);
  std::vector<FitQuery> queries;
  for (pb::RecallCurve& curve : curves) {
    curve.set_first_list_count(10);
    curve.add_list_counts(1000);
    curve.add_recalls(queries.empty() ? 29.0F / 30 : 1);
    queries.push_back({.curve = &curve});
  }
  pb::ProbeKnot knot;
  knot.set_k(30);
  ASSERT_OK(FitExclusionPoint(promise, 100, queries, knot, /*accepts_saturation=*/true));
  EXPECT_GE(knot.exclusions(0).probe_k(), 990);
}

TEST(KnotFitTest, ReportsATargetBeyondTheCodesPrecision) {
  EXPECT_THAT(FitAndApply(10, 400, 0, /*max_recall=*/0.89),
              IsError(absl::StatusCode::kOutOfRange, "at k=10"));
}

}  // namespace
}  // namespace flashvec
