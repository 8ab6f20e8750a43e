#include "bench/goodput_search.h"

#include <gmock/gmock.h>

namespace flashvec {
namespace {

constexpr GoodputSearchOptions kOptions{.saturation_qps = 1000};

TEST(GoodputSearchTest, FindsTheLimitDespiteOneStall) {
  int trial_count = 0;
  const double goodput = *FindGoodput(
      kOptions, [&](double rate_qps, Duration) { return ++trial_count > 1 && rate_qps <= 730; });
  EXPECT_LE(goodput, 730);
  EXPECT_GE(goodput, 700);
}

TEST(GoodputSearchTest, ReportsOnlyARateThatHeldForTheFullDuration) {
  double last_rate_qps = 0;
  const double goodput = *FindGoodput(kOptions, [&](double rate_qps, Duration duration) {
    last_rate_qps = rate_qps;
    return rate_qps <= (duration == kOptions.duration ? 600 : 730);
  });
  EXPECT_EQ(goodput, last_rate_qps);
  EXPECT_LE(goodput, 600);
  EXPECT_GE(goodput, 500);
}

TEST(GoodputSearchTest, ReturnsZeroIfNoRateHolds) {
  EXPECT_EQ(*FindGoodput(kOptions, [](double, Duration) { return false; }), 0);
}

}  // namespace
}  // namespace flashvec
