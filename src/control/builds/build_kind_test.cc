#include "control/builds/build_kind.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

constexpr BuildKind kKinds[] = {BuildKind::kInput, BuildKind::kRecalibration, BuildKind::kRebuild,
                                BuildKind::kCompaction};

pb::BuildRecord CreateRecord(BuildKind kind) {
  pb::BuildRecord record;
  record.set_should_publish(true);
  if (kind == BuildKind::kInput) return record;
  record.mutable_base_manifest()->set_key("base");
  if (kind == BuildKind::kRecalibration) {
    record.set_base_version(1);
  } else {
    record.set_rebuilt_version(1);
  }
  if (kind == BuildKind::kCompaction) record.set_compacted_version(1);
  return record;
}

TEST(BuildKindTest, OnlyBuildsFromInputFilesWaitForEachOther) {
  for (const BuildKind earlier : kKinds) {
    EXPECT_EQ(GetBuildKind(CreateRecord(earlier)), earlier);
    for (const BuildKind later : kKinds) {
      EXPECT_EQ(MustPublishBefore(CreateRecord(earlier), CreateRecord(later)),
                earlier == BuildKind::kInput && later == BuildKind::kInput);
    }
  }
}

TEST(BuildKindTest, OnlyAnotherMergeOfItsWritesDelaysTheCompactionOfAVersion) {
  pb::VersionRecord version;
  version.mutable_summary()->set_manifest_key("base");
  for (const BuildKind kind : kKinds) {
    EXPECT_EQ(MergesWritesOfVersion(CreateRecord(kind), version), kind == BuildKind::kCompaction);
  }
  pb::BuildRecord rebuild = CreateRecord(BuildKind::kRebuild);
  rebuild.set_only_merges_writes(true);
  EXPECT_TRUE(MergesWritesOfVersion(rebuild, version));
  version.mutable_summary()->set_manifest_key("other");
  EXPECT_FALSE(MergesWritesOfVersion(rebuild, version));
}

}  // namespace
}  // namespace flashvec
