#include "build/stages/extreme_queries.h"

#include <algorithm>
#include <cmath>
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

}  // namespace

size_t RemoveExtremeQueries(Metric metric, WeightedRows& log) {
  if (log.weights.empty()) return 0;
  std::vector<double> norms(log.weights.size());
  for (size_t row = 0; row < norms.size(); ++row) {
    for (const double value : log.rows.row(row)) norms[row] += value * value;
    norms[row] = std::sqrt(norms[row]);
  }
  const double max_norm = kMaxNormRatio * GetQuantile(norms, 1 - kMaxRemovedShare);
  const double min_norm = kMinNormRatio * GetQuantile(norms, kMaxRemovedShare);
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
