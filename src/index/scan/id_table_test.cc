#include "index/scan/id_table.h"

#include <algorithm>
#include <set>
#include <vector>

#include <gmock/gmock.h>

#include "util/hash.h"
#include "util/random.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

// Returns the ids at the indices that Insert returns.
std::vector<uint64_t> InsertAndLookUp(IdTable& table, const std::vector<uint64_t>& ids) {
  std::vector<uint64_t> stored_ids;
  for (const uint32_t index : table.Insert(ids)) stored_ids.push_back(table.ids()[index]);
  return stored_ids;
}

TEST(IdTableTest, GivesEachDistinctIdOneIndex) {
  IdTable table;
  table.Reset(/*expected_size=*/3);
  EXPECT_THAT(InsertAndLookUp(table, {7, UINT64_MAX, 7, 0}), ElementsAre(7, UINT64_MAX, 7, 0));
  EXPECT_THAT(table.ids(), UnorderedElementsAre(7, UINT64_MAX, 0));
  table.Reset(/*expected_size=*/3);
  EXPECT_THAT(table.Insert(std::vector<uint64_t>{0}), ElementsAre(0));
}

TEST(IdTableTest, KeepsIndicesWhenIdsCollideAndItGrows) {
  Random random(1);
  IdTable table;
  table.Reset(/*expected_size=*/0);
  std::set<uint64_t> distinct_ids;
  for (const size_t count : {1, 10, 300, 5000, 5000}) {
    std::vector<uint64_t> ids(count);
    for (uint64_t& id : ids) id = CombineHashes(1, random.NextBelow(count));
    distinct_ids.insert(ids.begin(), ids.end());
    const std::vector<uint64_t> old_ids(table.ids().begin(), table.ids().end());
    EXPECT_EQ(InsertAndLookUp(table, ids), ids);
    EXPECT_EQ(table.size(), distinct_ids.size());
    EXPECT_TRUE(std::ranges::equal(table.ids().first(old_ids.size()), old_ids));
  }
}

}  // namespace
}  // namespace flashvec
