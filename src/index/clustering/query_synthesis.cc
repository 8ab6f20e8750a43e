#include "index/clustering/query_synthesis.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "index/clustering/score_space.h"
#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"
#include "util/random.h"

namespace flashvec {
namespace {

// The mean number of logged queries that share a mean and a covariance.
constexpr size_t kClusterSize = 256;
// Between a synthetic query and its logged query, relative to the mean of their cluster.
constexpr float kCorrelation = 0.75F;
// The noise is a sum of this many residuals of other queries, with random signs.
constexpr size_t kNoiseTermCount = 4;
// Relative to the noise that keeps the covariance of the log. Unusual queries need the most lists.
constexpr float kNoiseScale = 1.4F;
// A cluster with fewer queries takes the remaining residuals from the stand-ins.
constexpr size_t kMinResidualCount = 64;

}  // namespace

Matrix SynthesizeQueries(Metric metric, MatrixView logged_queries, MatrixView stand_ins,
                         size_t count) {
  Matrix queries(count, logged_queries.dimension());
  if (count == 0) return queries;
  const size_t cluster_count = hwy::DivCeil(logged_queries.row_count(), kClusterSize);
  const Clustering clusters = RunKMeans(logged_queries, cluster_count, /*seed=*/count);
  const auto members = ListClusterMembers(clusters.assignments, cluster_count);
  const std::vector<float> stand_in_mean = ComputeCenter(stand_ins);
  const float noise_factor =
      kNoiseScale * std::sqrt((1 - kCorrelation * kCorrelation) / kNoiseTermCount);
  Random random(count);
  for (size_t index = 0; index < count; ++index) {
    const std::span<float> query = queries.row(index);
    const auto add_residual = [&](std::span<const float> vector, std::span<const float> center,
                                  float factor) {
      for (size_t i = 0; i < query.size(); ++i) query[i] += factor * (vector[i] - center[i]);
    };
    const size_t source = index % logged_queries.row_count();
    const std::span<const uint32_t> cluster = members[clusters.assignments[source]];
    const std::span<const float> mean = clusters.centroids.row(clusters.assignments[source]);
    std::ranges::copy(mean, query.begin());
    add_residual(logged_queries.row(source), mean, kCorrelation);
    for (size_t term = 0; term < kNoiseTermCount; ++term) {
      const float factor = random.NextBelow(2) == 0 ? noise_factor : -noise_factor;
      const size_t position = random.NextBelow(std::max(cluster.size(), kMinResidualCount));
      if (position < cluster.size() || stand_ins.row_count() == 0) {
        add_residual(logged_queries.row(cluster[position % cluster.size()]), mean, factor);
      } else {
        add_residual(stand_ins.row(random.NextBelow(stand_ins.row_count())), stand_in_mean, factor);
      }
    }
    for (float& value : query) {
      value = std::clamp(value, -kMaxComponentMagnitude, kMaxComponentMagnitude);
    }
  }
  // Under cosine, too, routing queries have unit length.
  return metric == kL2 ? queries : MakeRoutingQueries(kInnerProduct, queries);
}

}  // namespace flashvec
