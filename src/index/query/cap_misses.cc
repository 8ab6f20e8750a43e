#include "index/query/cap_misses.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

#include "index/query/miss_estimate.h"

namespace flashvec {

double EstimateCapMissRate(std::span<const CappedRow> rows, size_t depth, size_t max_per_group) {
  if (depth == 0) return 0;
  const double radius =
      depth < rows.size() ? (rows[depth - 1].distance + rows[depth].distance) / 2 : HUGE_VAL;
  // A full group ends between its last kept row and its first removed one.
  std::vector<double> last_distances(rows.size());
  std::vector<double> cutoffs(rows.size(), radius);
  for (const CappedRow& row : rows) {
    if (row.rank_in_group + 1 == max_per_group) last_distances[row.group_index] = row.distance;
    if (row.rank_in_group != max_per_group) continue;
    cutoffs[row.group_index] =
        std::min(radius, (last_distances[row.group_index] + row.distance) / 2);
  }

  double capped_crossing_count = 0;
  double uncapped_crossing_count = 0;
  size_t answer_size = 0;
  for (size_t i = 0; const CappedRow& row : rows) {
    if (i++ < depth && row.rank_in_group < max_per_group) ++answer_size;
    if (row.error == 0) continue;
    const double cutoff = cutoffs[row.group_index];
    // The two rows next to the cutoff swap if the difference of their errors exceeds both gaps.
    const bool is_adjacent = cutoff < radius && (row.rank_in_group == max_per_group ||
                                                 row.rank_in_group + 1 == max_per_group);
    const double error = is_adjacent ? row.error / std::numbers::sqrt2 : row.error;
    capped_crossing_count += EstimateCrossingProbability(row.distance - cutoff, error);
    uncapped_crossing_count += EstimateCrossingProbability(row.distance - radius, row.error);
  }
  // A miss is a crossing in each direction.
  return std::clamp((capped_crossing_count / static_cast<double>(answer_size) -
                     uncapped_crossing_count / static_cast<double>(depth)) /
                        2,
                    0.0, 1.0);
}

}  // namespace flashvec
