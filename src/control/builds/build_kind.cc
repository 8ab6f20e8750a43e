#include "control/builds/build_kind.h"

namespace flashvec {

BuildKind GetBuildKind(const pb::BuildRecord& record) {
  if (record.compacted_version() != 0) return BuildKind::kCompaction;
  if (record.base_version() != 0) return BuildKind::kRecalibration;
  return record.rebuilt_version() != 0 ? BuildKind::kRebuild : BuildKind::kInput;
}

bool MustPublishBefore(const pb::BuildRecord& earlier, const pb::BuildRecord& later) {
  return GetBuildKind(earlier) == BuildKind::kInput && GetBuildKind(later) == BuildKind::kInput &&
         earlier.should_publish() && later.should_publish() &&
         earlier.info().index() == later.info().index() &&
         earlier.info().model_tag() == later.info().model_tag();
}

bool MergesWritesOfVersion(const pb::BuildRecord& build, const pb::VersionRecord& version) {
  if (build.base_manifest().key() != version.summary().manifest_key()) return false;
  switch (GetBuildKind(build)) {
    case BuildKind::kInput:
    case BuildKind::kRecalibration:
      return false;
    case BuildKind::kRebuild:
      // Training takes as long as a build, during which the writes would fill the nodes' RAM.
      return build.only_merges_writes() && build.should_publish();
    case BuildKind::kCompaction:
      return true;
  }
  return false;
}

}  // namespace flashvec
