#include "index/query/query_anchors.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"
#include "index/routing/centroid_kernels.h"
#include "util/portable_math.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// For the median query, the anchor of this rank has 2^-kLogAffinityRatio times the affinity of the
// nearest one. Unlike a bandwidth proportional to the distances, this suits every dimension.
constexpr size_t kBandwidthRank = 8;
constexpr double kLogAffinityRatio = 3;

// Squared, and relative to the squared norm of the query.
constexpr double kMaxRoundingDistance = 1e-12;

// Most anchors have less, and hardly move the weighted mean.
constexpr double kMinCenterAffinity = 1e-3;

constexpr double kMaxLogPoolingFactor = 2;

// Valid until the thread's next call.
std::span<const float> CopyNormalizedQuery(Metric metric, std::span<const float> query) {
  thread_local std::vector<float> normalized_query;
  normalized_query.assign(query.begin(), query.end());
  NormalizeQuery(metric, normalized_query);
  return normalized_query;
}

}  // namespace

void NormalizeQuery(Metric metric, std::span<float> query) {
  // The only possible error is a zero query, which stays unchanged.
  if (metric == kInnerProduct) CanonicalizeVector(kCosine, query).IgnoreError();
}

pb::QueryAnchors TrainQueryAnchors(MatrixView queries, size_t anchor_count) {
  const Matrix centroids = RunKMeans(queries, anchor_count, /*seed=*/0).centroids;
  Matrix distances =
      ComputePairs(PairFunction::kSquaredDistance, queries, PackedVectors(centroids));
  std::vector<double> gaps;
  for (size_t query = 0; query < queries.row_count(); ++query) {
    const std::span<float> row = distances.row(query);
    std::ranges::sort(row);
    gaps.push_back(row[std::min(kBandwidthRank, anchor_count / 2)] - row[0]);
  }
  pb::QueryAnchors anchors;
  anchors.set_count(anchor_count);
  anchors.set_bandwidth(std::max<double>(GetQuantile(gaps, 0.5) / kLogAffinityRatio,
                                         std::numeric_limits<float>::min()));
  for (size_t i = 0; i < queries.dimension(); ++i) {
    for (size_t anchor = 0; anchor < anchor_count; ++anchor) {
      anchors.add_values(centroids.row(anchor)[i]);
    }
  }
  return anchors;
}

float ComputeAffinities(const pb::QueryAnchors& anchors, Metric metric,
                        std::span<const float> query, std::vector<float>& affinities) {
  // The minimum keeps a manifest whose anchors have another dimension from reading out of bounds.
  affinities.resize(std::min<size_t>(anchors.count(), anchors.values().size() / query.size()));
  if (affinities.empty()) return 0;
  ComputePairsTransposed(PairFunction::kSquaredDistance, CopyNormalizedQuery(metric, query),
                         anchors.values().data(), affinities.size(), affinities.data());
  const double min_distance = std::ranges::min(affinities);
  float sum = 0;
  for (float& value : affinities) {
    // The lower limit avoids subnormal numbers, which are slow.
    value = static_cast<float>(
        PortableExp2(std::max(-60.0, (min_distance - value) / anchors.bandwidth())));
    sum += value;
  }
  for (float& value : affinities) value /= sum;
  return static_cast<float>(min_distance);
}

double ComputeCenterDistanceRatio(const pb::QueryAnchors& anchors, Metric metric,
                                  std::span<const float> query, std::span<const float> affinities,
                                  float anchor_distance) {
  if (!std::isnormal(anchor_distance)) return 1;
  query = CopyNormalizedQuery(metric, query);
  thread_local std::vector<float> weights;
  weights.resize(affinities.size());
  double weight_sum = 0;
  for (size_t i = 0; i < weights.size(); ++i) {
    weights[i] = static_cast<float>(affinities[i] >= kMinCenterAffinity) * affinities[i];
    weight_sum += weights[i];
  }
  const std::span<const float> values = anchors.values();
  double center_distance = 0;
  for (size_t i = 0; i < query.size(); ++i) {
    const double offset =
        weight_sum * query[i] + ScorePair(PairFunction::kNegatedDotProduct, weights,
                                          values.subspan(i * weights.size(), weights.size()));
    center_distance += offset * offset;
  }
  return center_distance / anchor_distance;
}

PoolingFeatures ComputePoolingFeatures(const pb::QueryAnchors& anchors,
                                       std::span<const float> sample_mean, Metric metric,
                                       std::span<const float> query,
                                       std::span<const float> affinities, float anchor_distance) {
  // The bandwidth keeps a query that is its own anchor near the others.
  const auto get_log_distance = [&](double distance) {
    return static_cast<float>(PortableLog2(distance + anchors.bandwidth()));
  };
  const double center_ratio =
      ComputeCenterDistanceRatio(anchors, metric, query, affinities, anchor_distance);
  double squared_sum = std::numeric_limits<float>::min();
  for (const double affinity : affinities) squared_sum += affinity * affinity;
  // The minimum keeps a manifest with another dimension from reading out of bounds.
  const size_t dimension = std::min(query.size(), sample_mean.size());
  return {get_log_distance(ComputeSquaredDistance(
              CopyNormalizedQuery(metric, query).first(dimension), sample_mean.first(dimension))),
          get_log_distance(center_ratio * anchor_distance), get_log_distance(anchor_distance),
          static_cast<float>(PortableLog2(squared_sum))};
}

double ClampPoolingFactor(double log_factor) {
  // The argument order maps NaN to 1.
  return PortableExp2(std::min(kMaxLogPoolingFactor, std::max(0.0, log_factor)));
}

bool IsFrequentQuery(const pb::QueryAnchors& anchors, Metric metric, std::span<const float> query) {
  std::span<const float> values = anchors.frequent_queries();
  if (values.empty()) return false;
  query = CopyNormalizedQuery(metric, query);
  const double max_distance = kMaxRoundingDistance * -ComputeDistance(kInnerProduct, query, query);
  for (; values.size() >= query.size(); values = values.subspan(query.size())) {
    if (ComputeSquaredDistance(query, values.first(query.size())) <= max_distance) return true;
  }
  return false;
}

}  // namespace flashvec
