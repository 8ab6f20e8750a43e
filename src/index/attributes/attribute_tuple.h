// The attributes of one row, as a build carries and a version stores them; see docs/format.md.
//
// A key is a value's type byte and its payload, so that keys of one type sort bytewise as their
// values do. The key of a null is empty. A tuple has, for each column, a size byte and a key.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

namespace flashvec {

inline constexpr size_t kMaxAttributeColumnCount = 16;
inline constexpr size_t kMaxAttributeStringBytes = 254;

std::string MakeBooleanKey(bool value);
std::string MakeIntegerKey(int64_t value);
std::string MakeStringKey(std::string_view value);
// pandas stores an integer column with nulls as floating point, so NaN is a null and a whole number
// an integer. Any other value is INVALID_ARGUMENT.
absl::StatusOr<std::string> MakeNumberKey(double value);

// `key` is not empty in these three.
bool IsIntegerKey(std::string_view key);
int64_t DecodeIntegerKey(std::string_view key);
// Returns "boolean", "integer" or "string".
std::string_view GetKeyTypeName(std::string_view key);

// Returns INVALID_ARGUMENT for a string above kMaxAttributeStringBytes.
absl::Status AppendKey(std::string_view key, std::string& tuple);
// Removes the first key from `tuple`, and returns it.
std::string_view ConsumeKey(std::string_view& tuple);

}  // namespace flashvec
