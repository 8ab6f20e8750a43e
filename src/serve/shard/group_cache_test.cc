#include "serve/shard/group_cache.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

constexpr uint64_t kListSetId = 1;

GroupBlock CreateBlock(uint32_t first_list) {
  Cells cells(1);
  cells.Append(std::vector{1.0F}, /*radius=*/1, /*bias=*/0);
  return {{.index = first_list}, CentroidBlock(GetPairFunction(kL2), cells), {1}};
}

TEST(GroupCacheTest, FindsOnlyTheInsertedGroupsOfTheSameLists) {
  GroupCache cache(size_t{1} << 20);
  cache.Insert(kListSetId, {3, 5}, CreateBlock(50), Clock::now());
  cache.Insert(kListSetId, {3, 1}, CreateBlock(10), Clock::now());
  GroupCacheReader reader(&cache, kListSetId, Clock::now());
  EXPECT_EQ(reader.FindGroup({3, 5})->first_list().index, 50);
  EXPECT_EQ(reader.FindGroup({3, 1})->first_list().index, 10);
  for (const GroupId id : {GroupId{3, 2}, {3, 6}, {4, 5}}) EXPECT_EQ(reader.FindGroup(id), nullptr);
  EXPECT_EQ(GroupCacheReader(&cache, kListSetId + 1, Clock::now()).FindGroup({3, 5}), nullptr);
}

TEST(GroupCacheTest, EvictsTheLeastRecentlyUsedPartitionsAndKeepsBlocksInUse) {
  GroupCache cache(8 * CreateBlock(0).GetMemoryBytes());
  TimePoint now = Clock::now() + std::chrono::hours(1);
  cache.Insert(kListSetId, {1, 0}, CreateBlock(7), now);
  GroupCacheReader reader(&cache, kListSetId, Clock::now());
  const GroupBlock* block = reader.FindGroup({1, 0});
  cache.Insert(kListSetId, {0, 0}, CreateBlock(0), now);
  for (uint32_t partition = 2; partition < 100; ++partition) {
    EXPECT_NE(cache.FindPartition(kListSetId, 0, now += std::chrono::seconds(1)), nullptr);
    cache.Insert(kListSetId, {partition, 0}, CreateBlock(0), now);
  }
  EXPECT_EQ(cache.FindPartition(kListSetId, 1, now), nullptr);
  EXPECT_EQ(cache.FindPartition(kListSetId, 90, now), nullptr);
  EXPECT_NE(cache.FindPartition(kListSetId, 99, now), nullptr);
  EXPECT_EQ(block->first_list().index, 7);
}

TEST(GroupCacheTest, RemovedListSetsFreeTheirCapacity) {
  GroupCache cache(2 * CreateBlock(0).GetMemoryBytes());
  TimePoint now = Clock::now();
  cache.Insert(kListSetId, {0, 0}, CreateBlock(0), now);
  for (uint64_t list_set_id = kListSetId + 1; list_set_id < 10; ++list_set_id) {
    cache.Insert(list_set_id, {0, 0}, CreateBlock(0), now += std::chrono::seconds(1));
    cache.RetainListSets({kListSetId});
    EXPECT_EQ(cache.FindPartition(list_set_id, 0, now), nullptr);
  }
  EXPECT_NE(cache.FindPartition(kListSetId, 0, now), nullptr);
}

}  // namespace
}  // namespace flashvec
