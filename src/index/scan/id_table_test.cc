#include "index/scan/id_table.h"

#include <numeric>
#include <vector>

#include <gmock/gmock.h>

#include "util/hash.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;
using ::testing::ElementsAreArray;

std::vector<uint32_t> InsertIds(IdTable& table, std::span<const uint64_t> ids) {
  std::vector<uint32_t> indices(ids.size());
  table.Insert(ids, [&](size_t i, size_t index) { indices[i] = index; });
  return indices;
}

TEST(IdTableTest, NumbersIdsInOrderOfFirstInsertion) {
  IdTable table;
  table.Reset(/*expected_size=*/3);
  EXPECT_THAT(InsertIds(table, std::vector<uint64_t>{7, UINT64_MAX, 7, 0}),
              ElementsAre(0, 1, 0, 2));
  EXPECT_THAT(table.ids(), ElementsAre(7, UINT64_MAX, 0));
  table.Reset(/*expected_size=*/3);
  EXPECT_THAT(InsertIds(table, std::vector<uint64_t>{0}), ElementsAre(0));
}

TEST(IdTableTest, FindsExactlyThePresentIds) {
  for (const size_t id_count : {0, 1, 1000, 40000}) {
    std::vector<uint64_t> ids(id_count);
    for (size_t i = 0; i < id_count; ++i) ids[i] = MixBits(3 * i);
    IdTable table;
    table.Assign(ids);
    size_t match_count = 0;
    table.FindIds(3 * id_count + 5, MixBits, [&](size_t i, size_t index) {
      EXPECT_EQ(i, 3 * index);
      EXPECT_EQ(index, match_count++);
    });
    EXPECT_EQ(match_count, id_count);
  }
}

TEST(IdTableTest, KeepsIndicesWhenItGrows) {
  std::vector<uint64_t> ids(70000);
  std::iota(ids.begin(), ids.end(), 0);
  IdTable table;
  table.Reset(/*expected_size=*/0);
  for (const size_t count : {1, 10, 300, 5000, 32767, 32769, 70000}) {
    const std::span<const uint64_t> prefix(ids.data(), count);
    EXPECT_THAT(InsertIds(table, prefix), ElementsAreArray(prefix));
  }
  EXPECT_THAT(table.ids(), ElementsAreArray(ids));
}

}  // namespace
}  // namespace flashvec
