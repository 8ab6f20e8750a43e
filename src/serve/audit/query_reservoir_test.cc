#include "serve/audit/query_reservoir.h"

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using testing::ElementsAre;
using Query = std::vector<float>;

TimePoint GetTime(int seconds) { return TimePoint(std::chrono::seconds(seconds)); }

TEST(QueryReservoirTest, KeepsTheMostRecentlySeenDistinctQueries) {
  QueryReservoir reservoir(3);
  int seconds = 0;
  for (const float value : {1, 2, 3, 1, 1, 4}) reservoir.AddQuery(Query{value}, GetTime(++seconds));
  EXPECT_THAT(reservoir.GetNewestQueries(10, GetTime(0)).values(), ElementsAre(4, 1, 3));
  EXPECT_THAT(reservoir.GetNewestQueries(1, GetTime(0)).values(), ElementsAre(4));
  EXPECT_THAT(reservoir.GetNewestQueries(10, GetTime(5)).values(), ElementsAre(4, 1));
}

TEST(QueryReservoirTest, DropsQueriesOfAnEarlierDimension) {
  QueryReservoir reservoir(3);
  reservoir.AddQuery(Query{1}, GetTime(1));
  reservoir.AddQuery(Query{2, 3}, GetTime(2));
  const pb::LiveQueries queries = reservoir.GetNewestQueries(10, GetTime(0));
  EXPECT_EQ(queries.dimension(), 2U);
  EXPECT_THAT(queries.values(), ElementsAre(2, 3));
}

TEST(QueryReservoirTest, LimitsItsBytes) {
  QueryReservoir reservoir(6000);
  for (int i = 0; i < 1000; ++i) reservoir.AddQuery(Query(4096, i), GetTime(1));
  EXPECT_EQ(reservoir.GetNewestQueries(6000, GetTime(0)).values_size() * sizeof(float), 12U << 20);
}

}  // namespace
}  // namespace flashvec
