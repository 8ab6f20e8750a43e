// The inner loops of spilling. All results are bit-identical on every CPU model.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <hwy/aligned_allocator.h>

#include "util/matrix.h"

namespace flashvec {

// Vectors as 7-bit residuals from a nearby center, for distances that are accurate to about 0.5%
// and, with 8-bit dot-product instructions, six times cheaper than float32 ones. Seven bits keep
// the 16-bit intermediate sums of AVX2 from saturating.
struct ByteVectors {
  void Append(MatrixView vectors, std::span<const float> center);

  size_t size() const { return scales.size(); }

  size_t word_count = 0;
  std::vector<uint32_t> words;  // [size, word_count]; a byte is 64 + round(residual / scale).
  std::vector<float> scales;
  std::vector<int32_t> offsets;  // The vector's share of what the added 64 put into a dot product.
  std::vector<float> constants;  // Initially the residual's squared norm.
};

// ByteVectors transposed in panels of kPanelWidth.
struct BytePanels {
  static constexpr size_t kPanelWidth = 32;

  // Replaces the contents with `vectors` at `indices`.
  void Assign(const ByteVectors& vectors, std::span<const uint32_t> indices);

  // The number of columns, padded to whole panels.
  size_t stride() const { return scales.size(); }

  hwy::AlignedVector<uint32_t> words;  // [panel, word_count, kPanelWidth]
  std::vector<float> scales;
  std::vector<int32_t> offsets;
  std::vector<float> constants;
};

// Sets `scores`, [row_indices.size(), columns.stride()], to the sum of both constants minus twice
// the dot product of the residuals: a squared distance plus bias if both operands have the same
// center. The scores of padding columns exceed all others.
void ComputeByteScores(const ByteVectors& rows, std::span<const uint32_t> row_indices,
                       const BytePanels& columns, hwy::AlignedVector<float>& scores);

// The fixed-point value of a probability of 1.
inline constexpr int16_t kFullProbability = 127;

// Sets `probabilities`, [row count, ends.size()], to (score - ends[column]) * slopes[column]
// clamped to [0, 1], in fixed point. ends.size() is a multiple of BytePanels::kPanelWidth.
void ApplyRamps(const float* scores, std::span<const float> ends, std::span<const float> slopes,
                std::span<int16_t> probabilities);

// The size of `left` is a multiple of BytePanels::kPanelWidth, and the result must fit.
int32_t ComputeDotProduct(std::span<const int16_t> left, const int16_t* right);

// Adds the residual of each of `vectors` at `indices`, times its weight, to `sum` in order.
void AddResiduals(const ByteVectors& vectors, std::span<const uint32_t> indices,
                  std::span<const float> weights, std::span<float> sum);

}  // namespace flashvec
