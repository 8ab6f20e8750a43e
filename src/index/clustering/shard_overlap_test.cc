#include "index/clustering/shard_overlap.h"

#include <algorithm>

#include <gmock/gmock.h>

#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr uint32_t kSide = 32;
constexpr uint32_t kShardCount = 16;

// The partitions form a torus.
uint32_t GetPartition(uint32_t row, uint32_t column) {
  return row % kSide * kSide + column % kSide;
}

std::vector<PartitionVertex> CreatePartitions() {
  std::vector<PartitionVertex> partitions(size_t{kSide} * kSide, {.weight = 100});
  for (uint32_t i = 0; i < partitions.size(); ++i) {
    for (const uint32_t row_step : {kSide - 1, 0U, 1U}) {
      for (const uint32_t column_step : {kSide - 1, 0U, 1U}) {
        pb::PartitionEdge& edge = partitions[i].edges.emplace_back();
        edge.set_partition(GetPartition(i / kSide + row_step, i + column_step));
        edge.set_weight(1);
      }
    }
  }
  return partitions;
}

// A query needs 3 x 3 partitions. Half of the queries fall into a sixteenth of the torus.
std::vector<HomeKey> DrawQueries(size_t count, uint64_t seed) {
  Random random(seed);
  std::vector<HomeKey> queries(count);
  for (size_t i = 0; i < count; ++i) {
    const uint32_t range = i % 2 == 0 ? kSide / 4 : kSide;
    const uint32_t row = random.NextBits() % range;
    const uint32_t column = random.NextBits() % range;
    queries[i].hash = random.NextBits();
    for (uint32_t j = 0; j < 9; ++j)
      queries[i].weights.Add(GetPartition(row + j / 3, column + j % 3), 1);
  }
  return queries;
}

struct Outcome {
  double single_shard_share = 0;
  double max_load = 0;  // Relative to the mean.
};

Outcome RouteUnseenQueries(const ShardMap::ShardManifests& shards) {
  const ShardMap map = ShardMap::Create(shards, kSide * kSide).value();
  std::vector<int32_t> penalties;
  for (const pb::ShardManifest& shard : shards) penalties.push_back(shard.home_penalty());
  const std::vector<HomeKey> queries = DrawQueries(20'000, /*seed=*/2);
  const double share = 1.0 / static_cast<double>(queries.size());
  std::vector<double> loads(shards.size());
  Outcome outcome;
  for (const HomeKey& query : queries) {
    const uint32_t home = ChooseHome(map.ListHomeCandidates(query), penalties);
    loads[home] += share * kShardCount;
    if (map.FindCover(home, query.weights, 0).size() == 1) outcome.single_shard_share += share;
  }
  outcome.max_load = std::ranges::max(loads);
  return outcome;
}

TEST(DesignShardsTest, OverlapKeepsSkewedQueriesOnOneShardAndBalancesThem) {
  const std::vector<HomeKey> sample = DrawQueries(20'000, /*seed=*/1);
  ASSERT_OK_AND_ASSIGN(const auto disjoint,
                       DesignShards(CreatePartitions(), sample, kShardCount, 1));
  ASSERT_OK_AND_ASSIGN(const auto overlapping,
                       DesignShards(CreatePartitions(), sample, kShardCount, 3));
  EXPECT_LT(RouteUnseenQueries(disjoint).single_shard_share, 0.7);
  EXPECT_GT(RouteUnseenQueries(disjoint).max_load, 2);
  EXPECT_GT(RouteUnseenQueries(overlapping).single_shard_share, 0.95);
  EXPECT_LT(RouteUnseenQueries(overlapping).max_load, 1.25);
}

TEST(DesignShardsTest, StaysWithinTheOverlap) {
  const std::vector<HomeKey> sample = DrawQueries(20'000, /*seed=*/1);
  for (const double overlap : {1.0, 1.2, 2.0, 3.0}) {
    ASSERT_OK_AND_ASSIGN(const auto shards,
                         DesignShards(CreatePartitions(), sample, kShardCount, overlap));
    int partition_count = 0;
    for (const pb::ShardManifest& shard : shards) partition_count += shard.partitions_size();
    EXPECT_LE(partition_count, overlap * kSide * kSide);
  }
}

TEST(DesignShardsTest, FollowsTheEdgesWithoutQueries) {
  ASSERT_OK_AND_ASSIGN(const auto shards, DesignShards(CreatePartitions(), {}, kShardCount, 2));
  EXPECT_GT(RouteUnseenQueries(shards).single_shard_share, 0.95);
}

}  // namespace
}  // namespace flashvec
