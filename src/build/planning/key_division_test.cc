#include "build/planning/key_division.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(KeyDivisionTest, TasksCoverAllKeysAndShrinkTowardTheEndOfAStage) {
  for (uint32_t key_count = 1; key_count < 10'000'000; key_count += 1 + key_count / 8) {
    const std::vector<uint32_t> sizes = DivideKeys(EstimateKeyCosts(key_count, {}), 8192);
    EXPECT_EQ(std::reduce(sizes.begin(), sizes.end()), key_count);
    EXPECT_LE(sizes.size(), 8192) << key_count;
    EXPECT_TRUE(std::is_sorted(sizes.rbegin(), sizes.rend())) << key_count;
    EXPECT_LE(sizes[sizes.size() * 9 / 10], 1 + sizes[0] / 6) << key_count;
  }
}

TEST(KeyDivisionTest, AdjacentCostlyKeysAreSpreadOverMoreTasks) {
  constexpr uint32_t kCostlyKeyCount = 5'000;
  std::vector<pb::Blob> blobs(kCostlyKeyCount);
  for (uint32_t key = 0; key < kCostlyKeyCount; ++key) {
    blobs[key].set_key(key);
    blobs[key].set_size(1000);
  }
  const std::vector<uint32_t> sizes = DivideKeys(EstimateKeyCosts(50'000, blobs), 1000);
  EXPECT_EQ(std::reduce(sizes.begin(), sizes.end()), 50'000);
  EXPECT_LE(sizes.size(), 1000);
  EXPECT_LT(10 * sizes[0], std::ranges::max(sizes));
}

}  // namespace
}  // namespace flashvec
