// Headers of the formats whose rows have a fixed size: big-ann-benchmarks, NumPy and TEXMEX.
#pragma once

#include <cstddef>
#include <cstdint>

#include <absl/status/statusor.h>

#include "dataset/byte_source.h"
#include "dataset/file_format.h"
#include "dataset/scalar_type.h"

namespace flashvec {

struct DenseLayout {
  ScalarType scalar_type;
  uint64_t row_count = 0;
  uint64_t column_count = 0;
  uint64_t data_offset = 0;
  bool is_big_endian = false;
  bool is_column_major = false;
  // TEXMEX: every row starts with its column count as an int32.
  size_t row_prefix_bytes = 0;
  // NumPy: the shape is (n,), which is described here as n rows of one column.
  bool is_one_dimensional = false;

  size_t GetRowBytes() const { return row_prefix_bytes + column_count * scalar_type.byte_count; }
};

// The result has at most kMaxDimension columns and accounts for exactly the size of `source`.
// Returns INVALID_ARGUMENT otherwise, and for a `format` that is not dense.
absl::StatusOr<DenseLayout> ReadDenseLayout(const ByteSource& source, FileFormat format);

}  // namespace flashvec
