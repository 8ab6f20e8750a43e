#pragma once

#include <cstdint>
#include <string>

#include <absl/status/statusor.h>

#include "dataset/parquet_table.h"
#include "index/attributes/attribute_tuple.h"

namespace flashvec {

// One row of a list array: `length` values from index `offset` of `values`.
struct ListRow {
  const arrow::Array* values;
  int64_t offset;
  int64_t length;
};

ListRow GetListRow(const arrow::Array& lists, int64_t row);

// The type of the keys of such a column, or kNull if that is unknown.
KeyType GetAttributeType(const arrow::DataType& type);

// Returns the key of index/attributes/attribute_tuple.h, or INVALID_ARGUMENT for a value that has
// no attribute type.
absl::StatusOr<std::string> DecodeAttributeKey(const ArrowCell& cell);

}  // namespace flashvec
