#pragma once

#include <absl/status/status.h>

#include "build/stages/weighted_row_sampler.h"
#include "build/task/task_context.h"

namespace flashvec {

// Draws canonical queries, weighted by their request rates, from the query file or the live queries
// of the spec. Writes a CalibrationSample of at most `layout.query_count` distinct ones, and
// updates the query source and count of `layout`. If the build has several shards, it also writes a
// larger sample for their design.
//
// Lists give the queries that they were trained on a higher recall than others. A build therefore
// writes which of the other queries it trains on, and no later calibration of its lists draws
// those or their near duplicates.
//
// With fewer than kMinCalibrationQueryCount distinct queries, a build falls back to base vectors
// and a recalibration is FAILED_PRECONDITION. An invalid row or dimension is INVALID_ARGUMENT in a
// file, and is skipped among live queries, which may have been meant for another version.
absl::Status WriteQuerySamples(TaskContext& context, pb::BuildLayout& layout);

// Passes every canonical query of the spec's query file, or else of its live queries, to `consume`.
// Too few live queries are replaced by the stored sample of the version that the build succeeds.
// A rebuild on live queries also gets the trained queries of its base version, with the weight 0.
absl::Status ReadQueries(size_t dimension, const TaskContext& context, RowConsumer consume);

}  // namespace flashvec
