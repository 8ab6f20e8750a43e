// Estimates how often the codes misrank the rows within a capped group. Calibration measures only
// the misranking at the last result, and a group's rows may be far closer to each other than that.
// See journal/request-plan.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace flashvec {

// A row that a cap has kept or removed.
struct CappedRow {
  double distance = 0;
  // The standard error of `distance`, or 0 if it is exact.
  float error = 0;
  // The index of the first row of its group. Each row with a null has its own group.
  uint32_t group_index = 0;
  // The number of earlier rows in that group.
  uint32_t rank_in_group = 0;
};

// `rows` are ascending. The answer has the first `depth` of them, except those with a
// `rank_in_group` from `max_per_group`, and the further rows show the density after it. Returns the
// share of that answer that the codes misrank, less the share of all `depth` rows; at least 0.
double EstimateCapMissRate(std::span<const CappedRow> rows, size_t depth, size_t max_per_group);

}  // namespace flashvec
