// The kinds of build, and the rules that depend only on them.
#pragma once

#include "flashvec/internal/build_record.pb.h"
#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

enum class BuildKind {
  // Reads input files.
  kInput,
  // Shares the lists of its base version. A reshard is one.
  kRecalibration,
  // Indexes the rows of its base version again, on request or after drift.
  kRebuild,
  // Merges writes into a version and takes over its role. Only the controller starts one.
  kCompaction,
};

BuildKind GetBuildKind(const pb::BuildRecord& record);

// Only builds from input files have an order. Any other can replace only the version that it
// started from, and makes no build obsolete.
bool MustPublishBefore(const pb::BuildRecord& earlier, const pb::BuildRecord& later);

// Whether the unfinished `build` merges the writes of `version`, which then needs no compaction.
bool MergesWritesOfVersion(const pb::BuildRecord& build, const pb::VersionRecord& version);

}  // namespace flashvec
