#include "index/routing/minor_shards.h"

#include <set>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using ::testing::ElementsAre;

// Returns the shards that remain of 100 groups. Shard 1 holds the best group, shards 2 and 3 the
// last two, and shard 0 the rest.
std::set<uint32_t> GetRemainingShards(double max_skipped_share) {
  const std::vector<uint32_t> partition_shards = {0, 1, 2, 3};
  std::vector<ScoredGroup> groups(100);
  groups[0].id.partition = 1;
  groups[98].id.partition = 2;
  groups[99].id.partition = 3;
  RemoveMinorShards(partition_shards, max_skipped_share, groups);
  std::set<uint32_t> shards;
  for (const ScoredGroup& group : groups) shards.insert(partition_shards[group.id.partition]);
  EXPECT_EQ(groups.size(), 96 + shards.size());
  return shards;
}

TEST(RemoveMinorShardsTest, RemovesShardsWithOnlyLowRankedGroups) {
  EXPECT_THAT(GetRemainingShards(0.05), ElementsAre(0, 1));
}

TEST(RemoveMinorShardsTest, StaysWithinTheShare) {
  EXPECT_THAT(GetRemainingShards(0.0015), ElementsAre(0, 1, 2));
  EXPECT_THAT(GetRemainingShards(0), ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace flashvec
