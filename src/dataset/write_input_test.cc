#include "dataset/write_input.h"

#include <numeric>

#include <gmock/gmock.h>

#include "dataset/testing/reader_fixture.h"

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
