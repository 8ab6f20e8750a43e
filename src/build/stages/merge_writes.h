// Applies the writes above BuildSpec.input_revision, up to BuildSpec.base_revision, to the input.
//
//   pin           Also cuts that part of the log into ranges.
//   route-writes  Sends each input row and each write to the bucket of its id.
//   merge-writes  Stores the live rows of each bucket.
//   pin           Again, with those rows as the input of the remaining stages; but see
//                 src/build/space/export_space.h.
#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "build/planning/build_history.h"
#include "build/planning/stage_plan.h"
#include "build/task/task_context.h"

namespace flashvec {

inline bool MergesWrites(const pb::BuildSpec& spec) {
  return !spec.has_base_manifest() && spec.base_revision() > spec.input_revision();
}

uint32_t GetMergeBucket(uint64_t id, uint32_t bucket_count);

// Completes the summary of the first pin task, which has its layout.
absl::Status PinLogRanges(TaskContext& context);

absl::StatusOr<StagePlan> PlanRouteWritesStage(BuildHistory& history);
absl::Status RunRouteRowsTask(TaskContext& context);

absl::StatusOr<StagePlan> PlanMergeWritesStage(BuildHistory& history);
absl::Status RunMergeWritesTask(TaskContext& context);

// Returns the digest of the live rows, or FAILED_PRECONDITION unless the buckets received every
// input row and every write exactly once.
absl::StatusOr<pb::MultisetDigest> GetMergedRowDigest(BuildHistory& history);

// For a build with BuildSpec.is_input_revision_unknown.
absl::StatusOr<pb::UnknownRevision> DescribeUnknownRevision(BuildHistory& history);

// The stage has one task of `kind`. FAILED_PRECONDITION if no row is live.
absl::StatusOr<StagePlan> PlanPinMergedRowsStage(BuildHistory& history, pb::TaskKind kind);

}  // namespace flashvec
