#include "serve/audit/query_reservoir.h"

#include <array>
#include <chrono>
#include <numeric>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using std::chrono::hours;
using std::chrono::milliseconds;

// A query is {kind, serial number}.
class QueryReservoirTest : public testing::Test {
 protected:
  void AddQuery(int kind, int serial_number, Duration delay = {}) {
    now_ += delay;
    const std::array query = {static_cast<float>(kind), static_cast<float>(serial_number)};
    reservoir_.AddQuery(query, /*request_count=*/1, now_, random_);
  }

  double GetWeightShare(int kind, size_t max_query_count = 1000) const {
    const pb::LiveQueries queries = reservoir_.GetQueries(max_query_count, now_);
    EXPECT_EQ(queries.weights().size(), max_query_count);
    double weight = 0;
    for (int row = 0; row < queries.weights().size(); ++row) {
      if (static_cast<int>(queries.values(2 * row)) == kind) weight += queries.weights(row);
    }
    return weight / std::accumulate(queries.weights().begin(), queries.weights().end(), 0.0);
  }

  // A weight that was not a logarithm would overflow at this uptime.
  TimePoint now_{hours(24 * 1000)};
  Random random_{1};
  QueryReservoir reservoir_{1000, hours(6)};
};

TEST_F(QueryReservoirTest, BurstDoesNotDisplaceEarlierTraffic) {
  for (int i = 0; i < 100'000; ++i) AddQuery(0, i, milliseconds(10));
  for (int i = 0; i < 3'500; ++i) AddQuery(1, i, milliseconds(10));
  EXPECT_NEAR(GetWeightShare(1), 0.034, 0.02);
}

TEST_F(QueryReservoirTest, WeightHalvesInOneHalfLife) {
  for (int i = 0; i < 10'000; ++i) AddQuery(0, i);
  now_ += hours(6);
  for (int i = 0; i < 10'000; ++i) AddQuery(1, i);
  EXPECT_NEAR(GetWeightShare(0), 1.0 / 3, 0.05);
}

TEST_F(QueryReservoirTest, PopularQueryHasOneRowWithItsShareOfTheRequests) {
  for (int i = 0; i < 50'000; ++i) {
    AddQuery(0, i);
    AddQuery(1, 0);
  }
  EXPECT_NEAR(GetWeightShare(1), 0.5, 0.03);
  EXPECT_NEAR(GetWeightShare(1, /*max_query_count=*/200), 0.5, 0.06);
}

TEST_F(QueryReservoirTest, NewDimensionReplacesAllQueries) {
  AddQuery(0, 0);
  reservoir_.AddQuery(std::array{7.0F}, /*request_count=*/3, now_, random_);
  const pb::LiveQueries queries = reservoir_.GetQueries(10, now_);
  EXPECT_THAT(queries.values(), testing::ElementsAre(7));
  EXPECT_THAT(queries.weights(), testing::ElementsAre(testing::FloatEq(3)));
}

}  // namespace
}  // namespace flashvec
