#pragma once

#include <string>

#include <absl/status/statusor.h>

#include "dataset/parquet_table.h"

namespace flashvec {

// Returns the key of index/attributes/attribute_tuple.h, or INVALID_ARGUMENT for a value that is
// not a string, an integer, a boolean or null.
absl::StatusOr<std::string> DecodeAttributeKey(const ArrowCell& cell);

}  // namespace flashvec
