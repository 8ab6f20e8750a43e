#include "catalog/denylist_record.h"

#include <array>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/record_migration.h"

namespace flashvec {
namespace {

constexpr std::array<uint64_t, 2> kRecentIds = {3, 5};

pb::ObjectRef CreateObject(uint64_t checksum) {
  pb::ObjectRef object;
  object.set_key("catalog/denylists/items/" + std::to_string(checksum));
  object.set_size(80);
  object.set_checksum(checksum);
  return object;
}

TEST(DenylistRecordTest, AnEarlierReleaseFindsEitherEveryIdOrNoObject) {
  const pb::ObjectRef object = CreateObject(1);
  pb::IndexRecord index;
  SetDeniedIds(object, {}, index);
  EXPECT_EQ(index.denylist().key(), object.key());

  for (const auto& base : {std::optional(object), std::optional<pb::ObjectRef>()}) {
    SetDeniedIds(base, kRecentIds, index);
    MigrateIndexRecord(index);
    EXPECT_GT(index.denylist().size(), 0);
    EXPECT_NE(index.denylist().checksum(), object.checksum());
    EXPECT_LT(index.denylist().key(), "catalog/denylists/");
    EXPECT_EQ(HasDenylistObject(index), base.has_value());
    EXPECT_EQ(GetDenylistObject(index).size(), base ? base->size() : 0);
    EXPECT_THAT(index.recent_denied_ids(), ::testing::ElementsAreArray(kRecentIds));
  }
}

TEST(DenylistRecordTest, AnEarlierReleaseFindsNoObjectInAnIndexWithWrites) {
  for (const auto& base : {std::optional(CreateObject(1)), std::optional<pb::ObjectRef>()}) {
    for (const size_t recent_count : {0, 2}) {
      const auto recent_ids = std::span(kRecentIds).first(recent_count);
      pb::IndexRecord index;
      SetDeniedIds(base, recent_ids, index);
      MarkIndexAsWritten(index);
      MigrateIndexRecord(index);
      EXPECT_TRUE(index.has_writes());
      EXPECT_GT(index.denylist().size(), 0);
      EXPECT_LT(index.denylist().key(), "catalog/denylists/");
      EXPECT_EQ(GetDenylistObject(index).size(), base ? base->size() : 0);
      EXPECT_THAT(index.recent_denied_ids(), ::testing::ElementsAreArray(recent_ids));

      SetDeniedIds(CreateObject(2), {}, index);
      EXPECT_LT(index.denylist().key(), "catalog/denylists/");
      EXPECT_EQ(GetDenylistObject(index).checksum(), 2);
    }
  }
}

TEST(DenylistRecordTest, AReplacementByAnEarlierReleaseRemovesTheRecentIds) {
  pb::IndexRecord index;
  SetDeniedIds(CreateObject(1), kRecentIds, index);
  *index.mutable_denylist() = CreateObject(2);
  MigrateIndexRecord(index);
  EXPECT_EQ(GetDenylistObject(index).checksum(), 2);
  EXPECT_THAT(index.recent_denied_ids(), ::testing::IsEmpty());
}

TEST(DenylistRecordTest, OnlyADenialThatKeepsTheObjectIsRepeatedInAnotherSuccessor) {
  pb::IndexRecord earlier;
  SetDeniedIds(CreateObject(1), {}, earlier);
  pb::IndexRecord denied = earlier;
  SetDeniedIds(CreateObject(1), kRecentIds, denied);
  denied.set_epoch(1);
  denied.set_denylist_revision(1);
  EXPECT_TRUE(DiffersOnlyInRecentDenials(earlier, denied));

  pb::IndexRecord published = earlier;
  (*published.mutable_tags())[""].set_current_version(1);
  published.set_epoch(1);
  CopyRecentDenials(earlier, denied, published);
  EXPECT_EQ(published.epoch(), 2);
  EXPECT_THAT(published.recent_denied_ids(), ::testing::ElementsAreArray(kRecentIds));
  EXPECT_FALSE(DiffersOnlyInRecentDenials(earlier, published));
  SetDeniedIds(CreateObject(2), kRecentIds, denied);
  EXPECT_FALSE(DiffersOnlyInRecentDenials(earlier, denied));
}

}  // namespace
}  // namespace flashvec
