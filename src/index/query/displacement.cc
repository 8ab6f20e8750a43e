#include "index/query/displacement.h"

#include <algorithm>
#include <cmath>

namespace flashvec {
namespace {

// At least one in this many results determines a filter's match rate. With a fixed number, its
// standard error would hide a displacement of 0.7 k at any k.
constexpr size_t kResultsPerFurtherResult = 16;
// The distance per log rank of the first results, relative to that of later ones. Its median on
// real data is about 0.7, and under 0.4 behind removed rows that lower the recall.
constexpr double kMinFirstSlopeRatio = 0.55;

// The growth of the distance per log rank, between two ranks that start at 1.
double ComputeDistanceSlope(std::span<const float> distances, size_t first_rank, size_t last_rank) {
  double log_ratio = 0;
  for (size_t rank = first_rank; rank < last_rank; ++rank) {
    log_ratio += 1 / static_cast<double>(rank);
  }
  return (double{distances[last_rank - 1]} - distances[first_rank - 1]) / log_ratio;
}

}  // namespace

double EstimateDepth(RowCounts answer, RowCounts further) {
  const auto count = static_cast<double>(answer.eligible_count);
  const auto further_count = static_cast<double>(further.eligible_count + 1);
  // One added row of each kind keeps the standard error positive and finite.
  const double eligible_share = further_count / (further_count + further.removed_count + 1);
  const double standard_error =
      std::sqrt(count * (1 - eligible_share) * (1 + count / further_count));
  // Three standard errors would tolerate a first result at over three times its depth.
  return eligible_share * (count + answer.removed_count) - (count == 1 ? 2 : 3) * standard_error;
}

double EstimateRelativeDepth(std::span<const uint32_t> rejected_counts, size_t result_count) {
  const size_t min_further_count =
      std::max(kFurtherResultCount / 2, rejected_counts.size() / kResultsPerFurtherResult);
  if (result_count == 0 || rejected_counts.size() <= min_further_count) return 0;
  const size_t rank = std::min(result_count, rejected_counts.size() - min_further_count);
  const size_t last_rank =
      std::min(rank + std::max(rank / 2, kFurtherResultCount), rejected_counts.size());
  const uint32_t rejected_count = rejected_counts[rank - 1];
  return EstimateDepth({rank, rejected_count},
                       {last_rank - rank, rejected_counts[last_rank - 1] - rejected_count}) /
         static_cast<double>(rank);
}

double EstimateRelativeDepth(std::span<const ShardTask> scans, const MergedResult& answer) {
  if (scans.empty() || answer.ids.empty()) return 0;
  const auto count_results = [&](const ShardTask& scan) -> size_t {
    return std::ranges::count_if(
        scan.result.distances, [&](float distance) { return distance <= answer.distances.back(); });
  };
  const ShardTask& scan = *std::ranges::max_element(scans, {}, count_results);
  // Results at the last distance are interchangeable.
  return EstimateRelativeDepth(
      scan.statistics.rejected_counts,
      std::min(count_results(scan), answer.ids.size() + answer.excluded_count));
}

double EstimateDepthBeforeUpdates(std::span<const ShardTask> scans, const MergedResult& answer) {
  double lost_count = 0;
  double result_count = 0;
  for (const ShardTask& scan : scans) {
    lost_count += scan.statistics.lost_result_count;
    result_count += static_cast<double>(scan.result.ids.size());
  }
  if (!(lost_count > 0) || result_count == 0 || answer.ids.empty()) return 1;
  const double written_share =
      static_cast<double>(answer.written_count) / static_cast<double>(answer.ids.size());
  return (1 - written_share) * (1 + lost_count / result_count);
}

bool HasDenseFirstResults(std::span<const float> distances, size_t k) {
  const size_t count = distances.size();
  if (count < kFurtherResultCount) return false;
  // The minimum ignores one gap between clusters.
  const double later_slope = std::min(ComputeDistanceSlope(distances, count / 4, count / 2),
                                      ComputeDistanceSlope(distances, count / 2, count));
  const auto is_dense = [&](size_t first_rank, size_t last_rank) {
    return ComputeDistanceSlope(distances, first_rank, last_rank) <
           kMinFirstSlopeRatio * later_slope;
  };
  // A displacement that matters at a large k makes the earlier results denser still. Chance does
  // not.
  return is_dense(std::min(k, count / 8), count / 4) &&
         (k < count / 2 || is_dense(count / 16, count / 8));
}

}  // namespace flashvec
