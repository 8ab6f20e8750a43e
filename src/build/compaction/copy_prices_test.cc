#include "build/compaction/copy_prices.h"

#include <algorithm>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

constexpr size_t kCapacity = 300;

TEST(UpdateStoredPricesTest, FollowsTheDemandForTheRoomOfEachList) {
  const std::vector<SlotDemand> demands = {{270, 60}, {270, 30}, {270, 10}, {250, 30}};
  std::vector<float> prices(demands.size(), 1);
  UpdateStoredPrices(demands, kCapacity, /*upserted_share=*/0, prices);
  EXPECT_THAT(prices, testing::Each(1));
  UpdateStoredPrices(demands, kCapacity, /*upserted_share=*/0.1, prices);
  EXPECT_GT(prices[0], 1.1);
  EXPECT_NEAR(prices[1], 1, 1e-3);
  EXPECT_LT(prices[2], 0.9);
  EXPECT_LT(prices[3], 0.9);
}

TEST(UpdateStoredPricesTest, StaysBoundedWhenEveryCompactionHasTheSameExcess) {
  // Inserts into full lists, and one list that no query reads.
  const std::vector<SlotDemand> demands = {{300, 36}, {300, 36}, {300, 36}, {40, 0}};
  std::vector<float> prices(demands.size(), 1);
  for (int round = 0; round < 10'000; ++round) {
    UpdateStoredPrices(demands, kCapacity, /*upserted_share=*/0.1, prices);
  }
  EXPECT_LT(prices[0], 100);
  EXPECT_GT(prices[3], prices[0] / 1000);
}

}  // namespace
}  // namespace flashvec
