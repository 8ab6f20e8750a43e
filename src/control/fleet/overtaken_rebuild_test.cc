#include <gtest/gtest.h>

#include "catalog/records.h"
#include "control/fleet/publication.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

class OvertakenRebuildTest : public ::testing::Test {
 protected:
  // The only shard has the id `shard_id`.
  uint64_t RegisterVersion(pb::VersionRecord record, uint64_t shard_id) {
    const uint64_t version = index_.last_reserved_version() + 1;
    index_.set_last_reserved_version(version);
    record.add_shards()->set_id(shard_id);
    EXPECT_OK(AddVersion(index_, version, record));
    return version;
  }

  absl::Status PublishVersion(uint64_t version) {
    EXPECT_OK(RequestAutomaticPublication(index_, version));
    if (IsPending(index_, version)) CompletePublication(index_, version);
    return GetPublicationResult(index_, version);
  }

  // Publishes a rebuild of version 1 after a recalibration with `shard_id` and three compactions.
  absl::Status PublishOvertakenRebuild(uint64_t shard_id) {
    EXPECT_OK(PublishVersion(RegisterVersion({}, /*shard_id=*/1)));
    pb::VersionRecord rebuild;
    rebuild.set_rebuilt_version(1);
    rebuild.set_rebuilt_shard_id(1);
    const uint64_t rebuild_version = RegisterVersion(rebuild, /*shard_id=*/2);
    pb::VersionRecord recalibration;
    recalibration.set_recalibrated_version(1);
    EXPECT_OK(PublishVersion(RegisterVersion(recalibration, shard_id)));
    for (uint64_t new_shard_id = 10; new_shard_id < 13; ++new_shard_id) {
      const uint64_t version = FindCurrentVersion(index_, "");
      const pb::VersionRecord& served = index_.versions().at(version);
      pb::VersionRecord compaction;
      compaction.set_compacted_version(version);
      compaction.set_rebuilt_version(served.summary().build_version());
      compaction.set_rebuilt_shard_id(served.shards(0).id());
      EXPECT_OK(PublishVersion(RegisterVersion(compaction, new_shard_id)));
    }
    return PublishVersion(rebuild_version);
  }

  pb::IndexRecord index_;
};

TEST_F(OvertakenRebuildTest, ReplacesTheCompactionsOfARecalibration) {
  EXPECT_OK(PublishOvertakenRebuild(/*shard_id=*/1));
}

TEST_F(OvertakenRebuildTest, DoesNotUndoACompactedReshard) {
  EXPECT_THAT(PublishOvertakenRebuild(/*shard_id=*/3),
              IsError(absl::StatusCode::kFailedPrecondition, "another version replaces"));
}

TEST_F(OvertakenRebuildTest, DoesNotUndoAReturnToAnOlderRecalibration) {
  ASSERT_OK(PublishVersion(RegisterVersion({}, /*shard_id=*/1)));
  pb::VersionRecord recalibration;
  recalibration.set_recalibrated_version(1);
  ASSERT_OK(PublishVersion(RegisterVersion(recalibration, /*shard_id=*/1)));
  pb::VersionRecord rebuild;
  rebuild.set_rebuilt_version(1);
  rebuild.set_rebuilt_shard_id(1);
  rebuild.set_original_version(2);
  ASSERT_OK(PublishVersion(RegisterVersion(rebuild, /*shard_id=*/2)));
  rebuild.set_rebuilt_version(3);
  rebuild.set_rebuilt_shard_id(2);
  rebuild.set_original_version(3);
  const uint64_t rebuild_version = RegisterVersion(rebuild, /*shard_id=*/3);
  index_.mutable_tags()->at("").set_current_version(2);
  EXPECT_THAT(PublishVersion(rebuild_version),
              IsError(absl::StatusCode::kFailedPrecondition, "another version replaces"));
}

}  // namespace
}  // namespace flashvec
