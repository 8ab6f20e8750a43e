// Float32 all-pairs kernels. Each SIMD lane holds one pair and sums its components in ascending
// order without fused multiply-add, so results equal those of a plain loop on every CPU model.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <hwy/aligned_allocator.h>

#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

enum class PairFunction {
  // Summed from component differences. The cheaper |a|^2 + |b|^2 - 2ab loses all precision in
  // clusters that are small compared with their distance from the origin.
  kSquaredDistance,
  kNegatedDotProduct,
};

// The function that orders canonical vectors as `metric` does.
inline PairFunction GetPairFunction(Metric metric) {
  return metric == kInnerProduct ? PairFunction::kNegatedDotProduct
                                 : PairFunction::kSquaredDistance;
}

// Vectors transposed in panels of kPanelWidth, the right-hand operand of ComputePairs.
class PackedVectors {
 public:
  static constexpr size_t kPanelWidth = 32;

  PackedVectors() = default;
  explicit PackedVectors(MatrixView vectors) { Assign(vectors); }

  // Replaces the contents and reuses the memory.
  void Assign(MatrixView vectors);

  size_t size() const { return size_; }
  size_t dimension() const { return dimension_; }
  // [panel, dimension, kPanelWidth], padded with zero vectors.
  std::span<const float> values() const { return values_; }

 private:
  hwy::AlignedVector<float> values_;
  uint32_t size_ = 0;
  uint32_t dimension_ = 0;
};

// Writes `function` of every pair to `results`, [rows.row_count(), columns.size()].
void ComputePairs(PairFunction function, MatrixView rows, const PackedVectors& columns,
                  std::span<float> results);
Matrix ComputePairs(PairFunction function, MatrixView rows, const PackedVectors& columns);

// Writes `function` of `row` and each of the `count` vectors whose components are `transposed`,
// [dimension, count], to `results`.
void ComputePairsTransposed(PairFunction function, std::span<const float> row,
                            const float* transposed, size_t count, float* results);

// Returns for each of `rows` the index of the first column at the smallest squared distance.
// `columns` is not empty.
std::vector<uint32_t> FindNearestColumns(MatrixView rows, const PackedVectors& columns);

// Scalar functions of one or two vectors, accumulated in double precision.
float ComputeSquaredNorm(std::span<const float> vector);
float ComputeSquaredDistance(std::span<const float> left, std::span<const float> right);

}  // namespace flashvec
