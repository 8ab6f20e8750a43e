#include "index/clustering/shard_design.h"

#include <algorithm>
#include <array>

#include <gmock/gmock.h>

#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using Granularity = ShardUnits::Granularity;

// The partitions are the unit squares of a grid, each with four groups of one list.
constexpr uint32_t kSide = 48;
constexpr uint32_t kListCount = 4 * kSide * kSide;

Router CreateRouter() {
  std::vector<std::string> sections;
  for (uint32_t partition = 0; partition < kSide * kSide; ++partition) {
    const uint32_t row = partition / kSide;
    Cells groups(2);
    for (const float x : {0.25F, 0.75F}) {
      for (const float y : {0.25F, 0.75F}) {
        groups.Append(std::array{partition % kSide + x, row + y}, /*radius=*/0.2F, /*bias=*/0);
      }
    }
    sections.push_back(EncodeRouterSection(kL2, groups, std::array{1U, 1U, 1U, 1U}));
  }
  return Router::Build(kL2, 2, sections).value();
}

// Uniform in a square with a corner at the origin.
Matrix DrawPoints(size_t count, double side, uint64_t seed) {
  Random random(seed);
  Matrix points(count, 2);
  std::generate_n(points.data(), 2 * count, [&] { return side * random.NextUniform(); });
  return points;
}

class ShardDesignTest : public ::testing::Test {
 protected:
  struct Outcome {
    double home_share = 0;  // Of the queries that a random one of their homes answers alone.
    double mean_home_count = 0;
    std::vector<double> load_shares;
  };

  pb::VersionManifest Design(const ShardScheme& scheme, MatrixView logged_queries,
                             Granularity granularity = Granularity::kGroups) const {
    ShardUnits units(granularity);
    while (units.partition_count() < router_.partition_count()) {
      units.AddPartition({.list_count = 4, .group_sizes = std::array{1U, 1U, 1U, 1U}});
    }
    const ShardDesign design =
        DesignShards({router_, units, logged_queries, DrawPoints(3000, kSide, 1)}, scheme).value();
    pb::VersionManifest manifest;
    manifest.set_dimension(2);
    *manifest.mutable_shards() = design.shards;
    manifest.set_home_table(design.home_table.Serialize());
    return manifest;
  }

  Outcome RouteUnseenQueries(const pb::VersionManifest& manifest, double side) const {
    constexpr size_t kQueryCount = 2000;
    const ShardMap map = ShardMap::Create(manifest, router_.partition_count()).value();
    const Matrix queries = DrawPoints(kQueryCount, side, 3);
    Outcome outcome{.load_shares = std::vector<double>(map.shard_count())};
    std::vector<ScoredGroup> groups;
    for (size_t row = 0; row < kQueryCount; ++row) {
      FindNearestGroups(router_, queries.row(row), groups);
      const ShardList homes = map.LocateQuery(queries.row(row), groups, /*k=*/10).homes;
      const ShardCover cover = map.FindCover(homes, groups, {0.05, 0.05, 48});
      for (const uint32_t home : homes) {
        if (cover.other_shards.empty() || cover.other_shards == ShardList{home}) {
          outcome.home_share += 1.0 / kQueryCount / static_cast<double>(homes.size());
        }
      }
      outcome.mean_home_count += static_cast<double>(homes.size()) / kQueryCount;
      const auto get_node_load = [&](uint32_t shard) {
        return outcome.load_shares[shard] /
               std::max(1U, manifest.shards(static_cast<int>(shard)).min_replica_count());
      };
      outcome.load_shares[std::ranges::min(homes, {}, get_node_load)] += 1.0 / kQueryCount;
    }
    return outcome;
  }

  const Router router_ = CreateRouter();
};

TEST_F(ShardDesignTest, OverlapKeepsQueriesAtHomeWithinItsSpaceAlsoWithoutALog) {
  EXPECT_LT(RouteUnseenQueries(Design({8, 1}, {}), kSide).home_share, 0.9);
  for (const Granularity granularity : {Granularity::kGroups, Granularity::kPartitions}) {
    const pb::VersionManifest manifest = Design({8, 2}, {}, granularity);
    const Outcome outcome = RouteUnseenQueries(manifest, kSide);
    // The design gives up a few points of that share for second homes.
    EXPECT_GT(outcome.home_share, 0.9);
    EXPECT_GT(outcome.mean_home_count, 1.5);
    // The design balances estimated costs, which are lower at the border of the grid.
    EXPECT_LT(std::ranges::max(outcome.load_shares), 1.3 / 8);
    for (const pb::ShardManifest& shard : manifest.shards()) {
      uint64_t list_count = 0;
      for (const GroupMask mask : shard.group_masks()) list_count += std::popcount(mask % 16);
      EXPECT_EQ(shard.estimated_list_count(), list_count);
      EXPECT_LE(list_count, 2 * kListCount / 8);
    }
  }
}

TEST_F(ShardDesignTest, ConcentratedQueriesGetSeveralHomesAndLoadFollowsTheReplicas) {
  const ShardScheme scheme{.shard_count = 6, .overlap = 2, .node_count = 20};
  const pb::VersionManifest manifest = Design(scheme, DrawPoints(20'000, kSide / 4.0, 2));
  const Outcome outcome = RouteUnseenQueries(manifest, kSide / 4.0);
  EXPECT_GT(outcome.home_share, 0.99);
  EXPECT_GT(outcome.mean_home_count, 2);
  for (int shard = 0; shard < 6; ++shard) {
    EXPECT_EQ(manifest.shards(shard).min_replica_count(), shard < 2 ? 4 : 3);
    EXPECT_NEAR(outcome.load_shares[shard], shard < 2 ? 0.2 : 0.15, 0.03);
  }
}

TEST_F(ShardDesignTest, EveryShardIsAHomeIfEachHasRoomForAllThatQueriesNeed) {
  const pb::VersionManifest manifest =
      Design({.shard_count = 6, .overlap = 4}, DrawPoints(50'000, kSide / 4.0, 2));
  const Outcome outcome = RouteUnseenQueries(manifest, kSide / 4.0);
  EXPECT_GT(outcome.home_share, 0.99);
  EXPECT_GT(outcome.mean_home_count, 5.9);
}

TEST_F(ShardDesignTest, IsDeterministicAndAcceptsIdenticalQueriesAndMoreShardsThanCells) {
  const Matrix queries(1000, 2);
  const pb::VersionManifest manifest = Design({600, 1}, queries, Granularity::kPartitions);
  EXPECT_OK(ShardMap::Create(manifest, router_.partition_count()));
  EXPECT_EQ(Design({600, 1}, queries, Granularity::kPartitions).SerializeAsString(),
            manifest.SerializeAsString());
}

TEST_F(ShardDesignTest, HomeTableRejectsTruncationAndUnknownShards) {
  const std::string bytes = Design({4, 1}, {}).home_table();
  ASSERT_OK_AND_ASSIGN(const HomeTable table, HomeTable::Parse(bytes, 4));
  EXPECT_EQ(table.Serialize(), bytes);
  EXPECT_THAT(HomeTable::Parse(bytes, 3), IsError(absl::StatusCode::kDataLoss, "shards below 3"));
  for (size_t size = 0; size < bytes.size(); size += 7) {
    EXPECT_FALSE(HomeTable::Parse(bytes.substr(0, size), 4).ok()) << size;
  }
}

TEST(ShardUnitsTest, SeparatesHotGroupsFromColdOnesAndCountsTheListsAfterTheLastGroup) {
  ShardUnits units(Granularity::kPartitions);
  units.AddPartition(
      {.list_count = 110, .group_sizes = std::array{1U, 2U, 3U, 4U}, .hot_list_count = 3});
  units.AddPartition({.list_count = 5, .group_sizes = std::array{2U, 3U}, .hot_list_count = 5});
  units.AddPartition({});
  ASSERT_EQ(units.size(), 4);
  EXPECT_EQ(units.GetGroupMask(0), 0b11);
  EXPECT_EQ(units.GetListCount(0), 3);
  EXPECT_EQ(units.GetGroupMask(1), kAllGroups << 2);
  EXPECT_EQ(units.GetListCount(1), 107);
  EXPECT_EQ(units.GetGroupMask(2), kAllGroups);
  EXPECT_EQ(units.GetGroupMask(3), kAllGroups);

  ShardUnits groups(Granularity::kGroups);
  groups.AddPartition({.list_count = 10, .group_sizes = std::array{1U, 2U}});
  ASSERT_EQ(groups.size(), 3);
  EXPECT_EQ(groups.GetGroupMask(2), kAllGroups << 2);
  EXPECT_EQ(groups.GetListCount(2), 7);
}

TEST(ShardSchemeTest, SpendsSpaceOnAThirdReplicaAndNeverExceedsIt) {
  using ::testing::FieldsAre;
  EXPECT_THAT(ChooseShardScheme(4, 2, 5), FieldsAre(1, 1, 4));
  EXPECT_THAT(ChooseShardScheme(40, 2, 10), FieldsAre(13, 3.25, 40));
  EXPECT_THAT(ChooseShardScheme(40, 2, 2.5), FieldsAre(40, 1.25, 0));
  EXPECT_THAT(ChooseShardScheme(40, 3, -1), FieldsAre(40, 1, 0));
  EXPECT_THAT(ChooseShardScheme(2, 1, 1.5), FieldsAre(2, 1.5, 0));
}

}  // namespace
}  // namespace flashvec
