// Finds the columns with which an id list is matched, also while the controllers are down or the
// index serves no version.
#pragma once

#include <absl/status/statusor.h>

#include "cli/cluster_connection.h"
#include "dataset/index_columns.h"

namespace flashvec {

// Asks the configured nodes, and then the leading controller. If `selector` names no model tag and
// no version is served for it, returns the columns of the newest stored version, or else those of
// a running build. Returns NOT_FOUND if the index has neither.
absl::StatusOr<IndexColumns> ReadIndexColumns(const ClusterConnection& cluster,
                                              const VersionSelector& selector);

// Returns IndexInfo.last_dropped_version, from a node that serves the version of `selector`.
absl::StatusOr<uint64_t> ReadLastDroppedVersionFromNodes(const ClusterConnection& cluster,
                                                         const VersionSelector& selector);

}  // namespace flashvec
