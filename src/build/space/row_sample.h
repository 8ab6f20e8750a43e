// What the comparisons of embedding spaces share. Their thresholds come from the measurements in
// journal/embedding-spaces.md.
#pragma once

#include <cstddef>

#include "flashvec/internal/manifest.pb.h"
#include "index/metric.h"
#include "util/hash.h"
#include "util/matrix.h"

namespace flashvec {

// The expected number of rows in the pb::RowSample of a larger input.
inline constexpr size_t kRowSampleSize = 1024;
// The distributions of smaller samples are not compared.
inline constexpr size_t kMinDistributionRowCount = 128;

// An id in the sample of a larger input is also in that of a smaller one.
inline bool IsInRowSample(uint64_t id, uint64_t vector_count) {
  constexpr uint64_t kSeed = 13;
  return CombineHashes(kSeed, id) / kRowSampleSize <= UINT64_MAX / vector_count;
}

// `sample` must outlive the view.
inline MatrixView ViewRows(const pb::RowSample& sample) {
  return {sample.values().data(), static_cast<size_t>(sample.ids_size()), sample.dimension()};
}

// Returns `rows` with unit length. Zero rows stay zero.
inline Matrix NormalizeRows(MatrixView rows) {
  Matrix result(rows);
  for (size_t row = 0; row < result.row_count(); ++row) {
    CanonicalizeVector(kCosine, result.row(row)).IgnoreError();
  }
  return result;
}

}  // namespace flashvec
