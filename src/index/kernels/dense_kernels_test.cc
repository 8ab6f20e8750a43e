#include "index/kernels/dense_kernels.h"

#include <gmock/gmock.h>

#include "index/testing/list_fixtures.h"

namespace flashvec {
namespace {

float ComputeWithPlainLoop(PairFunction function, std::span<const float> left,
                           std::span<const float> right) {
  float sum = 0;
  for (size_t i = 0; i < left.size(); ++i) {
    const float difference = left[i] - right[i];
    sum += function == PairFunction::kSquaredDistance ? difference * difference
                                                      : -(left[i] * right[i]);
  }
  return sum;
}

void ExpectPlainLoopResults(PairFunction function, MatrixView rows, MatrixView columns) {
  const Matrix results = ComputePairs(function, rows, PackedVectors(columns));
  Matrix transposed(columns.dimension(), columns.row_count());
  for (size_t column = 0; column < columns.row_count(); ++column) {
    for (size_t i = 0; i < columns.dimension(); ++i) {
      transposed.row(i)[column] = columns.row(column)[i];
    }
  }
  std::vector<float> row_results(columns.row_count());
  for (size_t row = 0; row < rows.row_count(); ++row) {
    ComputePairsTransposed(function, rows.row(row), transposed.data(), columns.row_count(),
                           row_results.data());
    for (size_t column = 0; column < columns.row_count(); ++column) {
      const float expected = ComputeWithPlainLoop(function, rows.row(row), columns.row(column));
      ASSERT_EQ(results.row(row)[column], expected) << row << ", " << column;
      ASSERT_EQ(row_results[column], expected) << row << ", " << column;
    }
  }
}

TEST(DenseKernelsTest, EqualsPlainLoopOnEveryTarget) {
  ForEachSimdTarget([] {
    for (const size_t dimension : {1, 3, 16, 37, 128}) {
      for (const size_t column_count : {1, 15, 17, 32, 75}) {
        const Matrix rows = MakeAnisotropicVectors(kL2, 39, dimension, 1);
        const Matrix columns = MakeAnisotropicVectors(kL2, column_count, dimension, 2);
        ExpectPlainLoopResults(PairFunction::kSquaredDistance, rows, columns);
        ExpectPlainLoopResults(PairFunction::kNegatedDotProduct, rows, columns);
      }
    }
  });
}

TEST(DenseKernelsTest, FindsNearestColumnFarFromOrigin) {
  Matrix points = MakeAnisotropicVectors(kL2, 70, 8, 1);
  for (size_t row = 0; row < points.row_count(); ++row) points.row(row)[0] += 1e6F;
  const std::vector<uint32_t> nearest = FindNearestColumns(points, PackedVectors(points));
  for (size_t row = 0; row < points.row_count(); ++row) EXPECT_EQ(nearest[row], row);
}

}  // namespace
}  // namespace flashvec
