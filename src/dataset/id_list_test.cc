#include "dataset/id_list.h"

#include <arrow/api.h>
#include <arrow/json/from_string.h>

#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

using testing::ElementsAre;
using IdListTest = ReaderFixture;

IdListOptions CreateOptions(const IndexColumns& index) {
  return {.read_index_columns = [index] { return index; }};
}

TEST_F(IdListTest, RefusesALineThatMayBeACommentOrARow) {
  for (const char* text :
       {"reason,id\nspam,7\n# spam,21\n", "title,id\n# 1 Best Seller,7\nb,8\n"}) {
    EXPECT_THAT(ReadIdList(WriteFile("ids.csv", text)), IsInvalid("may be a comment or a row"));
  }
}

TEST_F(IdListTest, RefusesAFirstRowThatMayBeTheHeaderOfAnUnnamedSeries) {
  for (const char* text : {"0\n17\n", "0\r\n", "0\n1\n7\n", "0\n1\n2\n9"}) {
    for (const char* name : {"ids.CSV", "ids.txt", "ids"}) {
      EXPECT_THAT(ReadIdList(WriteFile(name, text)), IsInvalid("--id-column 0"));
      EXPECT_EQ(ReadIdList(WriteFile(name, text), {.has_no_header = true})->front(), 0U);
    }
  }
  const InputFile file = WriteFile("ids.txt", "0\n1\n2\n9");
  EXPECT_THAT(ReadIdList(file, {.has_no_header = true}).value(), ElementsAre(0, 1, 2, 9));
  EXPECT_THAT(ReadIdList(file, {"0"}).value(), ElementsAre(1, 2, 9));
  EXPECT_THAT(ReadIdList(WriteFile("ids.csv", "0\n7\n0")).value(), ElementsAre(0, 7, 0));
  EXPECT_THAT(ReadIdList(WriteFile("ids.csv", "id\n0\n7")).value(), ElementsAre(0, 7));
}

TEST_F(IdListTest, RefusesAnIdColumnThatAFileWithoutAHeaderLacks) {
  const InputFile file = WriteFile("ids.txt", "2027\n7\n");
  EXPECT_THAT(ReadIdList(file, {"item_id"}), IsInvalid("no header names the column 'item_id'"));
  EXPECT_THAT(ReadIdList(file, {"0"}).value(), ElementsAre(2027, 7));
}

TEST_F(IdListTest, IgnoresAPandasRangeFromZeroOnlyBesideTheIdColumn) {
  const auto write_frame = [&](const std::string& column_name) {
    const auto metadata = arrow::key_value_metadata(
        {"pandas"}, {R"({"index_columns": [{"name": null, "start": 0, "stop": 2, "step": 1}]})"});
    const auto table =
        arrow::Table::Make(arrow::schema({arrow::field(column_name, arrow::int64())}, metadata),
                           {*arrow::json::ArrayFromJSONString(arrow::int64(), "[70, 90]")});
    return WriteFile("ids.parquet", EncodeParquet(*table, 2));
  };
  const InputFile prices = write_frame("price");
  EXPECT_THAT(ReadIdList(prices), IsInvalid("set --id-column"));
  EXPECT_THAT(ReadIdList(prices, {"__index_level_0__"}).value(), ElementsAre(0, 1));
  EXPECT_THAT(ReadIdList(prices, {"price"}).value(), ElementsAre(70, 90));
  EXPECT_THAT(ReadIdList(write_frame("ID")).value(), ElementsAre(70, 90));
  for (const char* name : {"seller_id", "item_id", "videoId", "ITEM_IDS", "item", "SKU"}) {
    const InputFile file = write_frame(name);
    EXPECT_THAT(ReadIdList(file), IsInvalid("set --id-column")) << name;
    EXPECT_THAT(ReadIdList(file, CreateOptions({.id_column = name})).value(), ElementsAre(70, 90));
  }
}

TEST_F(IdListTest, MatchesTheColumnsOfATableWithThoseOfTheIndex) {
  IndexColumns index{
      .id_column = "sku", .may_have_unused_id_column = true, .attribute_names = {"seller"}};
  const auto read_ids = [&](std::string_view text) {
    return ReadIdList(WriteFile("ids.csv", text), CreateOptions(index));
  };
  for (const char* text : {"id,sku\n1,7", ",sku\n0,7", "item\n7", "item,\n7,"}) {
    EXPECT_THAT(read_ids(text).value(), ElementsAre(7)) << text;
  }
  EXPECT_THAT(read_ids("seller\n7"), IsInvalid("is an attribute"));
  for (const char* text : {"id,seller\n1,7", "id\n7", ",id\n0,7"}) {
    EXPECT_THAT(read_ids(text), IsInvalid("pass --id-column id")) << text;
  }
  index.may_have_unused_id_column = false;
  EXPECT_THAT(read_ids("id\n7").value(), ElementsAre(7));
  EXPECT_THAT(read_ids(",id\n0,7").value(), ElementsAre(7));
  EXPECT_THAT(read_ids("id,seller\n1,7").value(), ElementsAre(1));
}

TEST_F(IdListTest, NeedsTheColumnsOfTheIndexOnlyForAnAmbiguousTable) {
  IdListOptions options{.read_index_columns = [] { return absl::UnavailableError("no leader"); }};
  EXPECT_OK(ReadIdList(WriteFile("ids.csv", "7"), options));
  const InputFile column = WriteFile("column.csv", "id\n7");
  EXPECT_TRUE(absl::IsUnavailable(ReadIdList(column, options).status()));
  EXPECT_OK(
      ReadIdList(column, {.read_index_columns = [] { return absl::NotFoundError("no version"); }}));
  const InputFile table = WriteFile("ids.csv", "id,sku\n1,7");
  EXPECT_TRUE(absl::IsUnavailable(ReadIdList(table, options).status()));
  options.id_column = "sku";
  EXPECT_THAT(ReadIdList(table, options).value(), ElementsAre(7));
}

TEST_F(IdListTest, ReadsTextAsItIsSaved) {
  for (const char* text :
       {"7\n-1", "\xef\xbb\xbf 7 \r\n\r\n18446744073709551615\r\n", "# a, b\n7\n# c\n-1\n",
        "item_id\n7\n-1\n", ",id\n0,7\n1,-1\n", "Reason; ID\n\"a;\nb\"; \"7\"\n;\nc;-1\n",
        "id\tcount\n7\t1\n \n-1\t2\n", "7\r-1\r", "7\n# see,\"ticket\n-1\n",
        "id,count\n7,1\n# 21,2\n-1,3\n", "# day, source\nid,reason\n7,a\n# 21,b\n-1,c\n",
        "id,title\n7,27\" monitor\n-1,\"New\" edition\n",
        "id,note\n7,\"a \"\"b\"\",\n12\n# c\"\n-1,d\n",
        "note\ttitle\tid\n\t# 1\t7\n\"# 2\"\t\t-1\n"}) {
    SCOPED_TRACE(text);
    ASSERT_OK_AND_ASSIGN(const auto ids, ReadIdList(WriteFile("ids.txt", text)));
    EXPECT_THAT(ids, ElementsAre(7, UINT64_MAX));
  }
  EXPECT_THAT(ReadIdList(WriteFile("ids", "7")).value(), ElementsAre(7));
  EXPECT_THAT(ReadIdList(WriteFile("ids", "id")).value(), ElementsAre());
  EXPECT_THAT(ReadIdList(WriteFile("a.csv", "id,item\n1,7"), {"item"}).value(), ElementsAre(7));
  EXPECT_THAT(ReadIdList(WriteFile("a.csv", "item_id\n")).value(), ElementsAre());
  EXPECT_THAT(ReadIdList(WriteFile("a.csv", "sku\n"), {"sku"}).value(), ElementsAre());
  EXPECT_THAT(ReadIdList(WriteFile("a.csv", "0\n7\n"), {"0"}).value(), ElementsAre(7));
}

TEST_F(IdListTest, RefusesAmbiguousAndMalformedText) {
  const std::pair<std::string, const char*> cases[] = {
      {"user_id,item_id\n1,2\n", "set --id-column; the columns are 'user_id', 'item_id'"},
      {"id\ttitle\n1\t\"Limited\n2\tb\n", "Row #2: a double quote is not closed"},
      {"id,title\n1,\"Limited\n2,27\" monitor\n3,c\n", "Row #2: a double quote is not closed"},
      {"id,title\n1,\"Limited\n2,monitor 27\"\n3,c\n", "Row #2: a double quote is not closed"},
      {"title,id\n\"Limited,1\nmonitor 27\",2\n", "Row #2: a double quote is not closed"},
      {"ERROR: permission denied\n", "no ids"},
      {"Invalid id\n", "no ids"},
      {"null\n", "no ids"},
      {"[7]\n", "id '[7]'"},
      {",is_paid\n0,1\n1,0\n", "set --id-column"},
      {",seller_id\n17,1\n23,2\n", "set --id-column"},
      {",seller_id\n0,700\n1,701\n", "set --id-column"},
      {"\n", "the file is empty"},
      {"1,2\n3,4\n", "2 fields and no header"},
      {"1,spam\n", "2 fields and no header"},
      {"12x\n7\n", "a.csv: Row #1: id '12x'"},
      {"１２\n7\n", "a.csv: Row #1: id"},
      {"B00123\n7\n", "id 'B00123'"},
      {"id\n1.23457E+18\n", "Row #2: id '1.23457E+18'"},
      {"id\n7\n1,234\n", "Expected 1 columns, got 2"},
      {"id,reason\n,spam\n", "id ''"},
      {std::string("\xff\xfe"
                   "7\0",
                   4),
       "UTF-16"},
  };
  for (const auto& [text, message] : cases) {
    EXPECT_THAT(ReadIdList(WriteFile("a.csv", text)), IsInvalid(message));
  }
  EXPECT_THAT(ReadIdList(WriteFile("a.csv", "1\n2\n3"), {.max_id_count = 2}),
              IsInvalid("limit of 2 ids"));
}

}  // namespace
}  // namespace flashvec
