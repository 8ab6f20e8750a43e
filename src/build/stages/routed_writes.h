// The shuffle that brings the writes of each id to its merge bucket; see
// src/build/stages/merge_writes.h.
#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "build/task/task_context.h"
#include "build/writes/write_overlay.h"

namespace flashvec {

// Combines the writes of an id before it sends them, so that a hot id cannot overfill its bucket.
absl::Status RunRouteWritesTask(TaskContext& context);

// For a merge task. Adds what it reads to TaskSummary.received_row_digest.
absl::StatusOr<WriteOverlay> ReadBucketWrites(TaskContext& context, uint32_t bucket);

}  // namespace flashvec
