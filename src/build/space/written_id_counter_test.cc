#include "build/space/written_id_counter.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

// Writes each id twice, and leaves a quarter of them live.
WrittenIdCounter CountIds(uint64_t id_count) {
  WrittenIdCounter counter(/*max_id_count=*/10'000);
  for (uint64_t id = 0; id < id_count; ++id) counter.SetState(id, /*is_live=*/true);
  for (uint64_t id = 0; id < id_count; ++id) counter.SetState(id, /*is_live=*/id % 4 == 0);
  return counter;
}

TEST(WrittenIdCounterTest, IsExactUpToItsCapacity) {
  const WrittenIdCounter counter = CountIds(10'000);
  EXPECT_EQ(counter.EstimateIdCount(/*error_count=*/3), 10'000U);
  EXPECT_EQ(counter.EstimateLiveCount(/*error_count=*/-3), 2'500U);
}

TEST(WrittenIdCounterTest, BoundsTheCountsBeyondItsCapacity) {
  const WrittenIdCounter counter = CountIds(1'000'000);
  EXPECT_LT(counter.EstimateIdCount(-3), 1'000'000U);
  EXPECT_GT(counter.EstimateIdCount(3), 1'000'000U);
  EXPECT_LT(counter.EstimateLiveCount(-3), 250'000U);
  EXPECT_GT(counter.EstimateLiveCount(3), 250'000U);
  EXPECT_LT(counter.EstimateIdCount(3) - counter.EstimateIdCount(-3), 100'000U);
}

}  // namespace
}  // namespace flashvec
