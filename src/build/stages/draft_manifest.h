#pragma once

#include <cstddef>

#include <absl/status/statusor.h>

#include "build/planning/build_history.h"
#include "flashvec/internal/manifest.pb.h"

namespace flashvec {

// For each precision of the lists. The attempts differ in the share of groups that a query may
// skip.
inline constexpr size_t kMaxCalibrationAttempts = 3;

// The fields of the manifest that describe the verified lists, or the base version of a
// recalibration.
absl::StatusOr<pb::VersionManifest> DescribeLists(BuildHistory& history);

// If `manifest` has no partition graph, as in format 1, writes one and refers to it.
absl::Status AddPartitionGraph(BuildHistory& history, pb::VersionManifest& manifest);

// Returns the manifest of the latest verified lists, or of the base version in a recalibration,
// without a probe model or a recall report. Every manifest of a build comes from here, and there is
// none (FAILED_PRECONDITION) unless the lists have each id of the snapshot exactly once.
//
// The planner assembles it, rather than a task, because it holds object keys, which change when a
// damaged output is recomputed.
absl::StatusOr<pb::VersionManifest> AssembleDraftManifest(BuildHistory& history);

// The steps of AssembleDraftManifest that a compaction shares.

// Sets the format, and what names the version and its request.
void SetVersionIdentity(const pb::BuildSpec& spec, pb::VersionManifest& manifest);
// Sets the results of the check-space stage.
absl::Status SetRowSample(BuildHistory& history, pb::VersionManifest& manifest);
// Sets the codec, lists, router and stored rows, and the digest of the primaries that were read
// back.
absl::Status SetVerifiedLists(BuildHistory& history, const pb::Snapshot& input,
                              pb::VersionManifest& manifest);
// The verify stage has compared the lists with the stored rows and with the copies that other
// partitions sent. Returns FAILED_PRECONDITION unless those copies are stored rows too.
absl::Status CheckSpillCopies(BuildHistory& history);

}  // namespace flashvec
