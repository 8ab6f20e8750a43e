// Measures how far removed rows push an answer from its query. Calibration covers results near the
// query; deeper ones are in more lists, and too dense for the codes. See
// journal/bugs/denied-region.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "index/query/shard_task.h"

namespace flashvec {

// The results after the k-th that a scan needs for these functions.
inline constexpr size_t kFurtherResultCount = 40;

// Consecutive rows, in the order of their distances.
struct RowCounts {
  size_t eligible_count = 0;
  size_t removed_count = 0;
};

// A lower confidence bound of the *depth* of an answer: the rank of its last result if rows were
// removed before it only at the rate of the `further` rows. Evenly scattered removals leave it at
// about k, since they also thin out the competitors of the results.
double EstimateDepth(RowCounts answer, RowCounts further);

// The same for the first `result_count` results of a scan; see ScanStatistics::rejected_counts.
// Returns it as a multiple of that count, or 0 without enough results.
double EstimateRelativeDepth(std::span<const uint32_t> rejected_counts, size_t result_count);
// The same for the filtered scan that has the most results of `answer`.
double EstimateRelativeDepth(std::span<const ShardTask> scans, const MergedResult& answer);

// The matches that the lists had up to the last result of `answer` before any update, as a multiple
// of its results. Written rows, which include the matches of lookups, make up for lost ones.
double EstimateDepthBeforeUpdates(std::span<const ShardTask> scans, const MergedResult& answer);

// Whether the ascending `distances` are denser near the k-th than their later ranks explain, as
// behind removed rows. About a quarter of the other queries also pass this test.
bool HasDenseFirstResults(std::span<const float> distances, size_t k);

}  // namespace flashvec
