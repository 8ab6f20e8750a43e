#include "index/attributes/key_conversion.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/time/time.h>

namespace flashvec {
namespace {

constexpr int64_t kMicrosecondsPerDay = int64_t{86'400} * 1'000'000;
// A larger float may be a rounded integer.
constexpr double kMaxExactFloat = 0x1p53 - 1;

// Converts the basic format of ISO 8601 with a time, such as 20300131T1200Z, to the extended one.
// Returns any other text unchanged: eight digits alone may as well be a number.
std::string InsertSeparators(std::string_view text) {
  const auto has_digits = [&](size_t offset, size_t count) {
    return text.size() >= offset + count &&
           std::ranges::all_of(text.substr(offset, count), absl::ascii_isdigit);
  };
  if (!has_digits(0, 8) || !has_digits(9, 4) || text[8] != 'T') return std::string(text);
  return absl::StrCat(text.substr(0, 4), "-", text.substr(4, 2), "-", text.substr(6, 5), ":",
                      text.substr(11, 2), has_digits(13, 2) ? ":" : "", text.substr(13));
}

// A time without an offset is UTC.
std::optional<int64_t> ParseMicroseconds(std::string_view original_text) {
  const std::string text = InsertSeparators(original_text);
  // The year has at least four characters, and the month two.
  const size_t year_size = text.find('-', 1);
  if (year_size < 4 || year_size > text.size() || text.find('-', year_size + 1) != year_size + 3 ||
      text.size() < year_size + sizeof("-01-01") - 1) {
    return std::nullopt;
  }
  for (const char* format :
       {"%Y-%m-%d", "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d%ET%H:%M:%E*S%Ez",
        "%Y-%m-%d %H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M", "%Y-%m-%d %H:%M", "%Y-%m-%d%ET%H:%M%Ez",
        "%Y-%m-%d %H:%M%Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, /*err=*/nullptr)) {
      const absl::StatusOr<std::string> key = MakeTimestampKey(time);
      return key.ok() ? std::optional(DecodeIntegerKey(*key)) : std::nullopt;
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

// Returns the digits of a decimal number without its exponent, and its leading and trailing zeros.
std::string GetSignificantDigits(std::string_view text) {
  std::string digits(text.substr(0, text.find_first_of("eE")));
  std::erase_if(digits, [](char byte) { return !absl::ascii_isdigit(byte); });
  digits.erase(digits.find_last_not_of('0') + 1);
  return digits.erase(0, digits.find_first_not_of('0'));
}

// Returns the nearest Float, if it has the value of `text` when rounded to as many digits.
template <typename Float>
std::optional<Float> ParseWithoutLoss(std::string_view text) {
  Float number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  const std::string digits = GetSignificantDigits(text);
  const int precision = std::max(static_cast<int>(digits.size()) - 1, 0);
  if (GetSignificantDigits(absl::StrFormat("%.*e", precision, number)) != digits) {
    return std::nullopt;
  }
  return number;
}

std::optional<std::string> ConvertToIntegerList(std::string_view key) {
  std::vector<std::string> elements;
  VisitScalarKeys(key, [&](std::string_view element) {
    elements.push_back(ConvertKey(element, KeyType::kInteger).value_or(""));
  });
  absl::StatusOr<std::string> list = MakeListKey(elements);
  return list.ok() ? std::optional(*std::move(list)) : std::nullopt;
}

std::optional<std::string> ConvertOtherType(std::string_view key, KeyType type) {
  if (type == KeyType::kIntegerList && IsListKey(key)) return ConvertToIntegerList(key);
  if (GetKeyType(key) == KeyType::kString &&
      (type == KeyType::kInteger || type == KeyType::kFloat)) {
    const std::optional<std::string> number = ParseNumberString(key.substr(1));
    return !number || HasType(*number, type) ? number : ConvertOtherType(*number, type);
  }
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
  return type == KeyType::kTimestamp ? " in whole microseconds, such as \"2030-01-31T12:00:00Z\""
                                     : "";
}

}  // namespace

absl::StatusOr<std::string> ConvertKey(std::string_view key, KeyType type) {
  if (HasType(key, type)) return std::string(key);
  if (std::optional<std::string> result = ConvertOtherType(key, type)) return *std::move(result);
  std::string value;
  if (GetKeyType(key) == KeyType::kFloat) value = absl::StrFormat(" %.15g", DecodeFloatKey(key));
  if (IsIntegerKey(key) && type == KeyType::kFloat) {
    value = absl::StrCat(" ", DecodeIntegerKey(key));
  }
  return absl::InvalidArgumentError(absl::StrFormat("the value%s has type %s; expected %s%s", value,
                                                    GetKeyTypeName(key), GetTypeName(type),
                                                    GetFormatHint(type)));
}

std::optional<std::string> ParseNumberString(std::string_view text) {
  if (text == "Infinity") return MakeFloatKey(HUGE_VAL);
  if (text == "-Infinity") return MakeFloatKey(-HUGE_VAL);
  int64_t integer = 0;
  if (!absl::SimpleAtoi(text, &integer) || IsSafeInteger(integer) ||
      absl::StrCat(integer) != text) {
    return std::nullopt;
  }
  return MakeIntegerKey(integer);
}

absl::StatusOr<std::string> ParseDecimalKey(std::string_view text) {
  const std::optional<double> number = ParseWithoutLoss<double>(text);
  if (number && std::abs(*number) <= kMaxExactFloat) return MakeFloatKey(*number);
  if (const auto integer = ParseWithoutLoss<long double>(text);
      integer && std::abs(*integer) > kMaxExactFloat && std::abs(*integer) < 0x1p63L &&
      *integer == std::trunc(*integer)) {
    return MakeIntegerKey(static_cast<int64_t>(*integer));
  }
  if (number) return MakeFloatKey(*number);
  return absl::InvalidArgumentError(absl::StrFormat(
      "the number %.100s has more digits than a float64 or an int64; round it, or store it as a "
      "string",
      text));
}

absl::StatusOr<std::string> MakeTimestampKey(absl::Time time) {
  const int64_t microseconds = absl::ToUnixMicros(time);
  if (absl::FromUnixMicros(microseconds) == time) {
    return MakeIntegerKey(microseconds, KeyType::kTimestamp);
  }
  return absl::InvalidArgumentError(
      absl::StrCat("the timestamp ", absl::FormatTime(time, absl::UTCTimeZone()),
                   " is not a 64-bit count of microseconds; round it to microseconds"));
}

bool IsKeyLess(std::string_view left, std::string_view right) {
  if (GetKeyType(left) == GetKeyType(right) || !IsNumberKey(left) || !IsNumberKey(right)) {
    return left < right;
  }
  return DecodeNumberKey(left) < DecodeNumberKey(right);
}

}  // namespace flashvec
