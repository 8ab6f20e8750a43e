// A compaction changes the number of a version, but neither its rows nor its role. The *original*
// of a version is itself or, for a compaction, its nearest ancestor that is not one. State and
// commands that must outlast compactions identify a version by it.
#pragma once

#include <cstdint>
#include <vector>

#include "flashvec/internal/catalog.pb.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

// `version` need not exist. An expired compaction is known while it is in the build log.
uint64_t GetOriginalVersion(const pb::IndexRecord& index, uint64_t version);
uint64_t GetOriginalVersion(const v1::VersionInfo& version);

// The latest compaction that has replaced `version`, directly or through others; else `version`.
uint64_t FollowCompactions(const pb::IndexRecord& index, uint64_t version);

// Whether `record` has the rows of an earlier version, and not those of input files.
inline bool IsDerivedVersion(const pb::VersionRecord& record) {
  return record.recalibrated_version() != 0 || record.rebuilt_version() != 0;
}

// Whether `record` is a compaction that has not replaced its version.
inline bool IsUnfinishedCompaction(const pb::VersionRecord& record) {
  return record.compacted_version() != 0 && !record.has_replaced_compacted_version();
}

// See VersionInfo.replaced_versions. `version` must exist.
std::vector<uint64_t> ListReplacedVersions(const pb::IndexRecord& index, uint64_t version);

}  // namespace flashvec
