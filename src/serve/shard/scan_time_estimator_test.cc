#include "serve/shard/scan_time_estimator.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

using std::chrono::milliseconds;

constexpr size_t kScanBytes = 10'000'000;

TEST(ScanTimeEstimatorTest, RecoversFromASlowPeriodWithoutFurtherScans) {
  ScanTimeEstimator estimator;
  for (int i = 0; i < 100; ++i) estimator.AddSample({kScanBytes, milliseconds(100)});
  const TimePoint start_time = Clock::now();
  for (TimePoint now = start_time; estimator.EstimateTime(kScanBytes) > milliseconds(20);) {
    estimator.RecordRefusal(now += milliseconds(10));
    ASSERT_LT(now - start_time, milliseconds(2000));
  }
  estimator.AddSample({kScanBytes, milliseconds(5)});
  EXPECT_NEAR(ToMilliseconds(estimator.EstimateTime(kScanBytes)), 5, 0.2);
}

TEST(ScanTimeEstimatorTest, KeepsRefusingNearlyAllScansThatCannotFinish) {
  ScanTimeEstimator estimator;
  TimePoint now = Clock::now();
  size_t accepted_count = 0;
  for (int i = 0; i < 1000; ++i, now += milliseconds(10)) {
    if (estimator.EstimateTime(kScanBytes) > milliseconds(20)) {
      estimator.RecordRefusal(now);
    } else {
      ++accepted_count;
      estimator.AddSample({kScanBytes / 5, milliseconds(20)});
    }
  }
  EXPECT_LE(accepted_count, 10);
}

}  // namespace
}  // namespace flashvec
