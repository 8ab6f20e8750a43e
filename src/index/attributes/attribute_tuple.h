// The attributes of one row, in a build and in a stored version; see docs/internals/format.md.
//
// A key is a value's type byte and its payload, so that keys of one scalar type sort bytewise as
// their values do. The key of a null is empty. A tuple has, for each column, a size and a key. The
// payload of a list is the tuple of its elements.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

namespace flashvec {

inline constexpr size_t kMaxAttributeColumnCount = 16;
inline constexpr size_t kMaxAttributeStringBytes = 254;
inline constexpr size_t kMaxAttributeListSize = 256;

// The first byte of a key.
enum class KeyType : char {
  kNull = 0,
  kBoolean = 'b',
  kDate = 'd',  // Days since 1970-01-01.
  kFloat = 'f',
  kInteger = 'i',
  kString = 's',
  kTimestamp = 't',  // Microseconds since 1970-01-01T00:00:00Z.
  kIntegerList = 'I',
  kStringList = 'S',
  // Is a value of both list types.
  kEmptyList = 'L',
};

inline KeyType GetKeyType(std::string_view key) {
  return key.empty() ? KeyType::kNull : static_cast<KeyType>(key.front());
}
inline bool IsListType(KeyType type) {
  return type == KeyType::kIntegerList || type == KeyType::kStringList ||
         type == KeyType::kEmptyList;
}
inline bool IsListKey(std::string_view key) { return IsListType(GetKeyType(key)); }
inline bool IsIntegerKey(std::string_view key) { return GetKeyType(key) == KeyType::kInteger; }
// Whether a column with values of both types has `supertype`.
inline bool IsSubtype(KeyType type, KeyType supertype) {
  return type == supertype || type == KeyType::kNull ||
         (type == KeyType::kInteger && supertype == KeyType::kFloat) ||
         (type == KeyType::kEmptyList && IsListType(supertype));
}
// A null has every type.
inline bool HasType(std::string_view key, KeyType type) {
  return key.empty() || GetKeyType(key) == type ||
         (GetKeyType(key) == KeyType::kEmptyList && IsListType(type));
}
// Whether the payload has 64 bits.
inline bool IsNumericType(KeyType type) {
  return type == KeyType::kInteger || type == KeyType::kFloat || type == KeyType::kDate ||
         type == KeyType::kTimestamp;
}

// Returns a name such as "integer" or "string list".
std::string_view GetTypeName(KeyType type);
inline std::string_view GetKeyTypeName(std::string_view key) {
  return GetTypeName(GetKeyType(key));
}
// Returns kNull for an unknown name.
KeyType ParseTypeName(std::string_view name);

std::string MakeBooleanKey(bool value);
// `type` may also be kDate or kTimestamp.
std::string MakeIntegerKey(int64_t value, KeyType type = KeyType::kInteger);
// NaN is null, and -0 is 0.
std::string MakeFloatKey(double value);
std::string MakeStringKey(std::string_view value);
// Returns INVALID_ARGUMENT unless `elements` are at most kMaxAttributeListSize strings or integers.
// Floats with whole values are integers.
absl::StatusOr<std::string> MakeListKey(std::span<const std::string> elements);

// `key` has a numeric type. For a float, the result only has the order of the value.
int64_t DecodeIntegerKey(std::string_view key);
double DecodeFloatKey(std::string_view key);

// Whether one of the functions above can have made `key`, and AppendKey accepts it.
bool IsWellFormedKey(std::string_view key);

// Returns INVALID_ARGUMENT for a string above kMaxAttributeStringBytes.
absl::Status AppendKey(std::string_view key, std::string& tuple);
// Removes the first key from `tuple`, and returns it. Returns nothing if `tuple` ends within it.
std::optional<std::string_view> TryConsumeKey(std::string_view& tuple);
// The same for a `tuple` that is known to have a key.
std::string_view ConsumeKey(std::string_view& tuple);
// Returns the first key of such a tuple, whose size is unknown.
std::string_view ReadFirstKey(const char* tuple);

// Whether `accepts_key` is true for an element of the list `key`.
template <typename Predicate>
bool HasElement(std::string_view key, Predicate accepts_key) {
  for (key.remove_prefix(1); !key.empty();) {
    if (accepts_key(ConsumeKey(key))) return true;
  }
  return false;
}

// Calls `visit` with each element of a list, with any other value itself, and not for a null.
template <typename Function>
void VisitScalarKeys(std::string_view key, Function visit) {
  if (IsListKey(key)) {
    for (key.remove_prefix(1); !key.empty();) visit(ConsumeKey(key));
  } else if (!key.empty()) {
    visit(key);
  }
}

}  // namespace flashvec
