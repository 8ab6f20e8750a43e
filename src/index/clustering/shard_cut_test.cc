#include "index/clustering/shard_cut.h"

#include <gmock/gmock.h>

#include "index/kernels/kmeans.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::Ge;
using ::testing::Le;
using ::testing::SizeIs;

void AddEdge(PartitionVertex& source, uint32_t target) {
  pb::PartitionEdge& edge = source.edges.emplace_back();
  edge.set_partition(target);
  edge.set_weight(4'000'000'000);
}

// A torus with edges in one direction only, and weights whose sum overflows 32 bits.
std::vector<PartitionVertex> MakeTorus(uint32_t side) {
  std::vector<PartitionVertex> partitions(side * side);
  for (uint32_t i = 0; i < partitions.size(); ++i) {
    partitions[i].weight = uint64_t{1} << 40;
    AddEdge(partitions[i], i / side * side + (i + 1) % side);
    AddEdge(partitions[i], (i + side) % partitions.size());
  }
  return partitions;
}

TEST(ShardCutTest, BalancesShardsAndCutsFewEdges) {
  const std::vector<PartitionVertex> partitions = MakeTorus(40);
  ASSERT_OK_AND_ASSIGN(const std::vector<uint32_t> shards, CutShards(partitions, 16));
  EXPECT_THAT(ListClusterMembers(shards, 16), Each(SizeIs(AllOf(Ge(90), Le(105)))));
  size_t cut_count = 0;
  for (size_t i = 0; i < partitions.size(); ++i) {
    for (const auto& edge : partitions[i].edges) cut_count += shards[i] != shards[edge.partition()];
  }
  EXPECT_LT(cut_count, 480U);  // Square shards cut 320 edges, random ones 3,000.
  EXPECT_EQ(CutShards(partitions, 16).value(), shards);
}

TEST(ShardCutTest, LeavesNoShardEmpty) {
  std::vector<PartitionVertex> partitions = MakeTorus(5);
  for (const uint32_t shard_count : {1, 2, 6, 25}) {
    EXPECT_THAT(ListClusterMembers(CutShards(partitions, shard_count).value(), shard_count),
                Each(SizeIs(Ge(1))));
  }
  partitions.assign(40, {});
  EXPECT_THAT(ListClusterMembers(CutShards(partitions, 4).value(), 4), Each(SizeIs(Ge(1))));
}

TEST(ShardCutTest, AcceptsMoreShardsThanPartitions) {
  EXPECT_THAT(CutShards(MakeTorus(2), 9).value(), ::testing::UnorderedElementsAre(0, 1, 2, 3));
}

TEST(ShardCutTest, RejectsEdgeToMissingPartition) {
  std::vector<PartitionVertex> partitions = MakeTorus(2);
  AddEdge(partitions[1], 4);
  EXPECT_THAT(CutShards(partitions, 2), IsError(absl::StatusCode::kInvalidArgument, "partition 4"));
}

}  // namespace
}  // namespace flashvec
