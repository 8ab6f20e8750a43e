#include "serve/json/float_literal.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <string>

#include "index/attributes/key_conversion.h"

namespace flashvec {

std::optional<double> ParseLargeFloatLiteral(JsonValue value) {
  const bool is_large = value.is_int64() ? !IsSafeInteger(value.get_int64().value_unsafe())
                                         : value.is_uint64() || value.is_bigint();
  if (!is_large) return std::nullopt;
  const std::string text = simdjson::minify(value);
  double number = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), number).ec != std::errc()) {
    return std::nullopt;
  }
  std::array<char, 32> buffer{};
  char* end =
      std::to_chars(buffer.begin(), buffer.end(), number, std::chars_format::scientific).ptr;
  std::string digits(buffer.begin(), std::find(buffer.begin(), end, 'e'));
  std::erase(digits, '.');
  if (digits != text.substr(0, text.find_last_not_of('0') + 1)) return std::nullopt;
  return number;
}

}  // namespace flashvec
