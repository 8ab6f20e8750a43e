#include "catalog/record_migration.h"

#include <optional>
#include <string>

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace flashvec {
namespace {

pb::IndexRecord MigrateText(const std::string& text) {
  pb::IndexRecord index;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &index));
  MigrateIndexRecord(index);
  return index;
}

std::optional<std::string> FindDefaultTag(const std::string& text) {
  const pb::IndexRecord index = MigrateText(text);
  if (index.default_tag_state() == pb::IndexRecord::DEFAULT_TAG_STATE_AMBIGUOUS) {
    return std::nullopt;
  }
  EXPECT_EQ(index.default_tag_state(), pb::IndexRecord::DEFAULT_TAG_STATE_SET);
  return index.default_model_tag();
}

std::string FormatServedTag(const std::string& model_tag) {
  return " tags { key: '" + model_tag + "' value { current_version: 9 } } ";
}

TEST(RecordMigrationTest, UntaggedRequestsKeepTheTagThatTheyReach) {
  EXPECT_EQ(FindDefaultTag(FormatServedTag("a")), "a");
  const std::string two_tags =
      FormatServedTag("a") + FormatServedTag("b") + "default_model_tag: 'b'";
  EXPECT_EQ(FindDefaultTag(two_tags), "b");
  EXPECT_EQ(FindDefaultTag(two_tags + FormatServedTag("")), "");
}

TEST(RecordMigrationTest, RefusedRequestsKeepOnlyATagThatIsRecordedAsUnpublished) {
  const std::string refused = FormatServedTag("b") + "last_default_version: 1 ";
  EXPECT_EQ(
      FindDefaultTag(refused + "unpublished_tags { key: 'a' value { last_served_version: 1 } }"),
      "a");
  EXPECT_EQ(FindDefaultTag(refused), std::nullopt);
  EXPECT_EQ(FindDefaultTag(FormatServedTag("a") + FormatServedTag("b")), std::nullopt);
}

// Release 0.3.0 does not record whether version 2 was rolled back before the tag was unpublished.
TEST(RecordMigrationTest, AnUnpublishedTagWithoutALastVersionIsAmbiguous) {
  EXPECT_EQ(FindDefaultTag("versions { key: 1 value { was_publication_requested: true } } "
                           "versions { key: 2 value { was_publication_requested: true } }"),
            std::nullopt);
}

TEST(RecordMigrationTest, TheFirstPublicationCanStillSetTheTag) {
  const pb::IndexRecord index = MigrateText(
      "versions { key: 1 value { was_publication_requested: true refusal { code: 8 } } } "
      "versions { key: 2 value { was_publication_requested: true } } "
      "tags { key: '' value { pending_version: 2 } }");
  EXPECT_EQ(index.default_tag_state(), pb::IndexRecord::DEFAULT_TAG_STATE_UNSET);
}

}  // namespace
}  // namespace flashvec
