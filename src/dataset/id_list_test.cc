#include "dataset/id_list.h"

#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

using testing::ElementsAre;
using IdListTest = ReaderFixture;

TEST_F(IdListTest, ReadsTextAsItIsSaved) {
  for (const char* text :
       {"7\n-1", "\xef\xbb\xbf 7 \r\n\r\n18446744073709551615\r\n", "# a, b\n7\n# c\n-1\n",
        "item_id\n7\n-1\n", ",item_id\n0,7\n1,-1\n", "Reason; ID\n\"a;\nb\"; \"7\"\n;\nc;-1\n",
        "id\tcount\n7\t1\n \n-1\t2\n"}) {
    SCOPED_TRACE(text);
    ASSERT_OK_AND_ASSIGN(const auto ids, ReadIdList(WriteFile("ids.txt", text)));
    EXPECT_THAT(ids, ElementsAre(7, UINT64_MAX));
  }
  EXPECT_THAT(ReadIdList(WriteFile("ids", "7")).value(), ElementsAre(7));
  EXPECT_THAT(ReadIdList(WriteFile("ids", "id")).value(), ElementsAre());
  EXPECT_THAT(ReadIdList(WriteFile("a.csv", "id,item\n1,7"), {"item"}).value(), ElementsAre(7));
}

TEST_F(IdListTest, RefusesAmbiguousAndMalformedText) {
  const std::pair<std::string, const char*> cases[] = {
      {"user_id,item_id\n1,2\n", "set --id-column; the columns are 'user_id', 'item_id'"},
      {"\n", "the file is empty"},
      {"1,2\n3,4\n", "2 fields and no header"},
      {"1,spam\n", "2 fields and no header"},
      {"12x\n7\n", "a.csv: Row #1: id '12x'"},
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
