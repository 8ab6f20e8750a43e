// What the probe model knows about the position of a query: its affinity to each of up to a few
// hundred anchors, which are cluster centers of the sample queries. Two queries with the same
// centroid scores need different list counts if they lie in different regions of the index.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "flashvec/internal/probe_model.pb.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Converts a canonical query to the form in which queries are compared by Euclidean distance. Under
// the inner product, the norm of a query does not affect its neighbors.
void NormalizeQuery(Metric metric, std::span<float> query);

// `queries` are results of NormalizeQuery. `anchor_count` is from 1 to their number.
pb::QueryAnchors TrainQueryAnchors(MatrixView queries, size_t anchor_count);

// Replaces `affinities` with one value for each anchor. They are not negative and sum to 1. `query`
// is canonical and has the dimension of the anchors. Returns the squared distance to the nearest
// anchor, or 0 if there is none. Results are identical on every CPU.
float ComputeAffinities(const pb::QueryAnchors& anchors, Metric metric,
                        std::span<const float> query, std::vector<float>& affinities);

// The squared distance of `query` from the affinity-weighted mean of the anchors, divided by
// `anchor_distance`. It is near 0 if anchors surround the query, as at the mean of a cluster, and
// near 1 for most other queries. The last two arguments are the results of ComputeAffinities.
double ComputeCenterDistanceRatio(const pb::QueryAnchors& anchors, Metric metric,
                                  std::span<const float> query, std::span<const float> affinities,
                                  float anchor_distance);

inline constexpr int kPoolingFeatureCount = 4;
using PoolingFeatures = std::array<float, kPoolingFeatureCount>;

// Logarithms that distinguish the mean of several sample queries from a single one: of its squared
// distances from `sample_mean`, from the affinity-weighted mean of the anchors and from the nearest
// anchor, and of the sum of its squared affinities. `anchors` must not be empty.
PoolingFeatures ComputePoolingFeatures(const pb::QueryAnchors& anchors,
                                       std::span<const float> sample_mean, Metric metric,
                                       std::span<const float> query,
                                       std::span<const float> affinities, float anchor_distance);

// The factor, from 1 to 4, for the list count of a query with the base-2 `log_factor`.
double ClampPoolingFactor(double log_factor);

// Whether the canonical `query` is one of the `frequent_queries`, apart from rounding.
bool IsFrequentQuery(const pb::QueryAnchors& anchors, Metric metric, std::span<const float> query);

}  // namespace flashvec
