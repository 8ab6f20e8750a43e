#include <absl/strings/str_join.h>
#include <arrow/json/from_string.h>
#include <arrow/table.h>

#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

using testing::ElementsAre;
using ParquetReaderTest = ReaderFixture;

struct Column {
  std::string name;
  std::shared_ptr<arrow::DataType> type;
  std::vector<std::string> json_values;
};

std::string EncodeColumns(const std::vector<Column>& columns) {
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const Column& column : columns) {
    fields.push_back(arrow::field(column.name, column.type));
    const std::string json = "[" + absl::StrJoin(column.json_values, ",") + "]";
    arrays.push_back(arrow::json::ArrayFromJSONString(column.type, json).ValueOrDie());
  }
  return EncodeParquet(*arrow::Table::Make(arrow::schema(fields), arrays), /*row_group_size=*/7);
}

// Row i is eight times i, with the id 1000 + i.
std::vector<Column> MakeCountingColumns(const std::shared_ptr<arrow::DataType>& list_type) {
  std::vector<Column> columns = {{"embedding", list_type}, {"id", arrow::int64()}};
  for (int row = 0; row < 30; ++row) {
    columns[0].json_values.push_back("[" + absl::StrJoin(std::vector(8, row), ",") + "]");
    columns[1].json_values.push_back(std::to_string(1000 + row));
  }
  return columns;
}

TEST_F(ParquetReaderTest, MatchesIdsToVectorsForEveryListAndElementType) {
  for (const auto& element :
       {arrow::float16(), arrow::float32(), arrow::float64(), arrow::uint8(), arrow::int8()}) {
    for (const auto& type :
         {arrow::list(element), arrow::large_list(element), arrow::fixed_size_list(element, 8)}) {
      for (const uint64_t max_row_count : {3, 7, 16, 100}) {
        SCOPED_TRACE(type->ToString());
        const InputFile file = WriteFile("a.parquet", EncodeColumns(MakeCountingColumns(type)));
        ASSERT_OK_AND_ASSIGN(const VectorBatch batch, ReadInRanges(file, max_row_count));
        ASSERT_EQ(batch.ids.size(), 30U);
        for (size_t row = 0; row < 30; ++row) {
          EXPECT_EQ(batch.ids[row], 1000 + row);
          EXPECT_EQ(GetValues(batch.vectors.view().SliceRows(row, 1)), std::vector<float>(8, row));
        }
      }
    }
  }
}

TEST_F(ParquetReaderTest, SplitsAtRowGroupsAndSeeksBackward) {
  const InputFile file =
      WriteFile("a.parquet", EncodeColumns(MakeCountingColumns(arrow::list(arrow::float32()))));
  ASSERT_OK_AND_ASSIGN(const auto reader, VectorReader::Open(file, {}));
  EXPECT_THAT(reader->SplitRows(15).value(),
              ElementsAre(RowRange{0, 14}, RowRange{14, 14}, RowRange{28, 2}));
  EXPECT_EQ(reader->SplitRows(4).value()[1], (RowRange{4, 3, 0, true}));
  EXPECT_THAT(reader->ReadRows({20, 2})->ids, ElementsAre(1020, 1021));
  EXPECT_THAT(reader->ReadRows({6, 2})->ids, ElementsAre(1006, 1007));
}

TEST_F(ParquetReaderTest, NamesInvalidRows) {
  const std::tuple<size_t, const char*, const char*> replacements[] = {
      {0, "[1, 2]", "a.parquet: row 17: the dimension is 2, but that of row 0 is 8"},
      {0, "null", "row 17: the embedding is null"},
      {0, "[1, 1, 1, null, 1, 1, 1, 1]", "row 17: component 3 is null"},
      {0, "[1, NaN, 1, 1, 1, 1, 1, 1]", "row 17: component 1 is not finite"},
      {1, "null", "row 17: the id is null"},
  };
  for (const auto& type : {arrow::list(arrow::float32()), arrow::large_list(arrow::float32())}) {
    for (const auto& [column, value, message] : replacements) {
      std::vector<Column> columns = MakeCountingColumns(type);
      columns[column].json_values[17] = value;
      EXPECT_THAT(ReadBytes("a.parquet", EncodeColumns(columns)), IsInvalid(message));
    }
  }
}

TEST_F(ParquetReaderTest, ReadsSignedAndUnsignedIds) {
  const auto read_id = [&](const std::shared_ptr<arrow::DataType>& type, const char* value) {
    return ReadBytes("a.parquet", EncodeColumns({{"id", type, {value}},
                                                 {"v", arrow::list(arrow::float32()), {"[1]"}}}));
  };
  EXPECT_THAT(read_id(arrow::uint64(), "18446744073709551615")->ids, ElementsAre(UINT64_MAX));
  EXPECT_THAT(read_id(arrow::int64(), "-1")->ids, ElementsAre(UINT64_MAX));
  EXPECT_THAT(read_id(arrow::int32(), "-1")->ids, ElementsAre(UINT64_MAX));
  EXPECT_THAT(read_id(arrow::uint32(), "4294967295")->ids, ElementsAre(UINT32_MAX));
  EXPECT_THAT(read_id(arrow::float64(), "1"), IsInvalid("column 'id' has type double"));
  EXPECT_THAT(read_id(arrow::utf8(), "\"a\""), IsInvalid("row 0: id 'a' is not a 64-bit"));
  for (const auto& type :
       {arrow::utf8(), arrow::large_utf8(), arrow::decimal128(38, 0), arrow::decimal256(50, 0),
        arrow::dictionary(arrow::int32(), arrow::utf8())}) {
    SCOPED_TRACE(type->ToString());
    EXPECT_THAT(read_id(type, R"("18446744073709551615")")->ids, ElementsAre(UINT64_MAX));
    EXPECT_THAT(read_id(type, R"("-2")")->ids, ElementsAre(UINT64_MAX - 1));
    EXPECT_THAT(read_id(type, R"("18446744073709551616")"), IsInvalid("not a 64-bit integer"));
  }
  EXPECT_THAT(read_id(arrow::int8(), "65")->ids, ElementsAre(65));
  EXPECT_THAT(read_id(arrow::decimal128(38, 2), R"("7.00")")->ids, ElementsAre(7));
  EXPECT_THAT(read_id(arrow::decimal128(38, 2), R"("7.50")"), IsInvalid("id '7.50'"));
}

TEST_F(ParquetReaderTest, ReadsDenseAndSparseSparkVectors) {
  const auto type = arrow::struct_({{"type", arrow::int8()},
                                    {"size", arrow::int32()},
                                    {"indices", arrow::list(arrow::int32())},
                                    {"values", arrow::list(arrow::float64())}});
  const auto read_rows = [&](const char* last_row) {
    return ReadBytes(
        "a.parquet",
        EncodeColumns(
            {{"id", arrow::int64(), {"7", "8", "9"}},
             {"features", type, {"[0, 3, [1], [5]]", "[1, null, null, [1, 2, 3]]", last_row}}}));
  };
  ASSERT_OK_AND_ASSIGN(const VectorBatch batch, read_rows("[0, 3, [], []]"));
  EXPECT_THAT(GetValues(batch.vectors), ElementsAre(0, 5, 0, 1, 2, 3, 0, 0, 0));
  EXPECT_THAT(batch.ids, ElementsAre(7, 8, 9));
  EXPECT_THAT(read_rows("[0, 3, [3], [1]]"), IsInvalid("row 2: the sparse vector has index 3"));
  EXPECT_THAT(read_rows("[0, 3, [1], [1, 2]]"), IsInvalid("1 indices and 2 values"));
  EXPECT_THAT(read_rows("[0, 4, [1], [1]]"), IsInvalid("row 2: the dimension is 4"));
  EXPECT_THAT(read_rows("[0, null, null, [1, 2, 3]]"), IsInvalid("must have a size"));
  EXPECT_THAT(read_rows("null"), IsInvalid("row 2: the embedding is null"));
}

TEST_F(ParquetReaderTest, SelectsColumnsByName) {
  const auto pair = arrow::struct_({{"a", arrow::int32()}, {"b", arrow::int32()}});
  const std::string bytes = EncodeColumns({{"nested", pair, {"[8, 9]"}},
                                           {"sku", arrow::int64(), {"5"}},
                                           {"image", arrow::list(arrow::float32()), {"[1]"}},
                                           {"title", arrow::list(arrow::float32()), {"[2, 3]"}}});
  ASSERT_OK_AND_ASSIGN(const VectorBatch batch,
                       ReadBytes("a.parquet", bytes, {kL2, "title", "sku"}));
  EXPECT_THAT(GetValues(batch.vectors), ElementsAre(2, 3));
  EXPECT_THAT(batch.ids, ElementsAre(5));
  EXPECT_TRUE(ReadBytes("a.parquet", bytes, {kL2, "image"})->ids.empty());
  EXPECT_THAT(ReadBytes("a.parquet", bytes), IsInvalid("set --embedding-column"));
  EXPECT_THAT(ReadBytes("a.parquet", bytes, {kL2, "sku"}), IsInvalid("no column named 'sku'"));
  EXPECT_THAT(ReadBytes("a.parquet", bytes, {kL2, "title", "key"}),
              IsInvalid("the columns are 'nested', 'sku', 'image', 'title'"));
}

TEST_F(ParquetReaderTest, ReadsAFileWithoutRows) {
  const std::string bytes = EncodeColumns({{"v", arrow::list(arrow::float32())}});
  EXPECT_EQ(ReadBytes("a.parquet", bytes)->vectors.row_count(), 0U);
  const std::string untyped_bytes = EncodeColumns({{"id", arrow::float64()}, {"v", arrow::null()}});
  EXPECT_EQ(ReadBytes("a.parquet", untyped_bytes)->vectors.row_count(), 0U);
}

TEST_F(ParquetReaderTest, ReportsCorruptionAsInvalidInput) {
  std::string bytes = EncodeColumns(MakeCountingColumns(arrow::list(arrow::float32())));
  EXPECT_THAT(ReadBytes("a.parquet", bytes.substr(0, bytes.size() / 2)), IsInvalid("a.parquet"));
  bytes.replace(4, 16, 16, '\xff');
  EXPECT_THAT(ReadBytes("a.parquet", bytes), IsInvalid("at or after row 0"));
}

}  // namespace
}  // namespace flashvec
