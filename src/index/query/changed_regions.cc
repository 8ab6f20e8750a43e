#include "index/query/changed_regions.h"

#include <array>
#include <bit>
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

// At a small k, many ordinary queries expect a few removed rows. They would exhaust the share that
// may check itself, and hide the displaced queries in the gate's mean.
constexpr double kExtraRemovedCount = 10;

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

uint64_t FindNearRegions(const pb::ProbeModel& model, Metric metric, const QuerySpec& query,
                         double last_distance) {
  const auto& regions = model.changed_regions();
  const double row_share = query.filter == nullptr ? 1 : query.filter->EstimateRowShare();
  std::array<double, kMaxChangedRegionCount> counts = {};
  double removed_count = 0;
  for (int i = 0; i < regions.size(); ++i) {
    counts[i] = row_share * EstimateNearerRowCount(regions[i], metric, query.vector, last_distance);
    if (regions[i].is_removed()) removed_count += counts[i];
  }
  const bool is_displaced =
      removed_count >
      (kToleratedDepthRatio - 1) * static_cast<double>(query.k) + kExtraRemovedCount;
  uint64_t mask = 0;
  for (int i = 0; i < regions.size(); ++i) {
    const bool is_near = regions[i].is_removed()
                             ? is_displaced && 2 * regions.size() * counts[i] > removed_count
                             : counts[i] > kMinWrittenResultCount;
    mask |= uint64_t{is_near} << i;
  }
  return mask;
}

const pb::ChangedRegion* FindCheckedRegion(const pb::ProbeModel& model, Metric metric,
                                           const QuerySpec& query, double last_distance) {
  uint64_t mask = 0;
  for (int i = 0; i < model.changed_regions_size(); ++i) {
    mask |= uint64_t{query.k <= model.changed_regions(i).max_checked_k()} << i;
  }
  if (mask != 0) mask &= FindNearRegions(model, metric, query, last_distance);
  return mask == 0 ? nullptr : &model.changed_regions(std::countr_zero(mask));
}

}  // namespace flashvec
