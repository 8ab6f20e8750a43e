#include "index/query/precision_check.h"

#include <algorithm>
#include <cmath>

namespace flashvec {
namespace {

// The fewest results after the k-th that determine the density of distances there.
constexpr size_t kMinWindowRadius = 20;
// At least one in this many results determines a filter's match rate. With a fixed number, its
// standard error would hide a displacement of 0.7 k at any k.
constexpr size_t kResultsPerMatchRateResult = 16;
// The margin of calibration covers this many times the calibrated k plus excluded ids.
constexpr double kToleratedDepthRatio = 1.25;
// Scattered denials of half of the rows put this many ids before a few results by chance, and keep
// the mean recall.
constexpr double kToleratedExcessCount = 8;
// For a standard normal X, the integral of P(X > x) over x > 0. That probability is about
// (1 - x / kNormalTailEnd)^2 / 2.
constexpr double kNormalTailIntegral = 0.4;
constexpr double kNormalTailEnd = 6 * kNormalTailIntegral;
// The gaps only decide if the answer is clearly separated from the further results.
constexpr double kGapEstimateMargin = 3;
// The density in the window relative to that at k = 1, if it grows exponentially with the distance.
constexpr double kMaxDensityRatio = 4;
// The distance per log rank of the first results, relative to that of later ones. Its median on
// real data is about 0.7, and under 0.4 behind removed rows that lower the recall.
constexpr double kMinFirstSlopeRatio = 0.55;

size_t GetWindowRadius(size_t k) { return std::max(k / 4, kMinWindowRadius); }

// The end of the results at the k-th distance, which are duplicate rows and so interchangeable.
size_t FindTieEnd(const MergedResult& sample, size_t k) {
  return std::ranges::upper_bound(sample.distances, sample.distances[k - 1]) -
         sample.distances.begin();
}

// Assumes evenly spaced distances, which overestimates the misses of a small k.
double EstimateMissCountFromDensity(const MergedResult& sample, size_t k) {
  // Large errors spread the first results out, since those are the most underestimated.
  const size_t first = k - 1 - k / 4;
  const size_t last = std::min(FindTieEnd(sample, k) + GetWindowRadius(k), sample.ids.size()) - 1;
  double error_sum = 0;
  for (size_t i = first + 1; i <= last; ++i) {
    if (sample.distances[i] != sample.distances[k - 1]) error_sum += sample.errors[i];
  }
  const double range = double{sample.distances[last]} - sample.distances[first];
  return range > 0 ? kNormalTailIntegral * error_sum / range : 0;
}

// Uses the distance of each result from the cutoff, which is noisy for a small k, and too low if
// the errors exceed the range of `sample`.
double EstimateMissCountFromGaps(const MergedResult& sample, size_t k) {
  const size_t tie_end = FindTieEnd(sample, k);
  if (tie_end == sample.ids.size()) return 0;
  const double cutoff = (double{sample.distances[k - 1]} + sample.distances[tie_end]) / 2;
  double crossing_count = 0;
  for (size_t i = 0; i < sample.ids.size(); ++i) {
    if (i >= k && i < tie_end) continue;
    const double gap = std::abs(sample.distances[i] - cutoff) / sample.errors[i];
    const double overlap = std::max(0.0, 1 - gap / kNormalTailEnd);
    crossing_count += overlap * overlap / 2;
  }
  // A miss is a crossing in each direction.
  return crossing_count / 2;
}

// The growth of the distance per log rank, between two ranks that start at 1.
double ComputeDistanceSlope(std::span<const float> distances, size_t first_rank, size_t last_rank) {
  double log_ratio = 0;
  for (size_t rank = first_rank; rank < last_rank; ++rank) {
    log_ratio += 1 / static_cast<double>(rank);
  }
  return (double{distances[last_rank - 1]} - distances[first_rank - 1]) / log_ratio;
}

}  // namespace

size_t GetPrecisionSampleSize(size_t k) { return k + 2 * GetWindowRadius(k); }

bool IsDisplacedBeyondCalibration(const pb::RecallPromise& promise, size_t k,
                                  size_t exclude_id_count, const MergedResult& answer,
                                  const MergedResult& sample, std::optional<double> denied_share) {
  const auto further_count = static_cast<double>(sample.ids.size() - answer.ids.size() + 1);
  const double further_excluded_count =
      static_cast<double>(sample.excluded_count) - static_cast<double>(answer.excluded_count);
  const double eligible_share = further_count / (further_count + further_excluded_count);
  const auto result_count = static_cast<double>(k);
  const double standard_error =
      std::sqrt(result_count * (1 - eligible_share) * (1 + result_count / further_count));
  const double depth = eligible_share * static_cast<double>(k + answer.excluded_count);
  // Below the range of k, a request is valid only if the gate has measured its exclusions.
  const size_t calibrated_count =
      std::max(promise.has_max_excluded_ids() ? exclude_id_count : 0,
               denied_share && k < promise.min_k()
                   ? 0
                   : promise.max_excluded_ids() * k / std::max<size_t>(k, promise.min_k()));
  const double excess_count =
      std::lerp(1.0, kToleratedExcessCount, std::min(1.0, 2 * denied_share.value_or(1)));
  return depth - 3 * standard_error - excess_count >
         kToleratedDepthRatio * static_cast<double>(k + calibrated_count);
}

bool IsDisplacedByRejectedRows(std::span<const uint32_t> rejected_counts, size_t result_count) {
  if (result_count == 0 || rejected_counts.size() <= kMinWindowRadius) return false;
  const size_t min_further_count =
      std::max(kMinWindowRadius, rejected_counts.size() / kResultsPerMatchRateResult);
  const size_t rank = std::min(result_count, rejected_counts.size() - min_further_count);
  const size_t last_rank = std::min(GetPrecisionSampleSize(rank), rejected_counts.size());
  const double rejected_count = rejected_counts[rank - 1];
  const auto further_count = static_cast<double>(last_rank - rank);
  // One added rejection keeps the standard error positive.
  const double match_rate =
      further_count / (further_count + rejected_counts[last_rank - 1] - rejected_count + 1);
  const auto count = static_cast<double>(rank);
  const double standard_error = std::sqrt(count * (1 - match_rate) * (1 + count / further_count));
  // Three standard errors would tolerate a first result at over three times its depth.
  const double margin = (rank == 1 ? 2 : 3) * standard_error;
  return match_rate * (count + rejected_count) - margin > kToleratedDepthRatio * count;
}

bool HasDenseFirstResults(std::span<const float> distances, size_t k) {
  const size_t count = distances.size();
  if (count < 2 * kMinWindowRadius) return false;
  // The minimum ignores one gap between clusters.
  const double later_slope = std::min(ComputeDistanceSlope(distances, count / 4, count / 2),
                                      ComputeDistanceSlope(distances, count / 2, count));
  return ComputeDistanceSlope(distances, std::min(k, count / 8), count / 4) <
         kMinFirstSlopeRatio * later_slope;
}

double EstimateCodeMissRate(const MergedResult& sample, size_t k) {
  if (sample.errors.size() <= k) return 0;
  const double max_miss_count = EstimateMissCountFromDensity(sample, k);
  const double miss_count = std::clamp(kGapEstimateMargin * EstimateMissCountFromGaps(sample, k),
                                       max_miss_count / kMaxDensityRatio, max_miss_count);
  return std::min(1.0, miss_count / static_cast<double>(k));
}

double EstimateMaxCodeMissRate(const MergedResult& sample, size_t min_k, size_t k) {
  double miss_rate = 0;
  for (size_t count = std::clamp<size_t>(min_k, 1, k); count <= k; count *= 2) {
    miss_rate = std::max(miss_rate, EstimateCodeMissRate(sample, count));
  }
  return miss_rate;
}

}  // namespace flashvec
