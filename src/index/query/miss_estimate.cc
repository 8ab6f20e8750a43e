#include "index/query/miss_estimate.h"

#include <algorithm>
#include <cmath>

#include <absl/container/flat_hash_map.h>

#include "index/kernels/distance_ties.h"
#include "util/portable_math.h"

namespace flashvec {
namespace {

// A sample is large enough if an answer at the recall target misses this many of its results.
constexpr double kMinExpectedMissCount = 4;
// With a quantile, single queries must reach the target, and not only their mean.
constexpr double kQuantileMissShare = 0.7;

// The missed rows fall as the list count to the power of minus this.
constexpr double kMissExponent = 1.5;
// They fall more slowly in precise lists, which have no copies, and are this many times as many.
constexpr double kPreciseListMissFactor = 2;

// The fewest results after the k-th that determine the density of distances there.
constexpr size_t kMinWindowRadius = 20;
// For a standard normal X, the integral of P(X > x) over x > 0. That probability is about
// (1 - x / kNormalTailEnd)^2 / 2.
constexpr double kNormalTailIntegral = 0.4;
constexpr double kNormalTailEnd = 6 * kNormalTailIntegral;
// The gaps only decide if the answer is clearly separated from the further results.
constexpr double kGapEstimateMargin = 3;
// The density in the window relative to that at k = 1, if it grows exponentially with the distance.
constexpr double kMaxDensityRatio = 4;

double ComputePower(double base, double exponent) {
  return base > 0 ? PortableExp2(exponent * PortableLog2(base)) : 0;
}

// For each id that a scan puts before `max_distance`, the rank of the first list that has it.
absl::flat_hash_map<uint64_t, uint32_t> FindFirstListRanks(std::span<const ShardTask> scans,
                                                           float max_distance) {
  absl::flat_hash_map<uint64_t, uint32_t> ranks;
  for (const ShardTask& scan : scans) {
    for (size_t i = 0; i < scan.result.ids.size(); ++i) {
      if (scan.result.distances[i] < max_distance) ranks.emplace(scan.result.ids[i], UINT32_MAX);
    }
  }
  for (const ShardTask& scan : scans) {
    // The lists of a deferred shard have no ranks.
    const bool has_statistics =
        scan.NeedsStatistics() && scan.HasStatistics() && !scan.list_ranks.empty();
    const uint32_t last_rank = scan.list_ranks.empty() ? 0 : scan.list_ranks.back();
    for (size_t i = 0; i < scan.result.ids.size(); ++i) {
      const auto entry = ranks.find(scan.result.ids[i]);
      if (entry == ranks.end()) continue;
      entry->second = std::min(
          entry->second,
          has_statistics ? scan.list_ranks[scan.statistics.first_list_indices[i]] : last_rank);
    }
  }
  return ranks;
}

// A result is *late* if only the second half of the lists has it. The rows in unread lists are
// about as many as the late ones times `tail_ratio`, the sum of the later doublings.
double EstimateUnreadMissRate(const MissEstimateInputs& inputs) {
  if (inputs.unread_list_ratio == 0) return 0;
  const MergedResult& sample = inputs.sample;
  const size_t min_sample_size = GetMinSampleSize(inputs.promise);
  const size_t result_count = std::min(sample.ids.size(), std::max(inputs.k, min_sample_size));
  if (static_cast<double>(result_count) * kMinExpectedMissCount < min_sample_size) return 1;
  const double tail_ratio = 1 / (PortableExp2(kMissExponent) - 1);
  double early_list_count = 0;
  for (const ShardTask& scan : inputs.scans) early_list_count += scan.lists.size() / 2.0;
  // Results at the last distance are interchangeable, and duplicate rows can fill many lists.
  const auto ranks = FindFirstListRanks(inputs.scans, sample.distances[result_count - 1]);

  const size_t min_count = std::min(result_count, std::max(inputs.min_k, min_sample_size));
  double late_share = 0;
  for (size_t count = 1, late_count = 0; count <= result_count; ++count) {
    const auto rank = ranks.find(sample.ids[count - 1]);
    if (rank != ranks.end() && rank->second >= early_list_count) ++late_count;
    if (count < min_count) continue;
    late_share = std::max(late_share, static_cast<double>(late_count) / count);
  }
  late_share *= std::min(1.0, inputs.unread_list_ratio);
  const double standard_error = std::sqrt(late_share * (1 - late_share) / result_count);
  late_share = std::max(0.0, late_share - inputs.standard_error_count * standard_error);
  // Half of the results are late if the lists are in random order, and the recall is near 0.
  const double missed = tail_ratio * late_share;
  const double miss_rate = missed / (missed + std::max(0.0, 1 - 2 * late_share));

  // Excluded ids are often earlier pages, and every row that those missed is among the nearest k.
  double late_excluded_count = 0;
  double last_rank = 0;
  for (const auto [id, rank] : ranks) {
    if (!inputs.exclude_ids.contains(id)) continue;
    if (rank >= early_list_count) ++late_excluded_count;
    last_rank = std::max<double>(last_rank, rank);
  }
  // For a small k, it matters that a count of 0 only shows an expected count of under about 1.
  late_excluded_count += std::min(1.0, ComputePower(last_rank / early_list_count, kMissExponent));
  return std::min(1.0, miss_rate + tail_ratio * late_excluded_count / inputs.k);
}

// The end of the results that tie with the k-th, and so are interchangeable.
size_t FindTieEnd(const MergedResult& sample, size_t k) {
  return std::ranges::upper_bound(sample.distances, GetTieLimit(sample.distances[k - 1])) -
         sample.distances.begin();
}

// Assumes evenly spaced distances, which overestimates the misses of a small k.
double EstimateMissCountFromDensity(const MergedResult& sample, size_t k) {
  // Large errors spread the first results out, since those are the most underestimated.
  const size_t first = k - 1 - k / 4;
  const size_t last =
      std::min(FindTieEnd(sample, k) + GetWindowRadius(k), sample.distances.size()) - 1;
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
  if (tie_end == sample.distances.size()) return 0;
  const double cutoff = (double{sample.distances[k - 1]} + sample.distances[tie_end]) / 2;
  double crossing_count = 0;
  for (size_t i = 0; i < sample.distances.size(); ++i) {
    if (i >= k && i < tie_end) continue;
    crossing_count += EstimateCrossingProbability(sample.distances[i] - cutoff, sample.errors[i]);
  }
  // A miss is a crossing in each direction.
  return crossing_count / 2;
}

}  // namespace

double EstimateCodeMissRate(const MergedResult& sample, size_t k) {
  if (sample.errors.size() <= k) return 0;
  const double max_miss_count = EstimateMissCountFromDensity(sample, k);
  const double miss_count = std::clamp(kGapEstimateMargin * EstimateMissCountFromGaps(sample, k),
                                       max_miss_count / kMaxDensityRatio, max_miss_count);
  return std::min(1.0, miss_count / static_cast<double>(k));
}

double GetAllowedMissRate(const pb::RecallPromise& promise) {
  return (1 - promise.target()) * (promise.quantile() > 0 ? kQuantileMissShare : 1);
}

size_t GetMinSampleSize(const pb::RecallPromise& promise) {
  return std::llround(kMinExpectedMissCount / std::clamp(1 - promise.target(), 0.01, 0.1));
}

size_t GetWindowRadius(size_t k) { return std::max(k / 4, kMinWindowRadius); }

size_t GetSampleSize(const pb::RecallPromise& promise, size_t k) {
  return std::max(k + 2 * GetWindowRadius(k), GetMinSampleSize(promise));
}

MissRates EstimateMissRates(const MissEstimateInputs& inputs) {
  MissRates rates = {.unread_lists = EstimateUnreadMissRate(inputs)};
  if (inputs.uses_precise_lists) rates.unread_lists *= kPreciseListMissFactor;
  for (size_t k = inputs.min_k; inputs.checks_codes && k <= inputs.k; k *= 2) {
    rates.misranked_codes = std::max(rates.misranked_codes, EstimateCodeMissRate(inputs.sample, k));
  }
  rates.misranked_codes /= 1 + inputs.code_error_count / std::sqrt(GetWindowRadius(inputs.k));
  if (inputs.checks_codes) rates.misranked_codes += inputs.added_miss_rate;
  return {inputs.miss_factor * rates.unread_lists, inputs.miss_factor * rates.misranked_codes};
}

double EstimateCrossingProbability(double gap, double error) {
  const double overlap = std::max(0.0, 1 - std::abs(gap) / error / kNormalTailEnd);
  return overlap * overlap / 2;
}

double EstimateListGrowth(double rate, double target_rate) {
  return ComputePower(rate / target_rate, 1 / kMissExponent);
}

}  // namespace flashvec
