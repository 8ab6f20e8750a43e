#include "index/kernels/dense_kernels.h"

#include <algorithm>

#include <absl/log/check.h>

#include "index/kernels/panel_transpose.h"
#include "index/kernels/selection.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/kernels/dense_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
constexpr size_t kPanelWidth = PackedVectors::kPanelWidth;
using FloatTag = hn::CappedTag<float, kPanelWidth / 2>;
using Floats = hn::Vec<FloatTag>;

template <PairFunction kFunction>
HWY_INLINE Floats Accumulate(Floats sum, Floats left, Floats right) {
  if constexpr (kFunction == PairFunction::kSquaredDistance) {
    const Floats difference = hn::Sub(left, right);
    return hn::Add(sum, hn::Mul(difference, difference));
  } else {
    return hn::Sub(sum, hn::Mul(left, right));
  }
}

// Computes kRowCount rows by two vectors of columns, of which `column_count` exist. Four rows give
// eight independent sums, enough to hide the latency of addition, and fit in 16 registers
// provided that every loop over the rows is unrolled.
template <PairFunction kFunction, size_t kRowCount>
HWY_INLINE void ComputeTile(const float* rows, size_t dimension, const float* panel,
                            size_t column_count, float* results, size_t result_stride) {
  const FloatTag tag;
  const size_t lanes = hn::Lanes(tag);
  Floats low_sums[kRowCount];
  Floats high_sums[kRowCount];
  HWY_UNROLL(4)
  for (size_t row = 0; row < kRowCount; ++row) low_sums[row] = high_sums[row] = hn::Zero(tag);
  for (size_t i = 0; i < dimension; ++i) {
    const Floats low = hn::LoadU(tag, panel + i * kPanelWidth);
    const Floats high = hn::LoadU(tag, panel + i * kPanelWidth + lanes);
    HWY_UNROLL(4)
    for (size_t row = 0; row < kRowCount; ++row) {
      const Floats component = hn::Set(tag, rows[row * dimension + i]);
      low_sums[row] = Accumulate<kFunction>(low_sums[row], component, low);
      high_sums[row] = Accumulate<kFunction>(high_sums[row], component, high);
    }
  }
  HWY_UNROLL(4)
  for (size_t row = 0; row < kRowCount; ++row) {
    float* output = results + row * result_stride;
    hn::StoreN(low_sums[row], tag, output, column_count);
    if (column_count > lanes) hn::StoreN(high_sums[row], tag, output + lanes, column_count - lanes);
  }
}

template <PairFunction kFunction>
void ComputeAllTiles(MatrixView rows, const PackedVectors& columns, float* results) {
  // A batch of rows and one panel stay in the L1 cache at typical dimensions.
  constexpr size_t kRowBatch = 32;
  const size_t dimension = rows.dimension();
  const size_t stride = columns.size();
  const size_t tile_width = 2 * hn::Lanes(FloatTag());
  for (size_t first_row = 0; first_row < rows.row_count(); first_row += kRowBatch) {
    const size_t end_row = std::min(first_row + kRowBatch, rows.row_count());
    for (size_t column = 0; column < stride; column += tile_width) {
      const size_t lane = column % kPanelWidth;
      const float* panel = columns.values().data() + (column - lane) * dimension + lane;
      size_t row = first_row;
      for (; row + 4 <= end_row; row += 4) {
        ComputeTile<kFunction, 4>(rows.row(row).data(), dimension, panel, stride - column,
                                  results + row * stride + column, stride);
      }
      for (; row < end_row; ++row) {
        ComputeTile<kFunction, 1>(rows.row(row).data(), dimension, panel, stride - column,
                                  results + row * stride + column, stride);
      }
    }
  }
}

void ComputePairsKernel(PairFunction function, MatrixView rows, const PackedVectors& columns,
                        float* results) {
  if (function == PairFunction::kSquaredDistance) {
    ComputeAllTiles<PairFunction::kSquaredDistance>(rows, columns, results);
  } else {
    ComputeAllTiles<PairFunction::kNegatedDotProduct>(rows, columns, results);
  }
}

void ComputePairsTransposedKernel(PairFunction function, std::span<const float> row,
                                  const float* transposed, size_t count, float* results) {
  const FloatTag tag;
  for (size_t first = 0; first < count; first += hn::Lanes(tag)) {
    Floats sum = hn::Zero(tag);
    for (size_t i = 0; i < row.size(); ++i) {
      const Floats left = hn::Set(tag, row[i]);
      const Floats right = hn::LoadN(tag, transposed + i * count + first, count - first);
      sum = function == PairFunction::kSquaredDistance
                ? Accumulate<PairFunction::kSquaredDistance>(sum, left, right)
                : Accumulate<PairFunction::kNegatedDotProduct>(sum, left, right);
    }
    hn::StoreN(sum, tag, results + first, count - first);
  }
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {
namespace {

HWY_EXPORT(ComputePairsKernel);
HWY_EXPORT(ComputePairsTransposedKernel);

}  // namespace

void PackedVectors::Assign(MatrixView vectors) {
  size_ = vectors.row_count();
  dimension_ = vectors.dimension();
  values_.assign(hwy::RoundUpTo(size_, kPanelWidth) * dimension_, 0);
  TransposeIntoPanels<kPanelWidth>(
      size_, dimension_, [&](size_t row) { return vectors.row(row).data(); }, values_.data());
}

void ComputePairs(PairFunction function, MatrixView rows, const PackedVectors& columns,
                  std::span<float> results) {
  CHECK_EQ(rows.dimension(), columns.dimension());
  CHECK_GE(results.size(), rows.row_count() * columns.size());
  HWY_DYNAMIC_DISPATCH(ComputePairsKernel)(function, rows, columns, results.data());
}

Matrix ComputePairs(PairFunction function, MatrixView rows, const PackedVectors& columns) {
  Matrix results(rows.row_count(), columns.size());
  ComputePairs(function, rows, columns, {results.data(), rows.row_count() * columns.size()});
  return results;
}

void ComputePairsTransposed(PairFunction function, std::span<const float> row,
                            const float* transposed, size_t count, float* results) {
  HWY_DYNAMIC_DISPATCH(ComputePairsTransposedKernel)(function, row, transposed, count, results);
}

std::vector<uint32_t> FindNearestColumns(MatrixView rows, const PackedVectors& columns) {
  constexpr size_t kRowBatch = 32;
  std::vector<uint32_t> nearest(rows.row_count());
  std::vector<float> distances(kRowBatch * columns.size());
  for (size_t first_row = 0; first_row < rows.row_count(); first_row += kRowBatch) {
    const size_t row_count = std::min(kRowBatch, rows.row_count() - first_row);
    ComputePairs(PairFunction::kSquaredDistance, rows.SliceRows(first_row, row_count), columns,
                 distances);
    for (size_t i = 0; i < row_count; ++i) {
      nearest[first_row + i] =
          FindMinimum(std::span(distances).subspan(i * columns.size(), columns.size()));
    }
  }
  return nearest;
}

float ComputeSquaredNorm(std::span<const float> vector) {
  return -ComputeDistance(kInnerProduct, vector, vector);
}

float ComputeSquaredDistance(std::span<const float> left, std::span<const float> right) {
  return ComputeDistance(kL2, left, right);
}

}  // namespace flashvec
#endif  // HWY_ONCE
