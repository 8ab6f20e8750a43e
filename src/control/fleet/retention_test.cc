#include "control/fleet/retention.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/record_migration.h"

namespace flashvec {
namespace {

using ::testing::Key;
using ::testing::UnorderedElementsAre;

// Release 0.3.0 gives every version its own registration_change_count.
pb::VersionRecord& AddVersionOfEarlierRelease(pb::IndexRecord& index, uint64_t version) {
  pb::VersionRecord& record = (*index.mutable_versions())[version];
  record.mutable_summary()->set_build_version(version);
  record.set_registration_change_count(10 * version);
  record.set_was_publication_requested(true);
  return record;
}

TEST(RetentionTest, CorrectionsOfAnEarlierReleaseExpireBeforeStoredBuilds) {
  for (const bool is_rebuild : {false, true}) {
    pb::IndexRecord index;
    AddVersionOfEarlierRelease(index, 1).clear_was_publication_requested();
    AddVersionOfEarlierRelease(index, 2);
    for (const uint64_t version : {3, 4, 5}) {
      pb::VersionRecord& record = AddVersionOfEarlierRelease(index, version);
      if (is_rebuild) {
        record.set_rebuilt_version(version - 1);
      } else {
        record.set_recalibrated_version(version - 1);
        record.mutable_summary()->set_build_version(2);
      }
    }
    (*index.mutable_tags())[""].set_current_version(5);
    MigrateIndexRecord(index);
    for (const uint64_t version : {6, 7, 8}) {
      AddVersionOfEarlierRelease(index, version).clear_was_publication_requested();
      ExpireVersions(index, 4);
    }
    EXPECT_THAT(index.versions(), UnorderedElementsAre(Key(1), Key(5), Key(6), Key(7), Key(8)))
        << "is_rebuild=" << is_rebuild;
  }
}

}  // namespace
}  // namespace flashvec
