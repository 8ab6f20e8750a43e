// The query sample of a version says nothing about a region that upserts have filled since. A
// compaction therefore also uses rows as queries, of three kinds: upserted ones, as many that the
// base version had, for comparison, and those of *new topics*, whose neighbors are all upserted.
// Without a new topic, the last kind has the weight 0.
#pragma once

#include <cstddef>
#include <cstdint>

#include <absl/status/status.h>

#include "build/calibration/calibration_rounds.h"
#include "build/task/task_context.h"

namespace flashvec {

inline constexpr size_t kStandInsPerKind = kCalibrationBlockSize;
inline constexpr size_t kStandInCount = 3 * kStandInsPerKind;
// New topics are sought among this many upserted rows, and as many retained ones.
inline constexpr size_t kTopicSampleSize = 32'768;
// The key of their BLOB_QUERY_BLOCK and BLOB_ROUTED_QUERIES, beyond those of the sample.
inline constexpr uint32_t kStandInBlockKey = 1U << 30;

// Makes the queries of `task` the stand-ins, numbered from 0, with `k` results each.
void UseStandInQueries(uint32_t k, pb::TaskInput& task);

// Writes their block, and routes further rows of the new topics. The task has at least one upserted
// row.
absl::Status RunBoundStandInsTask(TaskContext& context);

}  // namespace flashvec
