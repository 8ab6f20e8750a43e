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
  for (TimePoint now = start_time; !estimator.RecordRefusal(now += milliseconds(10));) {
    ASSERT_LT(now - start_time, milliseconds(2000));
  }
  estimator.AddSample({kScanBytes, milliseconds(5)});
  EXPECT_NEAR(ToMilliseconds(estimator.EstimateTime(kScanBytes)), 5, 0.2);
}

TEST(ScanTimeEstimatorTest, KeepsRefusingAllScansThatCannotFinish) {
  ScanTimeEstimator estimator;
  const ServiceTimeSample sample = {kScanBytes / 5, milliseconds(20)};
  estimator.AddSample(sample);
  TimePoint now = Clock::now();
  size_t timing_scan_count = 0;
  for (int i = 0; i < 1000; ++i, now += milliseconds(10)) {
    ASSERT_GT(estimator.EstimateTime(kScanBytes), milliseconds(20));
    if (!estimator.RecordRefusal(now)) continue;
    ++timing_scan_count;
    estimator.AddSample(sample);
  }
  EXPECT_LE(timing_scan_count, 20);
}

}  // namespace
}  // namespace flashvec
