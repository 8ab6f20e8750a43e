#include "writelog/write_validation.h"

#include <cmath>
#include <functional>

#include <absl/strings/str_format.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/attribute_tuple.h"
#include "util/testing/status_assertions.h"
#include "writelog/write_record.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;

std::vector<std::string> ListKeys(std::string_view tuples) {
  std::vector<std::string> keys;
  while (!tuples.empty()) keys.emplace_back(ConsumeKey(tuples));
  return keys;
}

class WriteValidationTest : public ::testing::Test {
 protected:
  void SetUp() override {
    using google::protobuf::TextFormat;
    ASSERT_TRUE(TextFormat::ParseFromString(
        "format_version: 5 model_tag: 'a' metric: METRIC_COSINE dimension: 2", &manifest_));
    for (const auto& [name, key] :
         {std::pair("price", MakeIntegerKey(1)), std::pair("country", MakeStringKey("us")),
          std::pair("active", MakeBooleanKey(true))}) {
      pb::AttributeColumn& column = *manifest_.mutable_codec()->add_attributes();
      column.set_name(name);
      column.add_keys(key);
    }
    ASSERT_TRUE(TextFormat::ParseFromString(
        "request_id: 'r' ids: [7, 8] dimension: 2 vectors: [3, 4, 0, 1] "
        "attributes { name: 'country' is_null: [true, false] string_sizes: [1, 2] string_data: "
        "'?mx' }"
        "attributes { name: 'price' int_values: [-5, 6] }",
        &request_));
  }

  absl::StatusOr<pb::AppendRequest> ConvertEdited(
      const std::function<void(v1::WriteRequest&)>& edit,
      pb::WriteKind kind = pb::WRITE_KIND_UPSERT) {
    v1::WriteRequest request = request_;
    if (edit) edit(request);
    return CreateAppendRequest(kind, request, manifest_);
  }

  void ExpectRefusal(const std::string& text, const std::function<void(v1::WriteRequest&)>& edit) {
    EXPECT_THAT(ConvertEdited(edit), IsInvalid(text));
  }

  pb::VersionManifest manifest_;
  v1::WriteRequest request_;
};

TEST_F(WriteValidationTest, FingerprintMustBeThatOfTheSpaceOrOfAJoinedOne) {
  manifest_.set_space_id(2);
  manifest_.add_joined_space_ids(3);
  const auto convert = [&](const std::string& model_tag, uint64_t space_id) {
    request_.set_space_fingerprint(
        GetSpaceFingerprint({.model_tag = model_tag, .space_id = space_id}));
    return ConvertEdited(nullptr).status();
  };
  EXPECT_OK(convert("a", 2));
  EXPECT_OK(convert("a", 3));
  EXPECT_TRUE(absl::IsFailedPrecondition(convert("a", 4)));
  EXPECT_TRUE(absl::IsFailedPrecondition(convert("b", 2)));
}

TEST_F(WriteValidationTest, AnUpsertReplacesTheWholeRow) {
  const pb::WriteRecord record = ConvertEdited({}).value().record();
  ASSERT_OK(CheckRecord(record));
  const ProjectedWrite write = ProjectRecord(record, GetWriteSchema(manifest_));
  EXPECT_EQ(write.kind, pb::WRITE_KIND_UPSERT);
  EXPECT_THAT(write.ids, ElementsAre(7, 8));
  EXPECT_THAT(write.vectors, ElementsAre(3, 4, 0, 1));
  EXPECT_THAT(ListKeys(write.tuples),
              ElementsAre(MakeIntegerKey(-5), "", "", MakeIntegerKey(6), MakeStringKey("mx"), ""));
}

TEST_F(WriteValidationTest, AnUpsertOnlyUpdatesTheAttributesOfAnotherModel) {
  const pb::WriteRecord record = ConvertEdited({}).value().record();
  const ProjectedWrite write = ProjectRecord(
      record, {"b", kL2, 2, {{"size", "integer"}, {"country", "integer"}, {"price", "integer"}}});
  EXPECT_EQ(write.kind, pb::WRITE_KIND_UPDATE);
  EXPECT_THAT(write.columns, ElementsAre(1, 2));
  EXPECT_THAT(ListKeys(write.tuples), ElementsAre("", MakeIntegerKey(-5), "", MakeIntegerKey(6)));
  EXPECT_EQ(ProjectRecord(record, {"a", kL2, 3}).kind, pb::WRITE_KIND_NONE);
}

TEST_F(WriteValidationTest, TheContentHashCoversTheValuesButNotTheirEncoding) {
  const auto get_hash = [&](const std::function<void(v1::WriteRequest&)>& edit) {
    return ConvertEdited(edit).value().content_hash();
  };
  EXPECT_EQ(get_hash({}), get_hash([](auto& call) { call.set_timeout_us(5); }));
  EXPECT_EQ(get_hash({}),
            get_hash([](auto& call) { call.mutable_attributes()->SwapElements(0, 1); }));
  EXPECT_EQ(get_hash({}), get_hash([](auto& call) {
              call.mutable_attributes(1)->mutable_is_null()->Resize(2, false);
              call.mutable_attributes(0)->set_string_data("!mx");
            }));
  EXPECT_NE(get_hash({}),
            get_hash([](auto& call) { call.mutable_attributes(1)->set_int_values(1, 7); }));
  EXPECT_NE(get_hash({}), get_hash([](auto& call) { call.set_model_tag("b"); }));
  EXPECT_NE(get_hash({}), get_hash([](auto& call) { call.set_ids(1, 9); }));
  EXPECT_NE(get_hash({}), get_hash([](auto& call) { call.set_vectors(3, 2); }));
  EXPECT_NE(get_hash({}), get_hash([](auto& call) { call.mutable_attributes()->RemoveLast(); }));
}

TEST_F(WriteValidationTest, NamesTheBadIdOrVector) {
  ExpectRefusal("ids has 0 rows", [](auto& call) { call.clear_ids(); });
  ExpectRefusal("ids has 10001 rows", [](auto& call) { call.mutable_ids()->Resize(10'001, 0); });
  ExpectRefusal("row 1, ids: id 7 is repeated from row 0", [](auto& call) { call.set_ids(1, 7); });
  ExpectRefusal("has dimension 4", [](auto& call) { call.set_dimension(4); });
  ExpectRefusal("vectors has 5 values", [](auto& call) { call.add_vectors(1); });
  ExpectRefusal("row 1, vectors: component 0", [](auto& call) { call.set_vectors(2, NAN); });
  ExpectRefusal("row 1, vectors: the vector is zero", [](auto& call) { call.set_vectors(3, 0); });
  ExpectRefusal("request_id", [](auto& call) { call.set_request_id(std::string(129, 'x')); });
  EXPECT_THAT(ConvertEdited({}, pb::WRITE_KIND_UPDATE), IsInvalid("only an upsert"));
}

TEST_F(WriteValidationTest, NamesTheBadAttribute) {
  const auto expect_refusal = [&](const std::string& text, int index, const auto& edit) {
    ExpectRefusal(text, [&](auto& call) { edit(*call.mutable_attributes(index)); });
  };
  expect_refusal("no attribute 'size'", 0, [](auto& values) { values.set_name("size"); });
  expect_refusal("'price' is repeated", 0, [](auto& values) { values.set_name("price"); });
  expect_refusal("row 0, attribute 'active': the value has type integer", 1,
                 [](auto& values) { values.set_name("active"); });
  expect_refusal("has 3 values for 2 ids", 1, [](auto& values) { values.add_int_values(1); });
  expect_refusal("has 0 values for 2 ids", 1, [](auto& values) { values.clear_int_values(); });
  expect_refusal("several types", 1, [](auto& values) { values.add_bool_values(true); });
  expect_refusal("is_null", 1, [](auto& values) { values.add_is_null(true); });
  expect_refusal("reserved", 1, [](auto& values) { values.set_int_values(1, INT64_MIN); });
  expect_refusal("string_data", 0, [](auto& values) { values.set_string_sizes(1, UINT32_MAX); });
  expect_refusal("row 1, attribute 'country': the string is not valid UTF-8", 0,
                 [](auto& values) { values.set_string_data("?m\xff"); });
  expect_refusal("the limit is 254", 0, [](auto& values) {
    values.set_string_sizes(1, 255);
    values.set_string_data(std::string(256, 'x'));
  });
}

TEST_F(WriteValidationTest, RefusesANewStringForAFullDictionary) {
  pb::AttributeColumn& column = *manifest_.mutable_codec()->mutable_attributes(1);
  for (size_t i = 1; i < kMaxDictionarySize; ++i) {
    column.add_keys(MakeStringKey(absl::StrFormat("z%06d", i)));
  }
  ExpectRefusal("distinct strings", {});
  EXPECT_OK(ConvertEdited([](auto& call) { call.mutable_attributes(0)->set_string_data("?us"); }));
}

TEST_F(WriteValidationTest, RefusesAVersionThatEarlierNodesCouldServe) {
  manifest_.set_format_version(4);
  EXPECT_THAT(ConvertEdited({}), IsError(absl::StatusCode::kFailedPrecondition, "rebuild"));
}

}  // namespace
}  // namespace flashvec
