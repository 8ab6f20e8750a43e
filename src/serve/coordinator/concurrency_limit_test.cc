#include "serve/coordinator/concurrency_limit.h"

#include <chrono>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

constexpr Duration kTimeout = milliseconds(100);

class ConcurrencyLimitTest : public ::testing::Test {
 protected:
  // Returns the number of slots that were free.
  size_t AcquireAllSlots(Duration timeout = kTimeout) {
    size_t count = 0;
    while (limit_.AcquireSlot(timeout, now_).ok()) ++count;
    return count;
  }

  void RunQuery(Duration elapsed, Duration timeout = kTimeout) {
    ASSERT_OK(limit_.AcquireSlot(timeout, now_));
    limit_.ReleaseSlot(timeout, elapsed, now_ += milliseconds(1));
  }

  void RunSlowQueries(Duration timeout = kTimeout) {
    for (int query = 0; query < 1000; ++query) RunQuery(timeout, timeout);
  }

  ConcurrencyLimit limit_;
  TimePoint now_ = Clock::now();
};

TEST_F(ConcurrencyLimitTest, KeepsAHiddenQueueWithinTheTimeoutAndRecovers) {
  // Each running query adds 2 ms to the latency, and clients keep the limit full.
  size_t running_count = 0;
  for (int query = 0; query < 4000; ++query) {
    running_count += AcquireAllSlots();
    const Duration latency = milliseconds(2) * running_count;
    if (query > 1500) {
      ASSERT_LT(latency, kTimeout);
      ASSERT_GT(latency, kTimeout / 3);
    }
    limit_.ReleaseSlot(kTimeout, latency, now_ += milliseconds(2));
    --running_count;
  }
  for (; running_count > 0; --running_count) limit_.ReleaseSlot(kTimeout, milliseconds(1), now_);
  for (int query = 0; query < 128; ++query) RunQuery(milliseconds(1));
  EXPECT_EQ(AcquireAllSlots(), ConcurrencyLimit::kMaxLimit);
}

TEST_F(ConcurrencyLimitTest, IgnoresAMinorityOfSlowQueries) {
  for (int query = 0; query < 1000; ++query) RunQuery(query % 5 == 0 ? kTimeout : milliseconds(1));
  EXPECT_EQ(AcquireAllSlots(), ConcurrencyLimit::kMaxLimit);
}

TEST_F(ConcurrencyLimitTest, IgnoresTheQueriesOfOnePause) {
  for (int query = 0; query < 8; ++query) RunQuery(milliseconds(1));
  for (int query = 0; query < 24; ++query) ASSERT_OK(limit_.AcquireSlot(kTimeout, now_));
  now_ += kTimeout;
  for (int query = 0; query < 24; ++query) limit_.ReleaseSlot(kTimeout, kTimeout, now_);
  EXPECT_EQ(AcquireAllSlots(), ConcurrencyLimit::kMaxLimit);
}

TEST_F(ConcurrencyLimitTest, AlwaysAdmitsSomeQueries) {
  RunSlowQueries();
  EXPECT_EQ(AcquireAllSlots(), ConcurrencyLimit::kMinLimit);
  EXPECT_THAT(limit_.AcquireSlot(kTimeout, now_), IsError(absl::StatusCode::kResourceExhausted,
                                                          "4 queries with a timeout near 100 ms"));
}

TEST_F(ConcurrencyLimitTest, LimitsOnlyQueriesWithASimilarTimeout) {
  RunSlowQueries(milliseconds(5));
  EXPECT_EQ(AcquireAllSlots(milliseconds(20)), ConcurrencyLimit::kMaxLimit);
  EXPECT_EQ(AcquireAllSlots(std::chrono::seconds(60)), ConcurrencyLimit::kMaxLimit);
  EXPECT_EQ(AcquireAllSlots(milliseconds(6)), ConcurrencyLimit::kMinLimit);
}

TEST_F(ConcurrencyLimitTest, ExpiresDuringAnIdlePeriod) {
  RunSlowQueries();
  now_ += std::chrono::seconds(1);
  EXPECT_EQ(AcquireAllSlots(), ConcurrencyLimit::kMaxLimit);
}

}  // namespace
}  // namespace flashvec
