#include "build/calibration/sample_bounds.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include <Eigen/Cholesky>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/exact_search.h"
#include "index/query/probe_features.h"
#include "index/query/probe_model.h"
#include "index/query/query_anchors.h"

namespace flashvec {
namespace {

using Eigen::MatrixXd;
using Eigen::VectorXd;
using Samples = std::span<const pb::QuerySample* const>;

// The quantiles of held-out queries at the inner limits. The features detect most regions that the
// sample lacks.
constexpr double kFeatureQuantile = 0.995;
constexpr double kDistanceQuantile = 0.998;
// The distance of an outer limit from the median, relative to that of the sample's maximum. A few
// erroneous queries must not disable it, so it is also limited relative to the inner limit.
constexpr double kOuterRatioToMaximum = 1.05;
constexpr double kMaxOuterRatioToInner = 5;
// A query at the center of a cluster of a low intrinsic dimension is at most half as far from it as
// from the nearest anchor.
constexpr double kMaxCenterDistanceRatio = 0.25;

// A query is in a missed region if this many nearest ones, including itself, exceed the allowed
// miss rate by this factor on average.
constexpr size_t kRegionQueryCount = 4;
constexpr double kMissedRegionMissRatio = 1.25;

constexpr size_t kFoldCount = 10;
// Is added to the variance of each feature, so that a change of 1% never exceeds the bound.
constexpr double kFeatureVarianceFloor = 2e-4;
constexpr double kMinFeatureDistanceBound = kProbeFeatureCount;

// Estimates the distance that each query would have if the anchors had been trained without it.
std::vector<double> ComputeHeldOutAnchorDistances(Samples samples,
                                                  const pb::QueryAnchors& anchors) {
  std::vector<double> min_distances;
  std::vector<size_t> anchor_indices;
  std::vector<double> member_counts(anchors.count());
  std::vector<float> distances(anchors.count());
  for (const pb::QuerySample* sample : samples) {
    ComputePairsTransposed(PairFunction::kSquaredDistance, sample->vector(),
                           anchors.values().data(), distances.size(), distances.data());
    const auto nearest = std::ranges::min_element(distances);
    min_distances.push_back(*nearest);
    ++member_counts[anchor_indices.emplace_back(nearest - distances.begin())];
  }
  for (size_t i = 0; i < samples.size(); ++i) {
    const double member_count = std::max(2.0, member_counts[anchor_indices[i]]);
    const double ratio = member_count / (member_count - 1);
    min_distances[i] *= ratio * ratio;
  }
  return min_distances;
}

// Returns the inner and the outer limit.
std::pair<double, double> ComputeLimits(const std::vector<double>& values, double inner_quantile) {
  const double median = GetQuantile(values, 0.5);
  const double inner_limit = GetQuantile(values, inner_quantile);
  return {inner_limit, median + std::min(kOuterRatioToMaximum * (std::ranges::max(values) - median),
                                         kMaxOuterRatioToInner * (inner_limit - median))};
}

// A repeated query counts once, since a log may have the mean vector for every new user.
double FitMinCenterDistanceRatio(Samples samples, const pb::QueryAnchors& anchors) {
  std::set<double> negated_ratios;
  std::vector<float> affinities;
  for (const pb::QuerySample* sample : samples) {
    // The vector is already normalized.
    const float distance = ComputeAffinities(anchors, kL2, sample->vector(), affinities);
    negated_ratios.insert(
        -ComputeCenterDistanceRatio(anchors, kL2, sample->vector(), affinities, distance));
  }
  return std::min(kMaxCenterDistanceRatio,
                  -GetQuantile({negated_ratios.begin(), negated_ratios.end()}, kDistanceQuantile));
}

// Omits the samples whose index modulo kFoldCount is `held_out_fold`.
pb::SampleBounds FitFeatureDistribution(Samples samples, size_t held_out_fold) {
  std::vector<float> values;
  for (size_t i = 0; i < samples.size(); ++i) {
    if (i % kFoldCount == held_out_fold) continue;
    for (const pb::RecallCurve& curve : samples[i]->curves()) {
      values.insert(values.end(), curve.best_list_features().begin(),
                    curve.best_list_features().end());
    }
  }
  const auto column_count = static_cast<Eigen::Index>(values.size() / kProbeFeatureCount);
  MatrixXd features =
      Eigen::Map<Eigen::MatrixXf>(values.data(), kProbeFeatureCount, column_count).cast<double>();
  const VectorXd means = features.rowwise().mean();
  features.colwise() -= means;
  const MatrixXd identity = MatrixXd::Identity(kProbeFeatureCount, kProbeFeatureCount);
  MatrixXd covariance = kFeatureVarianceFloor * identity;
  covariance.selfadjointView<Eigen::Lower>().rankUpdate(features,
                                                        1 / static_cast<double>(column_count));
  const MatrixXd whitening = covariance.llt().matrixL().solve(identity);

  pb::SampleBounds bounds;
  for (Eigen::Index row = 0; row < means.size(); ++row) {
    pb::ProbeRegression& component = *bounds.add_whitened_features();
    component.set_intercept(static_cast<float>(-whitening.row(row).dot(means)));
    for (const double weight : whitening.row(row)) {
      component.add_weights(static_cast<float>(weight));
    }
  }
  return bounds;
}

// The largest distance of each query over its values of k, by cross-validation.
std::vector<double> ComputeHeldOutFeatureDistances(Samples samples) {
  std::vector<double> distances(samples.size(), kMinFeatureDistanceBound);
  for (size_t fold = 0; fold < kFoldCount; ++fold) {
    const pb::SampleBounds bounds = FitFeatureDistribution(samples, fold);
    for (size_t i = fold; i < samples.size(); i += kFoldCount) {
      for (const pb::RecallCurve& curve : samples[i]->curves()) {
        if (curve.recalls().empty()) continue;
        distances[i] =
            std::max(distances[i], ComputeFeatureDistance(bounds, curve.best_list_features()));
      }
    }
  }
  return distances;
}

// The measured samples outside missed regions; at least half of the measured ones.
std::vector<const pb::QuerySample*> SelectCoveredSamples(Samples samples,
                                                         std::span<const SampleMoments> recalls,
                                                         double target) {
  std::vector<size_t> indices;
  Matrix vectors(0, samples[0]->vector_size());
  for (size_t i = 0; i < samples.size(); ++i) {
    if (samples[i]->curves(0).recalls().empty()) continue;
    indices.push_back(i);
    vectors.AppendRow(samples[i]->vector());
  }
  std::vector<double> region_recalls;
  for (const auto& neighbors : SearchExactly(kL2, vectors, vectors, kRegionQueryCount)) {
    SampleMoments region;
    for (const ExactNeighbor& neighbor : neighbors) {
      region.AddValue(recalls[indices[neighbor.id]].GetMean());
    }
    region_recalls.push_back(region.GetMean());
  }
  const double min_recall =
      std::min(1 - kMissedRegionMissRatio * (1 - target), GetQuantile(region_recalls, 0.5));
  std::vector<const pb::QuerySample*> covered;
  for (size_t i = 0; i < indices.size(); ++i) {
    if (region_recalls[i] >= min_recall) covered.push_back(samples[indices[i]]);
  }
  return covered;
}

}  // namespace

double ComputeOuterLimit(const std::vector<double>& values) {
  return ComputeLimits(values, kFeatureQuantile).second;
}

pb::SampleBounds FitSampleBounds(Samples samples, const pb::QueryAnchors& anchors,
                                 std::span<const SampleMoments> recalls, double target) {
  const auto covered_samples = SelectCoveredSamples(samples, recalls, target);
  std::vector<double> scores;
  for (const pb::QuerySample* sample : samples) {
    if (!sample->curves(0).recalls().empty()) scores.push_back(sample->curves(0).best_list_score());
  }
  pb::SampleBounds bounds = FitFeatureDistribution(covered_samples, /*held_out_fold=*/kFoldCount);
  const auto [inner_feature, outer_feature] =
      ComputeLimits(ComputeHeldOutFeatureDistances(covered_samples), kFeatureQuantile);
  const auto [inner_anchor, outer_anchor] =
      ComputeLimits(ComputeHeldOutAnchorDistances(samples, anchors), kDistanceQuantile);
  const auto [inner_score, outer_score] = ComputeLimits(scores, kDistanceQuantile);
  pb::SampleLimits& inner = *bounds.mutable_inner_limits();
  inner.set_max_feature_distance(inner_feature);
  inner.set_max_anchor_distance(inner_anchor);
  inner.set_max_best_list_score(inner_score);
  inner.set_min_best_list_score(GetQuantile(scores, 1 - kDistanceQuantile));
  pb::SampleLimits& outer = *bounds.mutable_outer_limits();
  outer.set_max_feature_distance(outer_feature);
  outer.set_max_anchor_distance(outer_anchor);
  outer.set_max_best_list_score(outer_score);
  bounds.set_min_center_distance_ratio(FitMinCenterDistanceRatio(samples, anchors));
  return bounds;
}

}  // namespace flashvec
