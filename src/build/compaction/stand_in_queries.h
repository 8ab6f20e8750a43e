// The query sample of a version says nothing about a region that upserts have filled since. A
// compaction therefore also uses rows as queries: some upserted ones, and then as many that the
// base version had, for comparison.
#pragma once

#include <cstddef>
#include <cstdint>

#include <absl/status/status.h>

#include "build/calibration/calibration_rounds.h"
#include "build/task/task_context.h"

namespace flashvec {

inline constexpr size_t kStandInsPerKind = kCalibrationBlockSize;
// The key of their BLOB_QUERY_BLOCK, beyond those of the sample.
inline constexpr uint32_t kStandInBlockKey = 1U << 30;

// Makes the queries of `task` the stand-ins, numbered from 0, with `k` results each.
void UseStandInQueries(uint32_t k, pb::TaskInput& task);

// Writes their block. The task has at least one upserted row.
absl::Status RunBoundStandInsTask(TaskContext& context);

}  // namespace flashvec
