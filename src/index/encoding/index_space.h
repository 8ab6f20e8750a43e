// The coordinates in which a version routes and quantizes; see journal/index-space.md.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/codec.pb.h"
#include "index/kernels/dense_kernels.h"
#include "util/matrix.h"

namespace flashvec {

// Maps a row x to A (x - center) and a query q to A^-T q, which changes all inner products of a
// query by the same amount. It is the identity under the other metrics, and before format 5.
//
// Immutable and thread-safe. Its results are the same on every CPU, and for any batch size.
class IndexSpace {
 public:
  // The identity.
  IndexSpace() = default;

  // Returns INVALID_ARGUMENT if `proto` does not match `dimension` or has values out of range.
  static absl::StatusOr<IndexSpace> FromProto(const pb::IndexSpace& proto, size_t dimension);

  Matrix MapRows(MatrixView rows) const;
  // Also limits the components to kMaxComponentMagnitude, as clustering and routing require.
  Matrix MapRoutedRows(MatrixView rows) const;
  void MapRoutedRowsInPlace(Matrix& rows) const;

  Matrix MapQueries(MatrixView queries) const;
  // The result is `query` or points into `buffer`.
  std::span<const float> MapQuery(std::span<const float> query, std::vector<float>& buffer) const;

  // Returns for each row a query that is likely to need it, in the coordinates of a request.
  Matrix MakeStandInQueries(MatrixView rows) const;

 private:
  std::vector<float> center_;
  // Both are empty if A is the identity.
  PackedVectors row_matrix_;
  PackedVectors query_matrix_;
  bool are_queries_rows_ = true;
};

}  // namespace flashvec
