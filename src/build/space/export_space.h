// Decides which upserts a build from files merges; see VersionManifest.space_id.
//
// The build first assumes BuildSpec.assumed_space_id. Enough upserts would hide another space
// from the check-space stage, so the pin task after the merge tests the rows of the export itself.
// If they are in another space, it pins the export again, and the merge is repeated.
//
// Of an earlier build without a version, the upserts are all that shows its model. The build joins
// the spaces of such builds only if each of those calls resembles the rows of the export.
#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "build/task/task_context.h"
#include "flashvec/internal/snapshot.pb.h"

namespace flashvec {

// The keys of a merge task's BLOB_SAMPLED_ROWS, which are rows of the export.
inline constexpr uint32_t kRetainedSampleKey = 0;
inline constexpr uint32_t kHiddenSampleKey = 1;

// Whether the build assumes or may join a space that an earlier build from files began.
inline bool ComparesExportSpace(const pb::BuildSpec& spec) {
  return spec.has_space_manifest() || !spec.joinable_spaces().unverified_ids().empty();
}

// The fields of pb::BuildLayout.
struct SpaceChoice {
  bool operator==(const SpaceChoice&) const = default;

  uint64_t space_id = 0;
  bool rejects_unverified_spaces = false;
};

inline SpaceChoice GetSpaceChoice(const pb::BuildLayout& layout) {
  return {layout.space_id(), layout.rejects_unverified_spaces()};
}

// For either pin task. The first returns the assumed values for the export, which is its
// `snapshot`. Fails as the check-space stage would.
absl::StatusOr<SpaceChoice> ChooseSpace(const TaskContext& context, const pb::Snapshot& snapshot);

// Returns VersionManifest.joined_space_ids.
std::vector<uint64_t> ListJoinedSpaceIds(const pb::BuildSpec& spec, const pb::BuildLayout& layout);

}  // namespace flashvec
