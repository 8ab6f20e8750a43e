// Decides which upserts a build from files merges; see VersionManifest.space_id.
//
// The build first assumes BuildSpec.assumed_space_id. Enough upserts would hide another space
// from the check-space stage, so the pin task after the merge tests the rows of the export itself.
// If they are in another space, it pins the export again, and the merge is repeated.
#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "build/task/task_context.h"

namespace flashvec {

// The keys of a merge task's BLOB_SAMPLED_ROWS, which are rows of the export.
inline constexpr uint32_t kRetainedSampleKey = 0;
inline constexpr uint32_t kHiddenSampleKey = 1;

// For either pin task. The first returns the assumed value for an export of `row_count` rows. Fails
// as the check-space stage would.
absl::StatusOr<uint64_t> ChooseSpaceId(const TaskContext& context, uint64_t row_count);

}  // namespace flashvec
