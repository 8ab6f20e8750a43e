#include "index/routing/shard_map.h"

#include <map>

#include <gmock/gmock.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;
using ::testing::Gt;
using ::testing::Pair;

constexpr int32_t kFullCoverage = 1 << 16;

absl::StatusOr<ShardMap> CreateMap(const ShardMap::ShardManifests& shards,
                                   uint32_t partition_count) {
  pb::VersionManifest manifest;
  *manifest.mutable_shards() = shards;
  return ShardMap::Create(manifest, partition_count);
}

absl::StatusOr<ShardMap> CreateMap(std::initializer_list<std::vector<uint32_t>> shards,
                                   uint32_t partition_count,
                                   const std::vector<int32_t>& penalties = {}) {
  ShardMap::ShardManifests manifests;
  for (const std::vector<uint32_t>& partitions : shards) {
    manifests.Add()->mutable_partitions()->Assign(partitions.begin(), partitions.end());
  }
  for (int shard = 0; const int32_t penalty : penalties) {
    manifests[shard++].set_home_penalty(penalty);
  }
  return CreateMap(manifests, partition_count);
}

auto IsCover(const ShardList& homes, const ShardList& other_shards = {}) {
  return ::testing::FieldsAre(homes, other_shards);
}

// One group of each of `partitions`, best first.
std::vector<ScoredGroup> CreateGroups(const std::vector<uint32_t>& partitions) {
  std::vector<ScoredGroup> groups(partitions.size());
  for (size_t i = 0; i < groups.size(); ++i) groups[i].id.partition = partitions[i];
  return groups;
}

TEST(ShardMapTest, RejectsInvalidShards) {
  constexpr auto kDataLoss = absl::StatusCode::kDataLoss;
  EXPECT_THAT(CreateMap({{0}, {2}}, 3), IsError(kDataLoss, "partition 1 has groups in no shard"));
  EXPECT_THAT(CreateMap({{0, 1, 1}}, 2), IsError(kDataLoss, "ascending"));
  EXPECT_THAT(CreateMap({{0, 1, 2}}, 2), IsError(kDataLoss, "below 2"));
  ShardMap::ShardManifests manifests;
  manifests.Add()->set_home_penalty(kFullCoverage + 1);
  EXPECT_THAT(CreateMap(manifests, 0), IsError(kDataLoss, "home_penalty is 65537"));
  manifests[0].set_home_penalty(0);
  manifests[0].add_group_masks(0b101);
  EXPECT_THAT(CreateMap(manifests, 0), IsError(kDataLoss, "1 group masks for 0 partitions"));
  manifests[0].add_partitions(0);
  EXPECT_THAT(CreateMap(manifests, 1), IsError(kDataLoss, "partition 0 has groups in no shard"));
}

TEST(ShardMapTest, CoverAddsShardsUntilOnlyTheSkippedShareRemains) {
  ASSERT_OK_AND_ASSIGN(const ShardMap map, CreateMap({{0}, {1}, {0, 1, 2}, {3}}, 4));
  // The ranks have 84%, 9%, 3% and 2% of the weight.
  const std::vector<ScoredGroup> groups = CreateGroups({0, 1, 2, 3});
  EXPECT_THAT(map.FindCover({0}, groups, {.max_skipped_share = 0.2}), IsCover({0}));
  EXPECT_THAT(map.FindCover({0}, groups, {.max_skipped_share = 0.03}), IsCover({0}, {2}));
  EXPECT_THAT(map.FindCover({0}, groups, {}), IsCover({0}, {2, 3}));
}

TEST(ShardMapTest, GroupBelongsToTheFirstShardOfTheCoverThatHoldsIt) {
  ShardMap::ShardManifests manifests;
  for (const GroupMask mask : {kAllGroups, GroupMask{0b10}}) {
    pb::ShardManifest& shard = *manifests.Add();
    shard.add_partitions(0);
    shard.add_group_masks(mask);
  }
  ASSERT_OK_AND_ASSIGN(const ShardMap map, CreateMap(manifests, 1));
  EXPECT_EQ(map.FindShard({{1}, {0}}, {0, 1}), CoverPart(1, /*is_home=*/true));
  EXPECT_EQ(map.FindShard({{1}, {0}}, {0, 65}), CoverPart(1, /*is_home=*/true));
  EXPECT_EQ(map.FindShard({{1}, {0}}, {0, 2}), CoverPart(0));
  EXPECT_EQ(map.FindShard({.homes = {1}}, {0, 2}), std::nullopt);
}

TEST(ShardMapTest, FindsTheCopyOfEachOfManyShards) {
  constexpr uint32_t kShardCount = 70;
  ShardMap::ShardManifests manifests;
  for (uint32_t index = 0; index < kShardCount; ++index) {
    pb::ShardManifest& shard = *manifests.Add();
    if (index % 4 == 0) continue;
    shard.add_partitions(0);
    shard.add_group_masks(index + 1 == kShardCount ? kAllGroups : GetGroupBit(index));
  }
  ASSERT_OK_AND_ASSIGN(const ShardMap map, CreateMap(manifests, 1));
  for (uint32_t shard = 0; shard + 1 < kShardCount; ++shard) {
    for (uint32_t group = 0; group < kGroupMaskBits; ++group) {
      EXPECT_EQ(map.FindShard({.homes = {shard}}, {0, group}).has_value(),
                shard % 4 != 0 && group == shard % kGroupMaskBits);
    }
  }
}

TEST(ShardMapTest, SkipsLowRankedGroupsFirst) {
  ASSERT_OK_AND_ASSIGN(const ShardMap map, CreateMap({{0}, {1}, {2}, {3}}, 4));
  std::vector<ScoredGroup> groups(100);
  groups[0].id.partition = 1;
  groups[98].id.partition = 2;
  groups[99].id.partition = 3;
  EXPECT_THAT(map.FindCover({0}, groups, {.max_skipped_share = 0.05}), IsCover({0}, {1}));
  EXPECT_THAT(map.FindCover({0}, groups, {.max_skipped_share = 0.0015}), IsCover({0}, {1, 2}));
  EXPECT_THAT(map.FindCover({0}, groups, {}), IsCover({0}, {1, 2, 3}));
  // The best group has 16% of the weight of the best 48.
  EXPECT_THAT(map.FindCover({0}, groups, {0.05, 0.2, 48}), IsCover({0}));
  EXPECT_THAT(map.FindCover({0}, groups, {0.05, 0.1, 48}), IsCover({0}, {1}));
}

TEST(ShardMapTest, SeveralHomesProvideOnlyTheirSharedGroupsInAnyOrder) {
  ASSERT_OK_AND_ASSIGN(const ShardMap map, CreateMap({{0, 3}, {0, 1}, {2}}, 4));
  // The ranks have 84%, 9%, 3% and 2% of the weight.
  const std::vector<ScoredGroup> groups = CreateGroups({0, 1, 2, 3});
  for (const ShardList& homes : {ShardList{0, 1}, ShardList{1, 0}}) {
    const ShardCover cover = map.FindCover(homes, groups, {0, 0.2, 4});
    EXPECT_THAT(cover, IsCover(homes));
    EXPECT_EQ(map.FindShard(cover, {0, 0}), CoverPart(homes.front(), /*is_home=*/true));
    EXPECT_EQ(map.FindShard(cover, {1, 0}), std::nullopt);
    EXPECT_THAT(map.FindCover(homes, groups, {0, 0.1, 4}), IsCover(homes, {1}));
    EXPECT_EQ(map.FindShard({homes, {1}}, {1, 0}), CoverPart(1));
    EXPECT_THAT(map.FindCover(homes, groups, {0, 0.01, 4}), IsCover(homes, {1, 2, 0}));
  }
}

TEST(ShardMapTest, WithoutATableTheHomeCoversMostAndPenaltiesDivideTies) {
  const auto count_homes = [&](const std::vector<int32_t>& penalties) {
    const ShardMap map = CreateMap({{0}, {0, 1}, {0, 1}}, 2, penalties).value();
    std::map<uint32_t, int> counts;
    for (size_t k = 0; k < 1000; ++k) {
      ++counts[map.LocateQuery({}, CreateGroups({0, 1, 1, 1}), k).homes.front()];
    }
    return counts;
  };
  EXPECT_THAT(count_homes({0, 0, 0}), ElementsAre(Pair(1, Gt(400)), Pair(2, Gt(400))));
  EXPECT_THAT(count_homes({0, kFullCoverage / 80, 0}),
              ElementsAre(Pair(1, Gt(100)), Pair(2, Gt(750))));
  EXPECT_THAT(count_homes({0, kFullCoverage, kFullCoverage}), ElementsAre(Pair(0, 1000)));
}

}  // namespace
}  // namespace flashvec
