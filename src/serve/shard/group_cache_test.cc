#include "serve/shard/group_cache.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

constexpr uint64_t kListSetId = 1;

std::shared_ptr<const GroupBlock> CreateBlock(uint32_t first_list) {
  Cells cells(1);
  cells.Append(std::vector{1.0F}, /*radius=*/1, /*bias=*/0);
  return std::make_shared<GroupBlock>(
      GroupBlock{{.index = first_list}, CentroidBlock(GetPairFunction(kL2), cells), {1}});
}

GroupSet FindGroups(GroupCache& cache, uint64_t list_set_id, std::vector<GroupId> ids) {
  GroupSet groups{.missing_ids = std::move(ids)};
  cache.FindGroups(list_set_id, groups);
  return groups;
}

TEST(GroupCacheTest, FindsOnlyTheInsertedGroupsOfTheSameLists) {
  GroupCache cache(size_t{1} << 20);
  cache.Insert(kListSetId, {3, 5}, CreateBlock(50));
  cache.Insert(kListSetId, {3, 1}, CreateBlock(10));
  const GroupSet groups = FindGroups(cache, kListSetId, {{3, 5}, {3, 2}, {3, 1}, {4, 5}});
  ASSERT_EQ(groups.blocks.size(), 2);
  EXPECT_EQ(groups.blocks[0]->first_list().index, 50);
  EXPECT_EQ(groups.blocks[1]->first_list().index, 10);
  EXPECT_EQ(groups.missing_ids, (std::vector<GroupId>{{3, 2}, {4, 5}}));
  EXPECT_TRUE(FindGroups(cache, kListSetId + 1, {{3, 5}}).blocks.empty());
}

TEST(GroupCacheTest, EvictsTheOldestBlocksAndKeepsBlocksInUse) {
  GroupCache cache(8 * CreateBlock(0)->GetMemoryBytes());
  cache.Insert(kListSetId, {0, 0}, CreateBlock(7));
  const GroupSet used_groups = FindGroups(cache, kListSetId, {{0, 0}});
  for (uint32_t partition = 1; partition < 100; ++partition) {
    // The second insertion uses no capacity.
    for (int i = 0; i < 2; ++i) cache.Insert(kListSetId, {partition, 0}, CreateBlock(0));
  }
  EXPECT_EQ(FindGroups(cache, kListSetId, {{0, 0}, {91, 0}, {92, 0}, {99, 0}}).missing_ids,
            (std::vector<GroupId>{{0, 0}, {91, 0}}));
  EXPECT_EQ(used_groups.blocks.at(0)->first_list().index, 7);
}

TEST(GroupCacheTest, FreesTheBlocksAndTheCapacityOfAnUnloadedListSet) {
  GroupCache cache(2 * CreateBlock(0)->GetMemoryBytes());
  const std::shared_ptr<const GroupBlock> unloaded_block = CreateBlock(0);
  cache.Insert(kListSetId, {0, 0}, CreateBlock(0));
  cache.Insert(kListSetId + 1, {0, 0}, unloaded_block);
  cache.RetainListSets({kListSetId});
  EXPECT_EQ(unloaded_block.use_count(), 1);
  cache.Insert(kListSetId, {1, 0}, CreateBlock(0));
  EXPECT_EQ(FindGroups(cache, kListSetId, {{0, 0}, {1, 0}}).blocks.size(), 2);
}

}  // namespace
}  // namespace flashvec
