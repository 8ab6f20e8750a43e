#include "index/attributes/key_conversion.h"

#include <cmath>
#include <optional>

#include <absl/strings/str_format.h>
#include <absl/time/time.h>

namespace flashvec {
namespace {

constexpr int64_t kMicrosecondsPerDay = int64_t{86'400} * 1'000'000;
// A larger float may be a rounded integer.
constexpr double kMaxExactFloat = 0x1p53 - 1;

// A time without an offset is UTC.
std::optional<int64_t> ParseMicroseconds(std::string_view text) {
  constexpr size_t kDateSize = sizeof("2000-01-01") - 1;
  if (text.size() < kDateSize || text[4] != '-' || text[7] != '-') return std::nullopt;
  for (const char* format : {"%Y-%m-%d", "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S",
                             "%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S%Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, /*err=*/nullptr)) {
      return absl::ToUnixMicros(time);
    }
  }
  return std::nullopt;
}

std::optional<int64_t> ConvertToMicroseconds(std::string_view key) {
  const KeyType type = GetKeyType(key);
  if (type == KeyType::kString) return ParseMicroseconds(key.substr(1));
  if (type == KeyType::kTimestamp) return DecodeIntegerKey(key);
  int64_t microseconds = 0;
  if (type != KeyType::kDate ||
      __builtin_mul_overflow(DecodeIntegerKey(key), kMicrosecondsPerDay, &microseconds)) {
    return std::nullopt;
  }
  return microseconds;
}

bool IsNumberKey(std::string_view key) {
  return IsIntegerKey(key) || GetKeyType(key) == KeyType::kFloat;
}

// Represents every integer and float exactly.
long double DecodeNumberKey(std::string_view key) {
  if (IsIntegerKey(key)) return static_cast<long double>(DecodeIntegerKey(key));
  return DecodeFloatKey(key);
}

std::optional<std::string> ConvertOtherType(std::string_view key, KeyType type) {
  if (IsNumberKey(key)) {
    const long double number = DecodeNumberKey(key);
    if (type == KeyType::kFloat && static_cast<double>(number) == number) {
      return MakeFloatKey(static_cast<double>(number));
    }
    if (type == KeyType::kInteger && std::abs(number) <= kMaxExactFloat &&
        number == std::trunc(number)) {
      return MakeIntegerKey(static_cast<int64_t>(number));
    }
  } else if (const std::optional<int64_t> microseconds = ConvertToMicroseconds(key)) {
    if (type == KeyType::kTimestamp) return MakeIntegerKey(*microseconds, type);
    if (type == KeyType::kDate && *microseconds % kMicrosecondsPerDay == 0) {
      return MakeIntegerKey(*microseconds / kMicrosecondsPerDay, type);
    }
    if (type == KeyType::kString && GetKeyType(key) == KeyType::kDate) {
      return MakeStringKey(
          absl::FormatTime("%E4Y-%m-%d", absl::FromUnixMicros(*microseconds), absl::UTCTimeZone()));
    }
  }
  return std::nullopt;
}

std::string_view GetFormatHint(KeyType type) {
  if (type == KeyType::kDate) return ", such as \"2030-01-31\"";
  return type == KeyType::kTimestamp ? ", such as \"2030-01-31T12:00:00Z\"" : "";
}

}  // namespace

absl::StatusOr<std::string> ConvertKey(std::string_view key, KeyType type) {
  if (HasType(key, type)) return std::string(key);
  if (std::optional<std::string> result = ConvertOtherType(key, type)) return *std::move(result);
  const std::string value =
      GetKeyType(key) == KeyType::kFloat ? absl::StrFormat(" %.15g", DecodeFloatKey(key)) : "";
  return absl::InvalidArgumentError(absl::StrFormat("the value%s has type %s; expected %s%s", value,
                                                    GetKeyTypeName(key), GetTypeName(type),
                                                    GetFormatHint(type)));
}

bool IsKeyLess(std::string_view left, std::string_view right) {
  if (GetKeyType(left) == GetKeyType(right) || !IsNumberKey(left) || !IsNumberKey(right)) {
    return left < right;
  }
  return DecodeNumberKey(left) < DecodeNumberKey(right);
}

}  // namespace flashvec
