// Row-major float32 matrices: the in-memory form of every set of vectors.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace flashvec {

// A non-owning, read-only view of [row_count, dimension] contiguous values.
class MatrixView {
 public:
  MatrixView() = default;
  MatrixView(const float* data, size_t row_count, size_t dimension)
      : data_(data), row_count_(row_count), dimension_(dimension) {}

  const float* data() const { return data_; }
  size_t row_count() const { return row_count_; }
  size_t dimension() const { return dimension_; }
  std::span<const float> row(size_t index) const {
    return {data_ + index * dimension_, dimension_};
  }

  MatrixView SliceRows(size_t first_row, size_t row_count) const {
    return {data_ + first_row * dimension_, row_count, dimension_};
  }

 private:
  const float* data_ = nullptr;
  size_t row_count_ = 0;
  size_t dimension_ = 0;
};

// Owns [row_count, dimension] values, initially zero.
class Matrix {
 public:
  Matrix() = default;
  Matrix(size_t row_count, size_t dimension)
      : values_(row_count * dimension), dimension_(dimension) {}
  explicit Matrix(MatrixView view)
      : values_(view.data(), view.data() + view.row_count() * view.dimension()),
        dimension_(view.dimension()) {}

  float* data() { return values_.data(); }
  const float* data() const { return values_.data(); }
  size_t row_count() const { return dimension_ == 0 ? 0 : values_.size() / dimension_; }
  size_t dimension() const { return dimension_; }
  std::span<float> row(size_t index) { return {data() + index * dimension_, dimension_}; }
  std::span<const float> row(size_t index) const { return view().row(index); }

  MatrixView view() const { return {data(), row_count(), dimension_}; }
  operator MatrixView() const { return view(); }  // NOLINT(google-explicit-constructor)

  void ReserveRows(size_t row_count) { values_.reserve(row_count * dimension_); }
  void ResizeRows(size_t row_count) { values_.resize(row_count * dimension_); }

  // `row` and `rows` must have this matrix's dimension and must not point into it.
  void AppendRow(std::span<const float> row) {
    values_.insert(values_.end(), row.begin(), row.end());
  }
  void AppendRows(MatrixView rows) {
    values_.insert(values_.end(), rows.data(), rows.data() + rows.row_count() * dimension_);
  }

 private:
  std::vector<float> values_;
  size_t dimension_ = 0;
};

// Returns a copy of the rows of `matrix` at `row_indices`, in that order.
template <typename Indices>
Matrix GatherRows(MatrixView matrix, const Indices& row_indices) {
  Matrix result(0, matrix.dimension());
  result.ReserveRows(std::size(row_indices));
  for (const auto index : row_indices) result.AppendRow(matrix.row(index));
  return result;
}

}  // namespace flashvec
