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

double ComputeNorm(std::span<const float> query) {
  double squared_norm = 0;
  for (const double value : query) squared_norm += value * value;
  return std::sqrt(squared_norm);
}

}  // namespace

QueryNormLimits::QueryNormLimits(Metric metric, MatrixView queries,
                                 std::span<const float> weights) {
  if (weights.empty()) return;
  std::vector<double> norms(weights.size());
  for (size_t row = 0; row < norms.size(); ++row) norms[row] = ComputeNorm(queries.row(row));
  // One repeated query can have any weight, and a DriftCorrection raises that of affected ones.
  if (metric == kL2) {
    max_norm_ = kMaxNormRatio * std::min(GetQuantile(norms, 1 - kMaxRemovedShare),
                                         GetWeightedQuantile(norms, weights, 1 - kMaxRemovedShare));
  } else {
    min_norm_ = kMinNormRatio * std::max(GetQuantile(norms, kMaxRemovedShare),
                                         GetWeightedQuantile(norms, weights, kMaxRemovedShare));
  }
}

bool QueryNormLimits::IsExtremeQuery(std::span<const float> query) const {
  const double norm = ComputeNorm(query);
  return (max_norm_ > 0 && norm > max_norm_) || (norm > 0 && norm < min_norm_);
}

size_t RemoveExtremeQueries(Metric metric, WeightedRows& log) {
  const QueryNormLimits limits(metric, log.rows, log.weights);
  const size_t row_count = log.weights.size();
  size_t kept_count = 0;
  for (size_t row = 0; row < row_count; ++row) {
    if (limits.IsExtremeQuery(log.rows.row(row))) continue;
    if (kept_count < row) std::ranges::copy(log.rows.row(row), log.rows.row(kept_count).begin());
    log.weights[kept_count++] = log.weights[row];
  }
  log.rows.ResizeRows(kept_count);
  log.weights.resize(kept_count);
  return row_count - kept_count;
}

}  // namespace flashvec
