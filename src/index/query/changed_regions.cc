#include "index/query/changed_regions.h"

#include <algorithm>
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
// The same for the rows that are counted, which lack the error of a fitted distribution.
constexpr double kExtraCountedRemovedCount = 4;
// The rows of a removed region are counted if each sampled row stands for at most this many.
constexpr double kMaxCountedRowWeight = 4;

// The probability that a standard normal variable exceeds `value`, by Lin's approximation.
double ComputeNormalTail(double value) {
  const double tail =
      PortableExp2(-std::numbers::log2e * std::abs(value) * (0.717 + 0.416 * std::abs(value))) / 2;
  return value >= 0 ? tail : 1 - tail;
}

bool AreRowsCounted(const pb::ChangedRegion& region, size_t dimension) {
  return region.is_removed() && region.row_count() * static_cast<double>(dimension) <=
                                    kMaxCountedRowWeight * region.sample_size();
}

// Unless AreRowsCounted, assumes a normal distribution of the distances from `query` to the rows of
// `region`. That misses a few near rows in a region of mostly distant ones.
double EstimateNearerRowCount(const pb::ChangedRegion& region, Metric metric,
                              std::span<const float> query, double distance) {
  thread_local std::vector<float> scores;
  scores.resize(region.sample().size() / query.size());
  if (scores.empty()) return 0;
  ComputePairsTransposed(GetPairFunction(metric), query, region.sample().data(), scores.size(),
                         scores.data());
  const auto get_gap = [&](double score) { return score / (metric == kCosine ? 2 : 1) - distance; };
  if (AreRowsCounted(region, query.size())) {
    const auto count =
        std::ranges::count_if(scores, [&](float score) { return get_gap(score) <= 0; });
    return region.row_count() * static_cast<double>(count) / static_cast<double>(scores.size());
  }
  SampleMoments gaps;
  for (const double score : scores) gaps.AddValue(get_gap(score));
  const double deviation = std::sqrt(gaps.GetVariance());
  if (!(deviation > 0)) return gaps.GetMean() <= 0 ? region.row_count() : 0;
  return region.row_count() * ComputeNormalTail(gaps.GetMean() / deviation);
}

}  // namespace

uint64_t FindNearRegions(const pb::ProbeModel& model, Metric metric, const QuerySpec& query,
                         double last_distance) {
  const auto& regions = model.changed_regions();
  const double row_share = query.filter == nullptr ? 1 : query.filter->EstimateRowShare();
  const double tolerated_count = (kToleratedDepthRatio - 1) * static_cast<double>(query.k);
  double max_removed_count = 0;
  for (const pb::ChangedRegion& region : regions) {
    if (region.is_removed()) max_removed_count += row_share * region.row_count();
  }
  const bool may_be_displaced = max_removed_count > tolerated_count + kExtraCountedRemovedCount;
  std::array<double, kMaxChangedRegionCount> counts = {};
  double removed_count = 0;
  double counted_removed_count = 0;
  for (int i = 0; i < regions.size(); ++i) {
    if (regions[i].is_removed() && !may_be_displaced) continue;
    counts[i] = row_share * EstimateNearerRowCount(regions[i], metric, query.vector, last_distance);
    if (regions[i].is_removed()) removed_count += counts[i];
    if (AreRowsCounted(regions[i], query.vector.size())) counted_removed_count += counts[i];
  }
  const bool is_displaced = removed_count > tolerated_count + kExtraRemovedCount ||
                            counted_removed_count > tolerated_count + kExtraCountedRemovedCount;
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
