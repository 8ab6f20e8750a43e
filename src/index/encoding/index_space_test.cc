#include "index/encoding/index_space.h"

#include <cmath>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "index/encoding/index_space_fit.h"
#include "index/testing/list_fixtures.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 12;

IndexSpace FitSpace(MatrixView rows, MatrixView queries) {
  return IndexSpace::FromProto(FitIndexSpace(kInnerProduct, rows, queries), kDimension).value();
}

std::span<float> GetValues(Matrix& matrix) {
  return {matrix.data(), matrix.row_count() * matrix.dimension()};
}

TEST(IndexSpaceTest, KeepsTheDifferencesOfInnerProducts) {
  Matrix rows = MakeAnisotropicVectors(kInnerProduct, 2000, kDimension, /*seed=*/1);
  for (float& value : GetValues(rows)) value += 3;
  const Matrix queries = MakeGaussianMatrix(1000, kDimension, /*seed=*/2);
  const IndexSpace space = FitSpace(rows, queries);
  const Matrix mapped_rows = space.MapRows(rows);
  const Matrix mapped_queries = space.MapQueries(queries);
  const auto compute_difference = [](std::span<const float> query, MatrixView points, size_t row) {
    return ComputeDistance(kInnerProduct, query, points.row(row)) -
           ComputeDistance(kInnerProduct, query, points.row(row + 1));
  };
  std::vector<float> buffer;
  for (size_t i = 0; i < 100; ++i) {
    EXPECT_NEAR(compute_difference(mapped_queries.row(i), mapped_rows, i),
                compute_difference(queries.row(i), rows, i), 1e-4);
    ForEachSimdTarget([&] {
      EXPECT_THAT(space.MapQuery(queries.row(i), buffer),
                  testing::ElementsAreArray(mapped_queries.row(i)));
    });
  }
}

TEST(IndexSpaceTest, CenterIgnoresLongRowsAndIsExactForIntegers) {
  Matrix rows = MakeGaussianMatrix(3000, kDimension);
  for (float& value : GetValues(rows)) value = std::round(100 + 20 * value);
  for (size_t row = 0; row < 30; ++row) std::ranges::fill(rows.row(row), 1e12F);
  const pb::IndexSpace space = FitIndexSpace(kInnerProduct, rows, /*queries=*/{});
  ASSERT_EQ(space.center_size(), kDimension);
  for (const float value : space.center()) {
    EXPECT_NEAR(value, 100, 4);
    EXPECT_EQ(value, std::round(value));
  }
}

TEST(IndexSpaceTest, FitsDegenerateAndExtremeSamples) {
  const Matrix gaussian = MakeGaussianMatrix(500, kDimension);
  std::vector<Matrix> samples = {gaussian, Matrix(500, kDimension), Matrix(1, kDimension)};
  for (const float magnitude : {1e-42F, 1e-30F, kMaxComponentMagnitude}) {
    for (float& value : GetValues(samples.emplace_back(gaussian))) {
      value = std::copysign(magnitude, value + 1);
    }
  }
  Matrix& collinear = samples.emplace_back(500, kDimension);
  for (size_t row = 0; row < 500; ++row) collinear.row(row)[3] = gaussian.row(row)[0];
  for (const Matrix& rows : samples) {
    for (const Matrix& queries : samples) {
      Matrix mapped = FitSpace(rows, queries).MapRoutedRows(rows);
      EXPECT_OK(CanonicalizeVector(kInnerProduct, GetValues(mapped)));
    }
  }
}

TEST(IndexSpaceTest, RefusesMalformedMessages) {
  const Matrix rows = MakeGaussianMatrix(100, kDimension);
  pb::IndexSpace proto = FitIndexSpace(kInnerProduct, rows, rows);
  const auto is_refused = IsError(absl::StatusCode::kInvalidArgument, "index_space");
  EXPECT_THAT(IndexSpace::FromProto(proto, kDimension + 1), is_refused);
  proto.set_query_matrix(0, NAN);
  EXPECT_THAT(IndexSpace::FromProto(proto, kDimension), is_refused);
  proto.clear_query_matrix();
  EXPECT_THAT(IndexSpace::FromProto(proto, kDimension), is_refused);
}

}  // namespace
}  // namespace flashvec
