// A pair of a score and an index as one integer of the same order, which SIMD sorts can handle.
#pragma once

#include <bit>
#include <cstdint>

namespace flashvec {

// `score` must not be NaN.
inline uint64_t MakeSortKey(float score, uint32_t index) {
  const auto bits = std::bit_cast<int32_t>(score + 0.0F);  // The addition turns -0 into +0.
  const uint32_t ordered_bits = bits ^ (bits >> 31 | INT32_MIN);
  return uint64_t{ordered_bits} << 32 | index;
}

inline float GetSortKeyScore(uint64_t key) {
  const auto bits = static_cast<int32_t>(key >> 32);
  return std::bit_cast<float>(bits ^ (~bits >> 31 | INT32_MIN));
}

inline uint32_t GetSortKeyIndex(uint64_t key) { return static_cast<uint32_t>(key); }

}  // namespace flashvec
