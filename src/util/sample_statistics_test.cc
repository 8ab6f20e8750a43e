#include "util/sample_statistics.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(SampleStatisticsTest, ComputesMoments) {
  SampleMoments moments;
  moments.AddValue(1);
  EXPECT_EQ(moments.GetVariance(), 0);
  for (const double value : {3, 5, 7}) moments.AddValue(value);
  EXPECT_EQ(moments.GetMean(), 4);
  EXPECT_DOUBLE_EQ(moments.GetVariance(), 20.0 / 3);
  EXPECT_DOUBLE_EQ(moments.GetStandardError(), std::sqrt(5.0 / 3));
}

TEST(SampleStatisticsTest, ComputesQuantiles) {
  EXPECT_EQ(GetQuantile({4, 1, 3, 2}, 0), 1);
  EXPECT_EQ(GetQuantile({4, 1, 3, 2}, 0.5), 3);
  EXPECT_EQ(GetQuantile({4, 1, 3, 2}, 1), 4);
}

TEST(SampleStatisticsTest, ComputesBinomialTails) {
  EXPECT_NEAR(GetBinomialTailProbability(0, 10, 0.3), 1, 1e-6);
  EXPECT_NEAR(GetBinomialTailProbability(9, 10, 0.5), 11.0 / 1024, 1e-7);
  // 0.5^2001 underflows a double.
  EXPECT_NEAR(GetBinomialTailProbability(1001, 2001, 0.5), 0.5, 1e-4);
}

}  // namespace
}  // namespace flashvec
