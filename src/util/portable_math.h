// Logarithm and exponential built from basic IEEE operations alone. Unlike those of the C library,
// their results are the same on every CPU model and library version. The error is below 1e-7.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numbers>

namespace flashvec {

// `value` must be positive and normal.
inline double PortableLog2(double value) {
  // Splits `value` into 2^exponent * mantissa, with the mantissa in [sqrt(1/2), sqrt(2)).
  const auto bits = std::bit_cast<int64_t>(value);
  const int64_t exponent = (bits - std::bit_cast<int64_t>(std::numbers::sqrt2 / 2)) >> 52;
  const auto mantissa = std::bit_cast<double>(bits - (exponent << 52));
  // ln(mantissa) = 2 artanh(ratio).
  const double ratio = (mantissa - 1) / (mantissa + 1);
  const double square = ratio * ratio;
  const double series = 1 + square * (1.0 / 3 + square * (1.0 / 5 + square * (1.0 / 7)));
  return static_cast<double>(exponent) + 2 * std::numbers::log2e * ratio * series;
}

// `exponent` is clamped to [-1000, 1000] and must not be NaN.
inline double PortableExp2(double exponent) {
  exponent = std::clamp(exponent, -1000.0, 1000.0);
  const auto biased_integer = static_cast<int64_t>(exponent + 1023.5);
  const double x = (exponent - static_cast<double>(biased_integer - 1023)) * std::numbers::ln2;
  double series = 1;
  for (const double inverse : {1.0 / 7, 1.0 / 6, 1.0 / 5, 1.0 / 4, 1.0 / 3, 1.0 / 2, 1.0}) {
    series = 1 + series * x * inverse;
  }
  return series * std::bit_cast<double>(biased_integer << 52);
}

}  // namespace flashvec
