#include "client/hedge_policy.h"

#include <gtest/gtest.h>

#include "util/random.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

constexpr Duration kTimeout = milliseconds(20);

// Returns the hedge delay after latencies that are uniform up to `max_latency_ms`.
double LearnDelayMs(double max_latency_ms) {
  HedgePolicy policy;
  Random random(1);
  for (int i = 0; i < 20'000; ++i) {
    policy.RecordQuery(FromSeconds(random.NextUniform() * max_latency_ms / 1e3), kTimeout);
  }
  return ToMilliseconds(policy.GetHedgeDelay(kTimeout));
}

TEST(HedgePolicyTest, DelayIsThe95thPercentileWithinBounds) {
  EXPECT_NEAR(LearnDelayMs(10), 9.5, 0.5);
  EXPECT_NEAR(LearnDelayMs(1), 7, 0.01);
  EXPECT_NEAR(LearnDelayMs(100), 13, 0.1);
}

TEST(HedgePolicyTest, BudgetIsATenthOfTheQueries) {
  HedgePolicy policy;
  while (policy.HasBudget()) policy.SpendBudget();
  int hedge_count = 0;
  for (int i = 0; i < 1000; ++i) {
    policy.RecordQuery(kTimeout, kTimeout);
    for (; policy.HasBudget(); ++hedge_count) policy.SpendBudget();
  }
  EXPECT_NEAR(hedge_count, 100, 1);
}

}  // namespace
}  // namespace flashvec
