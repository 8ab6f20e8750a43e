// Which distances float32 arithmetic cannot separate. Exact search, the recall scorer and the
// validation of queries all use this one definition; see journal/distance-ties.md.
#pragma once

#include <cmath>
#include <limits>

#include "index/types.h"

namespace flashvec {

// A scan sums at most 256 terms at once, each with a relative rounding error of up to 2^-24. The
// errors are independent, so their sum grows with the square root of that count.
inline constexpr double kRelativeTieWidth = 16 * 0x1p-24;
// A term that underflows has an absolute error instead.
inline constexpr double kAbsoluteTieWidth =
    kMaxDimension * double{std::numeric_limits<float>::denorm_min()};

// The error bound of a float32 distance of this magnitude.
inline double GetTieWidth(double distance) {
  return kRelativeTieWidth * std::abs(distance) + kAbsoluteTieWidth;
}

// The largest distance that ties with `distance`. Strictly increasing.
inline double GetTieLimit(double distance) { return distance + GetTieWidth(distance); }

}  // namespace flashvec
