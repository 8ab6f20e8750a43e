#include "util/portable_math.h"

#include <cmath>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(PortableMathTest, AgreesWithTheCLibrary) {
  for (int step = -10'000; step <= 10'000; ++step) {
    const double exponent = step * 0.0137;
    const double value = std::exp2(exponent);
    ASSERT_NEAR(PortableLog2(value), exponent, 1e-7);
    ASSERT_NEAR(PortableExp2(exponent) / value, 1, 1e-7);
  }
}

TEST(PortableMathTest, IsExactForPowersOfTwo) {
  EXPECT_EQ(PortableLog2(1), 0);
  EXPECT_EQ(PortableLog2(0.125), -3);
  EXPECT_EQ(PortableExp2(10), 1024);
  EXPECT_EQ(PortableExp2(1e9), 0x1p1000);
}

}  // namespace
}  // namespace flashvec
