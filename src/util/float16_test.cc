#include "util/float16.h"

#include <cmath>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(Float16Test, RoundsLikeACastAroundEveryValueAndMidpoint) {
  constexpr uint16_t kInfinity = 0x7c00;
  for (uint16_t half = 0; half < kInfinity; ++half) {
    const float value = ConvertHalfToFloat(half);
    ASSERT_EQ(value, static_cast<float>(std::bit_cast<_Float16>(half)));
    const float next_value = half + 1 < kInfinity ? ConvertHalfToFloat(half + 1) : 0x1p16F;
    for (const float center : {value, (value + next_value) / 2}) {
      for (const float input :
           {center, -center, std::nextafter(center, 0.0F), std::nextafter(center, HUGE_VALF)}) {
        ASSERT_EQ(ConvertFloatToHalf(input), std::bit_cast<uint16_t>(static_cast<_Float16>(input)))
            << input;
      }
    }
  }
  EXPECT_EQ(ConvertFloatToHalf(1e30F), kInfinity);
}

}  // namespace
}  // namespace flashvec
