#include "index/routing/shard_map.h"

#include <map>

#include <gmock/gmock.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;
using ::testing::Gt;
using ::testing::Pair;

absl::StatusOr<ShardMap> CreateMap(const std::vector<std::vector<uint32_t>>& shards,
                                   uint32_t partition_count) {
  ShardMap::ShardManifests manifests;
  for (const std::vector<uint32_t>& partitions : shards) {
    manifests.Add()->mutable_partitions()->Assign(partitions.begin(), partitions.end());
  }
  return ShardMap::Create(manifests, partition_count);
}

PartitionWeights CreateWeights(const std::vector<uint64_t>& weight_by_partition) {
  PartitionWeights weights;
  for (uint32_t i = 0; i < weight_by_partition.size(); ++i) weights.Add(i, weight_by_partition[i]);
  return weights;
}

TEST(ShardMapTest, RejectsInvalidShards) {
  constexpr auto kDataLoss = absl::StatusCode::kDataLoss;
  EXPECT_THAT(CreateMap({{0}, {2}}, 3), IsError(kDataLoss, "partition 1 is in no shard"));
  EXPECT_THAT(CreateMap({{0, 1, 1}}, 2), IsError(kDataLoss, "ascending"));
  EXPECT_THAT(CreateMap({{0, 1, 2}}, 2), IsError(kDataLoss, "below 2"));
  ShardMap::ShardManifests manifests;
  manifests.Add()->set_home_penalty(kFullCoverage + 1);
  EXPECT_THAT(ShardMap::Create(manifests, 0), IsError(kDataLoss, "home_penalty is 65537"));
}

TEST(ShardMapTest, CoverAddsShardsUntilOnlyTheSkippedShareRemains) {
  ASSERT_OK_AND_ASSIGN(const ShardMap map, CreateMap({{0}, {1}, {0, 1, 2}, {3}}, 4));
  const PartitionWeights weights = CreateWeights({70, 15, 10, 5});
  EXPECT_THAT(map.FindCover(0, weights, 0.31), ElementsAre(0));
  EXPECT_THAT(map.FindCover(0, weights, 0.06), ElementsAre(0, 2));
  EXPECT_THAT(map.FindCover(0, weights, 0), ElementsAre(0, 2, 3));
}

TEST(ShardMapTest, PartitionBelongsToTheFirstShardOfTheCover) {
  ASSERT_OK_AND_ASSIGN(const ShardMap map, CreateMap({{0, 1}, {1, 2}, {3}}, 4));
  EXPECT_THAT(map.GetShards(1), ElementsAre(0, 1));
  EXPECT_EQ(map.FindShard({1, 0}, 1), 1U);
  EXPECT_EQ(map.FindShard({1, 0}, 0), 0U);
  EXPECT_EQ(map.FindShard({1, 0}, 3), std::nullopt);
}

TEST(ShardMapTest, SkipsLowRankedGroupsFirst) {
  ASSERT_OK_AND_ASSIGN(const ShardMap map, CreateMap({{0}, {1}, {2}, {3}}, 4));
  std::vector<ScoredGroup> groups(100);
  groups[0].id.partition = 1;
  groups[98].id.partition = 2;
  groups[99].id.partition = 3;
  EXPECT_THAT(map.FindGroupCover(0, groups, {.max_skipped_share = 0.05}), ElementsAre(0, 1));
  EXPECT_THAT(map.FindGroupCover(0, groups, {.max_skipped_share = 0.0015}), ElementsAre(0, 1, 2));
  EXPECT_THAT(map.FindGroupCover(0, groups, {}), ElementsAre(0, 1, 2, 3));
  // The best group has 16% of the weight of the best 48.
  EXPECT_THAT(map.FindGroupCover(0, groups, {0.05, 0.2, 48}), ElementsAre(0));
  EXPECT_THAT(map.FindGroupCover(0, groups, {0.05, 0.1, 48}), ElementsAre(0, 1));
}

TEST(ShardMapTest, HomeIsTheBestCoveringShardAndPenaltiesDivideTies) {
  ASSERT_OK_AND_ASSIGN(const ShardMap map, CreateMap({{0}, {0, 1}, {0, 1}}, 2));
  const auto count_homes = [&](const std::vector<int32_t>& penalties) {
    std::map<uint32_t, int> counts;
    for (uint64_t hash = 0; hash < 1000; ++hash) {
      ++counts[ChooseHome(map.ListHomeCandidates({CreateWeights({80, 20}), hash}), penalties)];
    }
    return counts;
  };
  EXPECT_THAT(count_homes({0, 0, 0}), ElementsAre(Pair(1, Gt(400)), Pair(2, Gt(400))));
  EXPECT_THAT(count_homes({0, kFullCoverage / 50, 0}),
              ElementsAre(Pair(1, Gt(100)), Pair(2, Gt(750))));
  EXPECT_THAT(count_homes({0, kFullCoverage, kFullCoverage}), ElementsAre(Pair(0, 1000)));
}

}  // namespace
}  // namespace flashvec
