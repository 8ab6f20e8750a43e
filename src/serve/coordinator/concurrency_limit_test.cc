#include "serve/coordinator/concurrency_limit.h"

#include <chrono>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

using std::chrono::milliseconds;

constexpr Duration kTimeout = milliseconds(100);

TEST(ConcurrencyLimitTest, KeepsAHiddenQueueWithinTheTimeoutAndRecovers) {
  ConcurrencyLimit limit;
  // Each running query adds 2 ms to the latency, and clients keep the limit full.
  for (int query = 0; query < 2000; ++query) {
    const Duration latency = milliseconds(2) * limit.limit();
    if (query > 500) {
      ASSERT_LT(latency, kTimeout);
      ASSERT_GT(latency, kTimeout / 3);
    }
    limit.RecordQuery(latency, kTimeout, limit.limit());
  }
  for (int query = 0; query < 128; ++query) limit.RecordQuery(milliseconds(1), kTimeout, 1);
  EXPECT_EQ(limit.limit(), ConcurrencyLimit::kMaxLimit);
}

TEST(ConcurrencyLimitTest, IgnoresAMinorityOfSlowQueries) {
  ConcurrencyLimit limit;
  for (int query = 0; query < 1000; ++query) {
    limit.RecordQuery(query % 5 == 0 ? kTimeout : milliseconds(1), kTimeout, 8);
  }
  EXPECT_EQ(limit.limit(), ConcurrencyLimit::kMaxLimit);
}

TEST(ConcurrencyLimitTest, IgnoresTheQueriesOfOnePause) {
  ConcurrencyLimit limit;
  for (int query = 0; query < 8; ++query) limit.RecordQuery(milliseconds(1), kTimeout, 1);
  for (int query = 0; query < 24; ++query) limit.RecordQuery(kTimeout, kTimeout, 24 - query);
  EXPECT_EQ(limit.limit(), ConcurrencyLimit::kMaxLimit);
}

TEST(ConcurrencyLimitTest, AlwaysAdmitsSomeQueries) {
  ConcurrencyLimit limit;
  for (int query = 0; query < 1000; ++query) limit.RecordQuery(kTimeout, kTimeout, 1);
  EXPECT_EQ(limit.limit(), ConcurrencyLimit::kMinLimit);
}

}  // namespace
}  // namespace flashvec
