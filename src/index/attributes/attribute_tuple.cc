#include "index/attributes/attribute_tuple.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include <absl/log/log.h>
#include <absl/strings/str_format.h>

#include "index/attributes/key_conversion.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;
// In a tuple, a key of over 255 bytes follows this and a 32-bit size. No key starts with 0xff.
constexpr std::string_view kLongKeyPrefix = "\xff\xff";
constexpr size_t kLongKeyOffset = kLongKeyPrefix.size() + sizeof(uint32_t);

struct TypeName {
  KeyType type;
  std::string_view name;
};
constexpr TypeName kTypeNames[] = {{KeyType::kBoolean, "boolean"},
                                   {KeyType::kInteger, "integer"},
                                   {KeyType::kString, "string"},
                                   {KeyType::kFloat, "float"},
                                   {KeyType::kDate, "date"},
                                   {KeyType::kTimestamp, "timestamp"},
                                   {KeyType::kIntegerList, "integer list"},
                                   {KeyType::kStringList, "string list"},
                                   {KeyType::kEmptyList, "list"}};

bool IsWellFormedList(std::string_view elements, KeyType element_type) {
  for (size_t count = 0; count < kMaxAttributeListSize; ++count) {
    const std::optional<std::string_view> element = TryConsumeKey(elements);
    if (!element || GetKeyType(*element) != element_type || !IsWellFormedKey(*element)) break;
    if (elements.empty()) return true;
  }
  return false;
}

}  // namespace

std::string_view GetTypeName(KeyType type) {
  const auto* entry = std::ranges::find(kTypeNames, type, &TypeName::type);
  return entry != std::end(kTypeNames) ? entry->name : "null";
}

KeyType ParseTypeName(std::string_view name) {
  const auto* entry = std::ranges::find(kTypeNames, name, &TypeName::name);
  return entry != std::end(kTypeNames) ? entry->type : KeyType::kNull;
}

std::string MakeBooleanKey(bool value) {
  return {static_cast<char>(KeyType::kBoolean), static_cast<char>(value)};
}

std::string MakeIntegerKey(int64_t value, KeyType type) {
  std::string key(1, static_cast<char>(type));
  const uint64_t biased_value = static_cast<uint64_t>(value) ^ kSignBit;
  for (int shift = 56; shift >= 0; shift -= 8) key += static_cast<char>(biased_value >> shift);
  return key;
}

std::string MakeFloatKey(double value) {
  if (std::isnan(value)) return "";
  const auto magnitude = std::bit_cast<int64_t>(std::abs(value));
  return MakeIntegerKey(value < 0 ? -magnitude : magnitude, KeyType::kFloat);
}

std::string MakeStringKey(std::string_view value) {
  return static_cast<char>(KeyType::kString) + std::string(value);
}

absl::StatusOr<std::string> MakeListKey(std::span<const std::string> elements) {
  if (elements.empty()) return std::string(1, static_cast<char>(KeyType::kEmptyList));
  if (elements.size() > kMaxAttributeListSize) {
    return absl::InvalidArgumentError(absl::StrFormat("the list has %d elements; the limit is %d",
                                                      elements.size(), kMaxAttributeListSize));
  }
  const bool has_strings = GetKeyType(elements[0]) == KeyType::kString;
  const KeyType element_type = has_strings ? KeyType::kString : KeyType::kInteger;
  std::string key(1, static_cast<char>(has_strings ? KeyType::kStringList : KeyType::kIntegerList));
  for (size_t i = 0; i < elements.size(); ++i) {
    const std::string element = GetKeyType(elements[i]) == KeyType::kFloat
                                    ? ConvertKey(elements[i], element_type).value_or("")
                                    : elements[i];
    if (GetKeyType(element) != element_type) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "element %d of the list has type %s; expected only strings or only integers", i,
          GetKeyTypeName(elements[i])));
    }
    RETURN_IF_ERROR(AppendKey(element, key));
  }
  return key;
}

int64_t DecodeIntegerKey(std::string_view key) {
  uint64_t biased_value = 0;
  for (const char byte : key.substr(1)) {
    biased_value = biased_value << 8 | static_cast<uint8_t>(byte);
  }
  return static_cast<int64_t>(biased_value ^ kSignBit);
}

double DecodeFloatKey(std::string_view key) {
  const auto bits = static_cast<uint64_t>(DecodeIntegerKey(key));
  return bits >= kSignBit ? -std::bit_cast<double>(-bits) : std::bit_cast<double>(bits);
}

bool IsWellFormedKey(std::string_view key) {
  const KeyType type = GetKeyType(key);
  if (IsNumericType(type)) {
    return key.size() == 1 + sizeof(int64_t) &&
           (type != KeyType::kFloat || key == MakeFloatKey(DecodeFloatKey(key)));
  }
  switch (type) {
    case KeyType::kBoolean:
      return key == MakeBooleanKey(false) || key == MakeBooleanKey(true);
    case KeyType::kString:
      return key.size() <= 1 + kMaxAttributeStringBytes;
    case KeyType::kEmptyList:
      return key.size() == 1;
    case KeyType::kIntegerList:
      return IsWellFormedList(key.substr(1), KeyType::kInteger);
    case KeyType::kStringList:
      return IsWellFormedList(key.substr(1), KeyType::kString);
    default:
      return key.empty();
  }
}

absl::Status AppendKey(std::string_view key, std::string& tuple) {
  if (key.size() <= 1 + kMaxAttributeStringBytes) {
    tuple += static_cast<char>(key.size());
  } else if (IsListKey(key)) {
    const auto size = static_cast<uint32_t>(key.size());
    tuple.append(kLongKeyPrefix).append(reinterpret_cast<const char*>(&size), sizeof(size));
  } else {
    return absl::InvalidArgumentError(absl::StrFormat("the string has %d bytes; the limit is %d",
                                                      key.size() - 1, kMaxAttributeStringBytes));
  }
  tuple += key;
  return absl::OkStatus();
}

std::string_view ReadFirstKey(const char* tuple) {
  if (tuple[0] != kLongKeyPrefix[0] || tuple[1] != kLongKeyPrefix[1]) {
    return {tuple + 1, static_cast<uint8_t>(tuple[0])};
  }
  uint32_t size = 0;
  std::memcpy(&size, tuple + kLongKeyPrefix.size(), sizeof(size));
  return {tuple + kLongKeyOffset, size};
}

std::optional<std::string_view> TryConsumeKey(std::string_view& tuple) {
  if (tuple.empty() || (tuple[0] == kLongKeyPrefix[0] && tuple.size() < kLongKeyOffset)) {
    return std::nullopt;
  }
  const std::string_view key = ReadFirstKey(&tuple.front());
  const size_t end = key.data() - tuple.data() + key.size();
  if (end > tuple.size()) return std::nullopt;
  tuple.remove_prefix(end);
  return key;
}

std::string_view ConsumeKey(std::string_view& tuple) {
  const std::optional<std::string_view> key = TryConsumeKey(tuple);
  if (!key) LOG(FATAL) << "the attribute tuple ends within a key";
  return *key;
}

}  // namespace flashvec
