// The scan of 4-bit centroids, which also serves for written rows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "index/kernels/dense_kernels.h"
#include "index/types.h"

namespace flashvec {

// A code word holds 8 components. Its byte i has component i in the low and component i + 4 in the
// high nibble. Code c stands for the value (c - 7.5) * scale.
inline constexpr size_t kComponentsPerWord = 8;

// Centroid j is anchor + scales[j] * (codes of j - 7.5). The kernel reads up to 15 values past the
// end of `codes`, `scales` and `biases`.
struct QuantizedCentroids {
  size_t count;
  const float* anchor;   // [dimension]
  const uint8_t* codes;  // [ceil(dimension / 8), capacity] words
  const float* scales;   // [count]
  const float* biases;   // [count]; for kSquaredDistance, includes the residual's squared norm.
  size_t capacity = count;
};

// A query in 8 bits. Under kNegatedDotProduct, it is the same for all blocks.
struct RoundedQuery {
  // The tree over partitions adds components to the vectors of an inner-product index.
  static constexpr size_t kMaxPaddedDimension = kMaxDimension + 16;

  float step = 0;   // The value of one unit of `values`, or 0 before the first block.
  int32_t sum = 0;  // Of `values`.
  int8_t values[kMaxPaddedDimension];
};

// Writes the scores of `centroids`, and up to 15 meaningless values after them. The query (minus
// the anchor, for kSquaredDistance) is rounded into `rounded`, so the bulk of the arithmetic is
// exact integer dot products. `prefetch_data` is loaded into the CPU cache between those products.
void ScoreQuantizedCentroids(PairFunction function, std::span<const float> query,
                             RoundedQuery& rounded, const QuantizedCentroids& centroids,
                             std::span<const float> prefetch_data, float* scores);

// Returns `function` of two vectors, summed in float32. Bit-identical on every CPU model.
float ScorePair(PairFunction function, std::span<const float> left, std::span<const float> right);

// Multiplies the difference between each of `scores` and the lowest by `factor`. `scores` is not
// empty, and up to 15 values after it may change too.
void SpreadScores(float factor, std::span<float> scores);

}  // namespace flashvec
