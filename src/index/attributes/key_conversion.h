// Converts values to the type of their attribute. Filters, writes and builds share these rules.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>
#include <absl/time/time.h>

#include "index/attributes/attribute_tuple.h"

namespace flashvec {

// Returns the key of `type` with exactly the value of `key`, or else INVALID_ARGUMENT. Converts
// between integers and floats, between dates and timestamps at midnight UTC, from ISO 8601 strings
// to both, from dates to such strings, and from the strings of ParseNumberString to numbers.
absl::StatusOr<std::string> ConvertKey(std::string_view key, KeyType type);

// Returns the key of a string that stands for a number which JSON or JavaScript cannot represent:
// "Infinity", "-Infinity", or a decimal integer that is not a safe one.
std::optional<std::string> ParseNumberString(std::string_view text);

// Whether no other integer rounds to the same float64 as `value`.
inline bool IsSafeInteger(int64_t value) {
  constexpr int64_t kLimit = int64_t{1} << 53;
  return value > -kLimit && value < kLimit;
}

// Returns the key of a decimal number such as "19.99" or "1E+30". That is a float, unless the
// number is an integer of 64 bits that is not a safe one. Returns INVALID_ARGUMENT if the float
// does not reproduce every significant digit of `text`.
absl::StatusOr<std::string> ParseDecimalKey(std::string_view text);

// Returns INVALID_ARGUMENT unless `time` is a 64-bit count of microseconds.
absl::StatusOr<std::string> MakeTimestampKey(absl::Time time);

// The order of the scalar keys of one attribute. The stored rows of a float attribute may have
// integers, because JSON and the parts of a Parquet input need not agree on a number's type.
bool IsKeyLess(std::string_view left, std::string_view right);

}  // namespace flashvec
