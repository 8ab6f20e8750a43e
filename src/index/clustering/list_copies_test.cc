#include "index/clustering/list_copies.h"

#include <cmath>

#include <gtest/gtest.h>

#include "index/clustering/shard_scheme.h"

namespace flashvec {
namespace {

constexpr double kVectorCount = 1e7;

// An index whose rows are all hot, with precise lists.
CopyCostInputs MakeInputs(double visited_share) {
  return {.node_count = 20,
          .min_replica_count = 2,
          .available_bytes = 1150 * kVectorCount,
          .hot_bytes_per_copy = 44 * kVectorCount,
          .cold_bytes = 110 * kVectorCount,
          .visited_bytes_per_copy = visited_share * 44 * kVectorCount};
}

ShardScheme ChooseScheme(const CopyCostInputs& inputs, double copies) {
  return ChooseShardScheme(
      inputs.node_count, inputs.min_replica_count,
      inputs.available_bytes / (copies * inputs.hot_bytes_per_copy + inputs.cold_bytes));
}

TEST(ChooseCheapestCopiesTest, SmallQueriesKeepTheThirdReplica) {
  for (const double visited_share : {0.0, 0.01, 0.04}) {
    EXPECT_EQ(ChooseCheapestCopies(MakeInputs(visited_share), 4, 8), 4) << visited_share;
  }
  EXPECT_EQ(ChooseScheme(MakeInputs(0), 4).GetReplicaCount(5), 3);
}

TEST(ChooseCheapestCopiesTest, LargeQueriesTradeTheThirdReplicaForCopies) {
  const CopyCostInputs inputs = MakeInputs(0.2);
  const double copies = ChooseCheapestCopies(inputs, 4, 8);
  EXPECT_EQ(copies, 8);
  EXPECT_EQ(ChooseScheme(inputs, copies).shard_count, 20);
}

TEST(ChooseCheapestCopiesTest, LeavesSpaceForTheRequiredReplicasAndForOverlap) {
  CopyCostInputs inputs = MakeInputs(1);
  const double copies = ChooseCheapestCopies(inputs, 4, 100);
  EXPECT_GT(copies, 7);
  EXPECT_GT(ChooseScheme(inputs, copies).overlap, 1.2);
  inputs.min_replica_count = 3;
  EXPECT_LT(ChooseCheapestCopies(inputs, 4, 8), 5);
  inputs.min_replica_count = 4;
  EXPECT_EQ(ChooseCheapestCopies(inputs, 4, 8), 4);
}

TEST(ChooseCheapestCopiesTest, FewHotRowsGetCopiesBesideThreeReplicas) {
  CopyCostInputs inputs = MakeInputs(0.1);
  inputs.hot_bytes_per_copy /= 10;
  const double copies = ChooseCheapestCopies(inputs, 4, 8);
  EXPECT_EQ(copies, 8);
  EXPECT_EQ(ChooseScheme(inputs, copies).GetReplicaCount(5), 3);
}

TEST(ChooseCheapestCopiesTest, QueriesThatStayOnOneNodeKeepDoingSo) {
  CopyCostInputs inputs = MakeInputs(1);
  // A node has room for 39 bytes of hot lists for each vector.
  inputs.hot_bytes_per_copy = 7 * kVectorCount;
  EXPECT_EQ(ChooseCheapestCopies(inputs, 4, 8), 5.5);
  inputs.hot_bytes_per_copy = 15 * kVectorCount;
  EXPECT_EQ(ChooseCheapestCopies(inputs, 4, 8), 4);
}

TEST(ChooseCheapestCopiesTest, KeepsMinCopiesAboveMaxCopies) {
  EXPECT_EQ(ChooseCheapestCopies(MakeInputs(1), HUGE_VAL, 8), HUGE_VAL);
}

}  // namespace
}  // namespace flashvec
