#include "dataset/json_text.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include "dataset/id_value.h"

namespace flashvec {
namespace {

constexpr size_t kUnicodeEscapeBytes = 6;
constexpr uint32_t kFirstHighSurrogate = 0xd800;
constexpr uint32_t kFirstLowSurrogate = 0xdc00;

// Returns 0 unless `text` starts with the escape of a code point.
uint32_t ParseUnicodeEscape(std::string_view text) {
  uint32_t code = 0;
  return text.starts_with("\\u") && absl::SimpleHexAtoi(text.substr(2, 4), &code) ? code : 0;
}

bool StartsWithSurrogate(std::string_view text, uint32_t first_code) {
  return ParseUnicodeEscape(text) / 1024 == first_code / 1024;
}

// `json` starts with a backslash. Returns an empty string for an unpaired surrogate.
std::string_view ConsumeEscape(std::string_view& json) {
  const bool is_high = StartsWithSurrogate(json, kFirstHighSurrogate);
  const bool is_pair =
      is_high && StartsWithSurrogate(json.substr(kUnicodeEscapeBytes), kFirstLowSurrogate);
  if (!is_pair && (is_high || StartsWithSurrogate(json, kFirstLowSurrogate))) {
    json.remove_prefix(std::min(kUnicodeEscapeBytes, json.size()));
    return "";
  }
  const std::string_view escape = json.substr(0, is_pair ? 2 * kUnicodeEscapeBytes : 2);
  json.remove_prefix(escape.size());
  return escape;
}

// `json` starts with a double quote.
std::string ConsumeString(std::string_view& json) {
  std::vector<std::string> parts = {"\""};
  std::vector<uint32_t> surrogates;
  json.remove_prefix(1);
  while (!json.empty() && json[0] != '"') {
    const std::string_view rest = json;
    if (json[0] != '\\') {
      parts.back().push_back(json[0]);
      json.remove_prefix(1);
    } else if (const std::string_view escape = ConsumeEscape(json); !escape.empty()) {
      parts.back().append(escape);
    } else {
      surrogates.push_back(ParseUnicodeEscape(rest));
      parts.emplace_back();
    }
  }
  if (absl::ConsumePrefix(&json, "\"")) parts.back().push_back('"');
  if (surrogates.empty() || absl::StripLeadingAsciiWhitespace(json).starts_with(':')) {
    return absl::StrJoin(parts, "\\ufffd");
  }
  std::string result = absl::StrCat("{\"", kJsonInvalidStringKey, "\":[", parts[0]);
  for (size_t index = 0; index < surrogates.size(); ++index) {
    absl::StrAppend(&result, "\",\"", surrogates[index], "\",\"", parts[index + 1]);
  }
  return result + "]}";
}

std::string RewriteLiteral(std::string_view literal) {
  double value = 0;
  if (!absl::SimpleAtod(literal, &value)) return std::string(literal);
  if (std::isnan(value)) return "null";
  const bool is_integer = literal.find_first_of(".eE") == std::string_view::npos;
  if (std::isinf(value)) {
    literal = value > 0 ? "Infinity" : "-Infinity";
  } else if (!is_integer || ParseId(literal).ok()) {
    return std::string(literal);
  }
  return absl::StrCat("{\"", kJsonNumberKey, "\":\"", literal, "\"}");
}

}  // namespace

std::string ReplaceNonFiniteNumbers(std::string_view json) {
  std::string result;
  while (!json.empty()) {
    const std::string_view literal = json.substr(0, json.find_first_of("\"{}[],: \t\r\n"));
    if (!literal.empty()) {
      result.append(RewriteLiteral(literal));
      json.remove_prefix(literal.size());
    } else if (json[0] == '"') {
      result.append(ConsumeString(json));
    } else {
      result.push_back(json[0]);
      json.remove_prefix(1);
    }
  }
  return result;
}

std::string_view StripJsonPreamble(std::string_view json) {
  return absl::StripLeadingAsciiWhitespace(absl::StripPrefix(json, "\xef\xbb\xbf"));
}

}  // namespace flashvec
