#include "index/clustering/shard_overlap.h"

#include <algorithm>
#include <array>
#include <bit>

#include <gmock/gmock.h>

#include "util/random.h"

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

// A query needs the even groups of 3 x 3 partitions. Half of the queries fall into a sixteenth of
// the torus.
std::vector<HomeKey> DrawQueries(size_t count, uint64_t seed) {
  Random random(seed);
  std::vector<HomeKey> queries(count);
  for (size_t i = 0; i < count; ++i) {
    const uint32_t range = i % 2 == 0 ? kSide / 4 : kSide;
    const uint32_t row = random.NextBits() % range;
    const uint32_t column = random.NextBits() % range;
    queries[i].hash = random.NextBits();
    for (const uint32_t j : {4, 1, 3, 5, 7, 0, 2, 6, 8}) {
      for (const uint32_t group : {0, 2}) {
        queries[i].groups.push_back({GetPartition(row + j / 3, column + j % 3), group});
      }
    }
  }
  return queries;
}

ShardMap::ShardManifests Design(size_t query_count, double overlap) {
  static constexpr std::array<uint32_t, 4> kGroupSizes = {1, 1, 1, 1};
  const ShardDesignInput input = {
      .partitions = CreatePartitions(),
      .group_sizes = std::vector<std::span<const uint32_t>>(size_t{kSide} * kSide, kGroupSizes),
      .queries = DrawQueries(query_count, /*seed=*/1)};
  return DesignShards(input, kShardCount, overlap).value();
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
    const auto is_at_home = [&](GroupId group) { return map.FindShard({home}, group).has_value(); };
    if (std::ranges::all_of(query.groups, is_at_home)) outcome.single_shard_share += share;
  }
  outcome.max_load = std::ranges::max(loads);
  return outcome;
}

TEST(DesignShardsTest, OverlapKeepsSkewedQueriesOnOneShardAndBalancesThem) {
  const Outcome disjoint = RouteUnseenQueries(Design(20'000, 1));
  EXPECT_LT(disjoint.single_shard_share, 0.7);
  EXPECT_GT(disjoint.max_load, 2);
  const Outcome overlapping = RouteUnseenQueries(Design(20'000, 3));
  EXPECT_GT(overlapping.single_shard_share, 0.95);
  EXPECT_LT(overlapping.max_load, 1.25);
}

TEST(DesignShardsTest, SpendsTheOverlapOnTheGroupsThatQueriesNeed) {
  int group_count = 0;
  int unneeded_count = 0;
  uint64_t estimated_list_count = 0;
  for (const pb::ShardManifest& shard : Design(20'000, 1.2)) {
    estimated_list_count += shard.estimated_list_count();
    for (const GroupMask mask : shard.group_masks()) {
      group_count += std::popcount(mask & 0b1111);
      if (mask != kAllGroups) unneeded_count += std::popcount(mask & 0b1010);
    }
  }
  EXPECT_NEAR(group_count, 1.2 * 4 * kSide * kSide, kShardCount);
  EXPECT_EQ(estimated_list_count, 25U * group_count);
  // Of 819 added groups. Only a shard that has all the groups its queries need adds others.
  EXPECT_LT(unneeded_count, 80);
}

TEST(DesignShardsTest, FollowsTheEdgesWithoutQueries) {
  EXPECT_GT(RouteUnseenQueries(Design(0, 2)).single_shard_share, 0.95);
}

}  // namespace
}  // namespace flashvec
