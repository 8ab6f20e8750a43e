// Finds the parts of the space in which writes are concentrated; see index/query/changed_regions.h.
#pragma once

#include <cstddef>

#include <absl/status/status.h>

#include "build/planning/build_history.h"
#include "build/task/task_context.h"
#include "index/kernels/exact_neighbor.h"
#include "util/matrix.h"

namespace flashvec {

// Returns for each of `queries` the `changed` rows that precede all rows of `reference`, if those
// are at least `min_count`, and otherwise none. In samples of the same size and distribution, that
// happens once in 2^`min_count` cases. Neither sample is empty.
GroundTruth FindConcentratedRows(Metric metric, MatrixView changed, MatrixView reference,
                                 MatrixView queries, size_t min_count);

// Gives `task` the inputs of SetChangedRegions.
absl::Status AddChangeSamples(BuildHistory& history, pb::TaskInput& task);

// Replaces the `changed_regions` of `model` with those of the build, which no query checks yet.
// The removed ones outlast new training, since the results behind them stay as dense.
absl::Status SetChangedRegions(const TaskContext& context, pb::ProbeModel& model);

}  // namespace flashvec
