#include "build/stages/extreme_queries.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>
#include <vector>

#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// The share of the smallest kind of query that the recall promise covers.
constexpr double kMaxRemovedShare = 0.05;
// Under l2, the query's own norm takes 10 of a distance's 24 bits at this ratio of norms.
constexpr double kMaxNormRatio = 0x1p10;
// Under the inner product, only underflow matters.
constexpr double kMinNormRatio = 0x1p-64;

double GetWeightedQuantile(std::span<const double> values, std::span<const float> weights,
                           double share) {
  std::vector<size_t> indices(values.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::sort(indices, {}, [&](size_t index) { return values[index]; });
  double remaining_weight = share * std::accumulate(weights.begin(), weights.end(), 0.0);
  for (const size_t index : indices) {
    remaining_weight -= weights[index];
    if (remaining_weight < 0) return values[index];
  }
  return values[indices.back()];
}

}  // namespace

size_t RemoveExtremeQueries(Metric metric, WeightedRows& log) {
  if (log.weights.empty()) return 0;
  std::vector<double> norms(log.weights.size());
  for (size_t row = 0; row < norms.size(); ++row) {
    for (const double value : log.rows.row(row)) norms[row] += value * value;
    norms[row] = std::sqrt(norms[row]);
  }
  // One repeated query can have any weight, and a DriftCorrection raises that of affected ones.
  const double max_norm =
      kMaxNormRatio * std::min(GetQuantile(norms, 1 - kMaxRemovedShare),
                               GetWeightedQuantile(norms, log.weights, 1 - kMaxRemovedShare));
  const double min_norm =
      kMinNormRatio * std::max(GetQuantile(norms, kMaxRemovedShare),
                               GetWeightedQuantile(norms, log.weights, kMaxRemovedShare));
  const auto is_extreme = [&](double norm) {
    return metric == kL2 ? max_norm > 0 && norm > max_norm : norm > 0 && norm < min_norm;
  };
  size_t kept_count = 0;
  for (size_t row = 0; row < norms.size(); ++row) {
    if (is_extreme(norms[row])) continue;
    if (kept_count < row) std::ranges::copy(log.rows.row(row), log.rows.row(kept_count).begin());
    log.weights[kept_count++] = log.weights[row];
  }
  log.rows.ResizeRows(kept_count);
  log.weights.resize(kept_count);
  return norms.size() - kept_count;
}

}  // namespace flashvec
