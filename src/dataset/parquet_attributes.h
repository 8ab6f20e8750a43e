#pragma once

#include <cstdint>
#include <string>

#include <absl/status/statusor.h>

#include "dataset/parquet_table.h"

namespace flashvec {

// One row of a list array: `length` values from index `offset` of `values`.
struct ListRow {
  const arrow::Array* values;
  int64_t offset;
  int64_t length;
};

ListRow GetListRow(const arrow::Array& lists, int64_t row);

// Returns the key of index/attributes/attribute_tuple.h, or INVALID_ARGUMENT for a value that has
// no attribute type.
absl::StatusOr<std::string> DecodeAttributeKey(const ArrowCell& cell);

}  // namespace flashvec
