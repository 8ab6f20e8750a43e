#include "bench/trace.h"

#include <fstream>

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

absl::StatusOr<std::vector<BenchRequest>> ParseTrace(const std::string& text, double speed = 1) {
  const TemporaryDirectory directory;
  std::ofstream(directory.path() / "trace.csv") << text;
  return ReadTrace(directory.path() / "trace.csv", speed, /*query_count=*/1000);
}

TEST(TraceTest, SortsAndScalesOffsets) {
  ASSERT_OK_AND_ASSIGN(const auto trace,
                       ParseTrace("offset_us,query_index,k\r\n4000,1,10\r\n\r\n2000,2,20\r\n", 2));
  ASSERT_EQ(trace.size(), 2);
  EXPECT_EQ(trace[0].offset, milliseconds(1));
  EXPECT_EQ(trace[0].query_index, 2);
  EXPECT_EQ(trace[0].k, 20);
  EXPECT_EQ(trace[1].offset, milliseconds(2));
}

TEST(TraceTest, SelectsQuotedColumnsByName) {
  ASSERT_OK_AND_ASSIGN(const auto trace,
                       ParseTrace("\"k\",user,offset_us,query_index\n\"7\",\"a,b\",1000.0,5"));
  ASSERT_EQ(trace.size(), 1);
  EXPECT_EQ(trace[0].offset, milliseconds(1));
  EXPECT_EQ(trace[0].query_index, 5);
  EXPECT_EQ(trace[0].k, 7);
}

TEST(TraceTest, AcceptsCommonSpellings) {
  for (const char* text : {"offset_us, query_index, k\n1000, 5, 7\n",
                           "\xef\xbb\xbfOffset_us;Query Index;K\r\n1000;5;7\r\n;;\r\n",
                           "OFFSET_US\tQUERY_INDEX\tK\n1e3\t5.0\t7"}) {
    ASSERT_OK_AND_ASSIGN(const auto trace, ParseTrace(text));
    ASSERT_EQ(trace.size(), 1);
    EXPECT_EQ(trace[0].offset, milliseconds(1));
    EXPECT_EQ(trace[0].query_index, 5);
    EXPECT_EQ(trace[0].k, 7);
  }
}

TEST(TraceTest, NamesTheMalformedRow) {
  constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;
  EXPECT_THAT(ParseTrace("0,0,10\n"), IsError(kInvalid, "offset_us"));
  EXPECT_THAT(ParseTrace("offset_us,query_index,k\n"), IsError(kInvalid, "no requests"));
  for (const std::string row :
       {"-1,0,1", "nan,0,1", "1e300,0,1", "0,0", "0,x,1", "0,,1", "0,1000,1"}) {
    EXPECT_THAT(ParseTrace("offset_us,query_index,k\n0,0,1\n" + row), IsError(kInvalid, "Row #3"));
  }
}

}  // namespace
}  // namespace flashvec
