// Conversions of the bits of a float16. Without F16C, a _Float16 cast is a library call.
#pragma once

#include <bit>
#include <cstdint>

namespace flashvec {

// Branch-free, so that a loop vectorizes.
inline float ConvertHalfToFloat(uint16_t half) {
  const uint32_t magnitude = uint32_t{half & 0x7fffU} << 13;
  const uint32_t non_finite_exponent = magnitude >= 0x0f800000 ? 0x7f800000 : 0;
  // Scaling by 2^(127 - 15) corrects the exponent bias and normalizes subnormal values.
  const auto scaled = std::bit_cast<uint32_t>(std::bit_cast<float>(magnitude) * 0x1p112F);
  return std::bit_cast<float>(scaled | non_finite_exponent | uint32_t{half & 0x8000U} << 16);
}

// Rounds to the nearest value, and ties to the even one. `value` must not be NaN.
inline uint16_t ConvertFloatToHalf(float value) {
  const auto bits = std::bit_cast<uint32_t>(value);
  const uint32_t sign = bits >> 16 & 0x8000;
  const uint32_t magnitude = bits & 0x7fffffff;
  if (magnitude >= std::bit_cast<uint32_t>(0x1p16F)) return sign | 0x7c00;
  if (magnitude < std::bit_cast<uint32_t>(0x1p-14F)) {
    // The last bit of this sum is that of a subnormal float16.
    const float sum = std::bit_cast<float>(magnitude) + 0.5F;
    return sign | (std::bit_cast<uint32_t>(sum) - std::bit_cast<uint32_t>(0.5F));
  }
  const uint32_t rounded = magnitude + 0xfff + (magnitude >> 13 & 1);
  return sign | ((rounded >> 13) - ((127 - 15) << 10));
}

}  // namespace flashvec
