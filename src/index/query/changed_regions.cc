#include "index/query/changed_regions.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

#include "index/attributes/code_filter.h"
#include "index/kernels/dense_kernels.h"
#include "index/query/calibration_coverage.h"
#include "util/portable_math.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

// The expected number of written rows in an answer that counts as near them. The margin below 1
// covers the error of a small sample of rows.
constexpr double kMinWrittenResultCount = 0.05;

// The probability that a standard normal variable exceeds `value`, by Lin's approximation.
double ComputeNormalTail(double value) {
  const double tail =
      PortableExp2(-std::numbers::log2e * std::abs(value) * (0.717 + 0.416 * std::abs(value))) / 2;
  return value >= 0 ? tail : 1 - tail;
}

// Assumes a normal distribution of the distances from `query` to the rows of `region`.
double EstimateNearerRowCount(const pb::ChangedRegion& region, Metric metric,
                              std::span<const float> query, double distance) {
  thread_local std::vector<float> scores;
  scores.resize(region.sample().size() / query.size());
  if (scores.empty()) return 0;
  ComputePairsTransposed(GetPairFunction(metric), query, region.sample().data(), scores.size(),
                         scores.data());
  SampleMoments gaps;
  for (const double score : scores) gaps.AddValue(score / (metric == kCosine ? 2 : 1) - distance);
  const double deviation = std::sqrt(gaps.GetVariance());
  if (!(deviation > 0)) return gaps.GetMean() <= 0 ? region.row_count() : 0;
  return region.row_count() * ComputeNormalTail(gaps.GetMean() / deviation);
}

}  // namespace

bool IsNearRegion(const pb::ChangedRegion& region, Metric metric, const QuerySpec& query,
                  double last_distance) {
  const double count = EstimateNearerRowCount(region, metric, query.vector, last_distance) *
                       (query.filter == nullptr ? 1 : query.filter->EstimateRowShare());
  return count > (region.is_removed() ? (kToleratedDepthRatio - 1) * static_cast<double>(query.k)
                                      : kMinWrittenResultCount);
}

const pb::ChangedRegion* FindCheckedRegion(const pb::ProbeModel& model, Metric metric,
                                           const QuerySpec& query, double last_distance) {
  for (const pb::ChangedRegion& region : model.changed_regions()) {
    if (query.k <= region.max_checked_k() && IsNearRegion(region, metric, query, last_distance)) {
      return &region;
    }
  }
  return nullptr;
}

}  // namespace flashvec
