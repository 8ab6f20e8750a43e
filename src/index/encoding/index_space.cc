#include "index/encoding/index_space.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include <absl/strings/str_format.h>

#include "index/metric.h"

namespace flashvec {
namespace {

// Bounds the temporary memory of MapRoutedRowsInPlace.
constexpr size_t kBatchSize = 256;
// Mapped vectors, and their products, then fit in a float32.
constexpr float kMaxMatrixElement = 16;

bool AreAllWithin(std::span<const float> values, float max_magnitude) {
  return std::ranges::all_of(values, [&](float value) { return std::abs(value) <= max_magnitude; });
}

// ComputePairs negates its products, so the packed matrix is negated too.
PackedVectors PackMatrix(std::span<const float> values, size_t dimension) {
  Matrix negated(dimension, dimension);
  std::ranges::transform(values, negated.data(), std::negate<>());
  return PackedVectors(negated);
}

Matrix MultiplyRows(const PackedVectors& matrix, MatrixView rows) {
  if (matrix.size() == 0) return Matrix(rows);
  return ComputePairs(PairFunction::kNegatedDotProduct, rows, matrix);
}

}  // namespace

absl::StatusOr<IndexSpace> IndexSpace::FromProto(const pb::IndexSpace& proto, size_t dimension) {
  IndexSpace space;
  if (proto.ByteSizeLong() == 0) return space;
  const size_t element_count = proto.row_matrix().empty() ? 0 : dimension * dimension;
  const auto is_valid_matrix = [&](std::span<const float> values) {
    return values.size() == element_count && AreAllWithin(values, kMaxMatrixElement);
  };
  if (std::cmp_not_equal(proto.center_size(), dimension) ||
      !AreAllWithin(proto.center(), kMaxComponentMagnitude) ||
      !is_valid_matrix(proto.row_matrix()) || !is_valid_matrix(proto.query_matrix())) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "index_space needs a center of %d components, and either no matrices or two square ones "
        "with elements of magnitude at most %g",
        dimension, kMaxMatrixElement));
  }
  space.center_.assign(proto.center().begin(), proto.center().end());
  space.are_queries_rows_ = proto.are_queries_rows();
  if (element_count == 0) return space;
  space.row_matrix_ = PackMatrix(proto.row_matrix(), dimension);
  space.query_matrix_ = PackMatrix(proto.query_matrix(), dimension);
  return space;
}

Matrix IndexSpace::MapRows(MatrixView rows) const {
  Matrix centered(rows);
  if (center_.empty()) return centered;
  for (size_t row = 0; row < rows.row_count(); ++row) {
    std::ranges::transform(rows.row(row), center_, centered.row(row).begin(), std::minus<>());
  }
  return MultiplyRows(row_matrix_, centered);
}

Matrix IndexSpace::MapRoutedRows(MatrixView rows) const {
  Matrix mapped(rows);
  MapRoutedRowsInPlace(mapped);
  return mapped;
}

void IndexSpace::MapRoutedRowsInPlace(Matrix& rows) const {
  if (center_.empty()) return;
  for (size_t first = 0; first < rows.row_count(); first += kBatchSize) {
    const size_t count = std::min(kBatchSize, rows.row_count() - first);
    const Matrix mapped = MapRows(rows.view().SliceRows(first, count));
    std::ranges::transform(
        std::span(mapped.data(), count * rows.dimension()), rows.row(first).data(),
        [](float x) { return std::clamp(x, -kMaxComponentMagnitude, kMaxComponentMagnitude); });
  }
}

Matrix IndexSpace::MapQueries(MatrixView queries) const {
  return MultiplyRows(query_matrix_, queries);
}

std::span<const float> IndexSpace::MapQuery(std::span<const float> query,
                                            std::vector<float>& buffer) const {
  if (query_matrix_.size() == 0) return query;
  buffer.resize(query.size());
  ComputePairs(PairFunction::kNegatedDotProduct, {query.data(), 1, query.size()}, query_matrix_,
               buffer);
  return buffer;
}

// A is symmetric, so the query A A (x - center) is mapped to the same point as the row x.
Matrix IndexSpace::MakeStandInQueries(MatrixView rows) const {
  return are_queries_rows_ ? Matrix(rows) : MultiplyRows(row_matrix_, MapRows(rows));
}

}  // namespace flashvec
