#include "control/fleet/write_retention.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

// The head revision equals the time in seconds.
class WriteRetentionTest : public ::testing::Test {
 protected:
  pb::VersionRecord& AddVersion(uint64_t version, uint64_t base_revision) {
    pb::VersionRecord& record = (*index_.mutable_versions())[version];
    record.mutable_summary()->set_base_revision(base_revision);
    return record;
  }

  uint64_t TrimUntil(int64_t unix_seconds) {
    const FleetOptions options = {.write_retention = std::chrono::seconds(100),
                                  .stored_version_write_retention = std::chrono::seconds(1000)};
    while (usage_.unix_seconds < unix_seconds) {
      usage_.head_revision = ++usage_.unix_seconds;
      usage_.wall_clock_age += std::chrono::seconds(1);
      AdvanceTrimmedRevision(options, usage_, index_);
    }
    return index_.trimmed_revision();
  }

  pb::IndexRecord index_;
  LogUsage usage_;
};

TEST_F(WriteRetentionTest, KeepsTheRetentionPeriodWithFewSamples) {
  EXPECT_EQ(TrimUntil(100), 0);
  for (uint64_t time = 200; time < 1000; ++time) {
    EXPECT_LT(TrimUntil(time), time - 100);
    EXPECT_GT(index_.trimmed_revision(), time - 110);
    EXPECT_LE(index_.revision_times_size(), 17);
  }
}

TEST_F(WriteRetentionTest, TrimsAgainAfterAForwardStepOfTheClockIsCorrected) {
  AddVersion(1, 5);
  AdvanceTrimmedRevision({}, {.head_revision = 1, .unix_seconds = 1'000'000}, index_);
  EXPECT_EQ(TrimUntil(500), 5);
  EXPECT_GT(TrimUntil(2000), 1890);
}

TEST_F(WriteRetentionTest, ABriefBackwardStepOfTheClockExpiresNothing) {
  AddVersion(1, 5);
  EXPECT_EQ(TrimUntil(50), 0);
  AdvanceTrimmedRevision({}, {.head_revision = 50, .unix_seconds = -1'000'000}, index_);
  EXPECT_EQ(TrimUntil(100), 0);
  EXPECT_EQ(TrimUntil(1000), 5);
}

TEST_F(WriteRetentionTest, TheRevisionsOfADroppedIndexDoNotCountAsTrimmed) {
  usage_.start_revision = 5;
  AddVersion(1, 5);
  (*index_.mutable_tags())[""].set_current_version(1);
  EXPECT_EQ(TrimUntil(500), 0);
  AddVersion(1, 6);
  EXPECT_EQ(TrimUntil(501), 6);
}

TEST_F(WriteRetentionTest, KeepsWhatBuildsAndVersionsNeed) {
  usage_.min_build_revision = 10;
  AddVersion(1, 5).set_was_compacted(true);
  AddVersion(2, 20);
  AddVersion(3, 30);
  AddVersion(4, 40);
  pb::TagRecord& tag = (*index_.mutable_tags())[""];
  tag.set_previous_version(3);
  tag.set_current_version(4);
  EXPECT_EQ(TrimUntil(500), 10);
  usage_.min_build_revision = UINT64_MAX;
  EXPECT_EQ(TrimUntil(1000), 20);
  EXPECT_EQ(TrimUntil(5000), 30);
  tag.clear_previous_version();
  EXPECT_EQ(TrimUntil(6000), 30);
  EXPECT_EQ(TrimUntil(6010), 40);
}

}  // namespace
}  // namespace flashvec
