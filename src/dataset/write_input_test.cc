#include "dataset/write_input.h"

#include <numeric>

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

#include "dataset/testing/reader_fixture.h"
#include "rpc/write_limits.h"

namespace flashvec {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using WriteInputTest = ReaderFixture;

TEST_F(WriteInputTest, ReadsAcrossRangesAndFilesAndStartsAgain) {
  constexpr size_t kFileRowCount = 5000;
  WriteInputOptions options{.first_row_id = 100, .dimension = 1};
  for (size_t file = 0; file < 2; ++file) {
    Matrix vectors(kFileRowCount, 1);
    std::iota(vectors.data(), vectors.data() + kFileRowCount, 100 + file * kFileRowCount);
    const auto path = directory_.path() / (std::to_string(file) + ".fbin");
    ASSERT_TRUE(WriteVectors(path, vectors).ok());
    options.files.push_back(MakeLocalFile(path.string()));
  }
  WriteInput input = WriteInput::Open(options).value();
  for (size_t first_row = 0; first_row < 2 * kFileRowCount; first_row += 3000) {
    const VectorBatch rows = input.ReadRows(3000).value();
    ASSERT_EQ(rows.ids.size(), std::min<size_t>(3000, 2 * kFileRowCount - first_row));
    EXPECT_EQ(rows.ids[0], 100 + first_row);
    EXPECT_EQ(GetValues(rows.vectors), std::vector<float>(rows.ids.begin(), rows.ids.end()));
  }
  EXPECT_THAT(input.ReadRows(1)->ids, ElementsAre());
  input.SeekToStart();
  EXPECT_THAT(input.ReadRows(1)->ids, ElementsAre(100));
  EXPECT_THAT(input.DescribeRow(kFileRowCount + 3), HasSubstr("1.fbin: row 3"));
}

TEST_F(WriteInputTest, UpsertRefusesAFieldOfAnyRowThatMayBeAMisspelledAttribute) {
  const auto open_rows = [&](std::string_view second_row_fields) {
    const std::string text = absl::StrCat(R"({"id": 1, "v": [1], "price": 2, "title": "a"})", "\n",
                                          R"({"id": 2, "v": [1])", second_row_fields, "}");
    return WriteInput::Open({.files = {WriteFile("a.jsonl", text)},
                             .dimension = 1,
                             .attributes = {{"price", "integer"}}});
  };
  EXPECT_OK(open_rows(""));
  EXPECT_OK(open_rows(R"(, "title": "b")"));
  EXPECT_THAT(open_rows(R"(, "Price": 3)"), IsInvalid("column 'Price'"));
  EXPECT_THAT(open_rows(R"(, "fields": {"price": 3})"), IsInvalid("column 'fields'"));
}

TEST_F(WriteInputTest, RefusesRowsThatHaveChangedSinceTheFirstRead) {
  for (const char* text : {R"({"id": 2, "v": [1]})", R"({"id": 1, "v": [2]})", "{}"}) {
    WriteInput input = WriteInput::Open({.files = {WriteFile("a.jsonl", R"({"id": 1, "v": [1]})")},
                                         .dimension = 1})
                           .value();
    EXPECT_OK(input.ReadRows(1));
    input.SeekToStart();
    WriteFile("a.jsonl", text);
    EXPECT_TRUE(absl::IsAborted(input.ReadRows(1).status())) << text;
  }
}

TEST_F(WriteInputTest, EndsACallAtTheByteLimit) {
  constexpr size_t kRowCount = 4200;
  const auto path = directory_.path() / "a.fbin";
  ASSERT_TRUE(WriteVectors(path, Matrix(kRowCount, 4096)).ok());
  WriteInput input =
      WriteInput::Open(
          {.files = {MakeLocalFile(path.string())}, .first_row_id = 0, .dimension = 4096})
          .value();
  const size_t row_count = input.ReadRows(kRowCount)->ids.size();
  constexpr size_t kRowBytes = sizeof(uint64_t) + 4096 * sizeof(float);
  EXPECT_LT(row_count * kRowBytes, kMaxWriteRequestBytes);
  EXPECT_GT((row_count + 2) * kRowBytes, kMaxWriteRequestBytes);
  EXPECT_EQ(input.ReadRows(kRowCount)->ids.size(), kRowCount - row_count);
}

TEST_F(WriteInputTest, UpdateRefusesFilesWithDifferentAttributes) {
  WriteInputOptions options{.files = {WriteFile("a.jsonl", R"({"id": 1, "price": 2})"),
                                      WriteFile("b.jsonl", R"({"id": 2, "active": true})")},
                            .attributes = {{"price", "integer"}, {"active", "boolean"}}};
  EXPECT_THAT(WriteInput::Open(options).status().message(), HasSubstr("different attributes"));
  options.attribute_columns = std::vector<std::string>{"price"};
  EXPECT_THAT(WriteInput::Open(options).status().message(),
              HasSubstr("b.jsonl: no column is named 'price'"));
}

}  // namespace
}  // namespace flashvec
