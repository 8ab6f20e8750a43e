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

}  // namespace flashvec
