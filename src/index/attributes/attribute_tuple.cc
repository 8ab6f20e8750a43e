#include "index/attributes/attribute_tuple.h"

#include <cmath>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

constexpr char kBooleanType = 'b';
constexpr char kIntegerType = 'i';
constexpr char kStringType = 's';
constexpr uint64_t kSignBit = uint64_t{1} << 63;
// A larger double may be a rounded integer.
constexpr double kMaxExactDouble = 0x1p53 - 1;

}  // namespace

std::string MakeBooleanKey(bool value) { return {kBooleanType, static_cast<char>(value)}; }

std::string MakeIntegerKey(int64_t value) {
  std::string key(1, kIntegerType);
  const uint64_t biased_value = static_cast<uint64_t>(value) ^ kSignBit;
  for (int shift = 56; shift >= 0; shift -= 8) key += static_cast<char>(biased_value >> shift);
  return key;
}

std::string MakeStringKey(std::string_view value) { return kStringType + std::string(value); }

absl::StatusOr<std::string> MakeNumberKey(double value) {
  if (std::isnan(value)) return std::string();
  if (std::abs(value) <= kMaxExactDouble && value == std::trunc(value)) {
    return MakeIntegerKey(static_cast<int64_t>(value));
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "%g is not exactly a signed 64-bit integer; scale fractions, such as prices to cents",
      value));
}

bool IsIntegerKey(std::string_view key) { return key.front() == kIntegerType; }

int64_t DecodeIntegerKey(std::string_view key) {
  uint64_t biased_value = 0;
  for (const char byte : key.substr(1)) {
    biased_value = biased_value << 8 | static_cast<uint8_t>(byte);
  }
  return static_cast<int64_t>(biased_value ^ kSignBit);
}

std::string_view GetKeyTypeName(std::string_view key) {
  if (key.front() == kBooleanType) return "boolean";
  return IsIntegerKey(key) ? "integer" : "string";
}

absl::Status AppendKey(std::string_view key, std::string& tuple) {
  if (key.size() > kMaxAttributeStringBytes + 1) {
    return absl::InvalidArgumentError(absl::StrFormat("the string has %d bytes; the limit is %d",
                                                      key.size() - 1, kMaxAttributeStringBytes));
  }
  tuple += static_cast<char>(key.size());
  tuple += key;
  return absl::OkStatus();
}

std::string_view ConsumeKey(std::string_view& tuple) {
  const std::string_view key = tuple.substr(1, static_cast<uint8_t>(tuple.at(0)));
  tuple.remove_prefix(1 + key.size());
  return key;
}

}  // namespace flashvec
