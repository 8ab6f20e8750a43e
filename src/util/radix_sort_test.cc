#include "util/radix_sort.h"

#include <gtest/gtest.h>

#include "util/hash.h"

namespace flashvec {
namespace {

TEST(RadixSortTest, MatchesAStableSortForAnyDifferingBits) {
  using Item = std::pair<uint64_t, size_t>;
  for (const uint64_t mask : {0UL, 1UL, 0x8000'0000'0000'0000UL, 0x1f'0000'03ffUL, ~0UL}) {
    for (const size_t count : {0, 1, 2, 65, 3000}) {
      std::vector<Item> items(count);
      for (size_t i = 0; i < count; ++i) items[i] = {(MixBits(i) & mask) ^ 0xabc000, i};
      std::vector<Item> expected = items;
      std::ranges::stable_sort(expected, {}, &Item::first);
      RadixSort(std::span(items), &Item::first);
      EXPECT_EQ(items, expected) << "mask " << mask << ", count " << count;
    }
  }
}

}  // namespace
}  // namespace flashvec
