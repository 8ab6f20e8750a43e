#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "util/hash.h"

namespace flashvec {

// A SplitMix64 stream with its own distributions. Builds and generated datasets must be
// reproducible from a seed, and the distributions of <random> and Abseil do not promise that.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(MixBits(seed)) {}

  uint64_t NextBits() { return MixBits(state_ += 0x9e3779b97f4a7c15); }

  // Uniform in [0, bound).
  uint64_t NextBelow(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<unsigned __int128>(NextBits()) * bound) >> 64);
  }

  // Uniform in [0, 1).
  double NextUniform() { return static_cast<double>(NextBits() >> 11) * 0x1p-53; }

  // Standard normal.
  float NextGaussian();

  template <typename Range>
  void Shuffle(Range& range) {
    for (size_t count = std::size(range); count > 1; --count) {
      std::swap(range[count - 1], range[NextBelow(count)]);
    }
  }

 private:
  uint64_t state_;
};

}  // namespace flashvec
