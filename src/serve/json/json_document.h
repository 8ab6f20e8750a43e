// What the readers of JSON requests share. Errors are INVALID_ARGUMENT.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>
#include <absl/strings/str_cat.h>
#include <simdjson.h>

namespace flashvec {

using JsonValue = simdjson::dom::element;

inline absl::Status CreateValueError(JsonValue value, std::string_view expected_value) {
  constexpr size_t kMaxTextBytes = 64;
  const std::string text = value.is_array()    ? "an array"
                           : value.is_object() ? "an object"
                                               : simdjson::minify(value).substr(0, kMaxTextBytes);
  return absl::InvalidArgumentError(
      absl::StrCat("a value is ", text, "; expected ", expected_value));
}

// The result is valid until `parser` is used again or destroyed.
inline absl::StatusOr<JsonValue> ParseJsonText(simdjson::dom::parser& parser,
                                               std::string_view text) {
  JsonValue value;
  if (const auto error = parser.parse(text.data(), text.size()).get(value)) {
    return absl::InvalidArgumentError(
        absl::StrCat("the text is not valid JSON: ", simdjson::error_message(error)));
  }
  return value;
}

inline absl::StatusOr<simdjson::dom::array> GetArray(JsonValue value) {
  if (!value.is_array()) return CreateValueError(value, "an array");
  return value.get_array().value_unsafe();
}

// Other parsers keep only one of two equal keys, so they would disagree about the request.
inline absl::StatusOr<simdjson::dom::object> GetObject(JsonValue value) {
  constexpr size_t kMaxKeyCount = 1024;
  if (!value.is_object()) return CreateValueError(value, "an object");
  const simdjson::dom::object object = value.get_object().value_unsafe();
  if (object.size() > kMaxKeyCount) {
    return absl::InvalidArgumentError(
        absl::StrCat("an object has ", object.size(), " keys; the limit is ", kMaxKeyCount));
  }
  absl::flat_hash_set<std::string_view> keys;
  for (const auto [key, element] : object) {
    if (!keys.insert(key).second) {
      return absl::InvalidArgumentError(absl::StrCat("an object repeats the key '", key, "'"));
    }
  }
  return object;
}

// Also accepts a number such as 5.0 or 1e3, unless it may have been rounded.
inline std::optional<int64_t> GetExactInteger(JsonValue value) {
  if (value.is_int64()) return value.get_int64().value_unsafe();
  if (value.type() != simdjson::dom::element_type::DOUBLE) return std::nullopt;
  const double number = value.get_double().value_unsafe();
  if (std::abs(number) >= 0x1p53 || number != std::trunc(number)) return std::nullopt;
  return static_cast<int64_t>(number);
}

}  // namespace flashvec
