// Decides which upserts a build from files merges; see VersionManifest.space_id.
//
// The build first assumes BuildSpec.assumed_space_id. Enough upserts would hide another space
// from the check-space stage, so the pin task after the merge tests the rows of the export itself.
// If they are in another space, it pins the export again, and the merge is repeated.
//
// If the assumed space has only builds without a version, its upserts are all that shows its model.
// The build then keeps the space only if they resemble the rows of the export.
#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "build/task/task_context.h"
#include "flashvec/internal/snapshot.pb.h"

namespace flashvec {

// The keys of a merge task's BLOB_SAMPLED_ROWS, which are rows of the export.
inline constexpr uint32_t kRetainedSampleKey = 0;
inline constexpr uint32_t kHiddenSampleKey = 1;

// Whether the build assumes a space that an earlier build from files began. Only a named model tag
// accepts upserts while it has no version.
inline bool ComparesExportSpace(const pb::BuildSpec& spec) {
  return !spec.has_base_manifest() && spec.assumed_space_id() != spec.version() &&
         (spec.has_space_manifest() || !spec.model_tag().empty());
}

// For either pin task. The first returns the assumed value for the export, which is its `snapshot`.
// Fails as the check-space stage would.
absl::StatusOr<uint64_t> ChooseSpaceId(const TaskContext& context, const pb::Snapshot& snapshot);

}  // namespace flashvec
