// Converts values to the type of their attribute. Filters, writes and builds share these rules.
#pragma once

#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "index/attributes/attribute_tuple.h"

namespace flashvec {

// Returns the key of `type` with exactly the value of `key`, or else INVALID_ARGUMENT. Converts
// between integers and floats, between dates and timestamps at midnight UTC, from ISO 8601 strings
// to both, and from dates to such strings.
absl::StatusOr<std::string> ConvertKey(std::string_view key, KeyType type);

// The order of the scalar keys of one attribute. The stored rows of a float attribute may have
// integers, because JSON and the parts of a Parquet input need not agree on a number's type.
bool IsKeyLess(std::string_view left, std::string_view right);

}  // namespace flashvec
