#include "dataset/json_values.h"

#include <cmath>
#include <cstdint>

#include <absl/strings/numbers.h>

#include "dataset/json_text.h"

namespace flashvec {

simdjson::simdjson_result<simdjson::dom::element> ParseJson(simdjson::dom::parser& parser,
                                                            std::string_view text) {
  const auto result = parser.parse(text.data(), text.size(), /*realloc_if_needed=*/false);
  if (result.error() == simdjson::SUCCESS) return result;
  const simdjson::padded_string json(ReplaceNonFiniteNumbers(text));
  return parser.parse(json);
}

std::optional<std::string_view> GetRewrittenNumber(simdjson::dom::element element) {
  std::string_view text;
  if (element[kJsonNumberKey].get(text) != simdjson::SUCCESS) return std::nullopt;
  return text;
}

std::optional<double> GetNumber(simdjson::dom::element element) {
  double number = 0;
  if (element.get(number) == simdjson::SUCCESS ||
      absl::SimpleAtod(GetRewrittenNumber(element).value_or(""), &number)) {
    return number;
  }
  return std::nullopt;
}

bool ContainsNumbers(simdjson::dom::element element) {
  simdjson::dom::array array;
  if (element.get(array) != simdjson::SUCCESS) return false;
  for (const simdjson::dom::element value : array) {
    if (std::isfinite(GetNumber(value).value_or(NAN))) return true;
  }
  return false;
}

bool IsSparkVector(simdjson::dom::element element) {
  return element.is_object() && element["type"].is_int64() && element["values"].is_array();
}

size_t GetVectorDimension(simdjson::dom::element element) {
  if (IsSparkVector(element)) {
    if (uint64_t size = 0; element["size"].get(size) == simdjson::SUCCESS) return size;
    element = element["values"].value_unsafe();
  }
  return ContainsNumbers(element) ? element.get_array().value_unsafe().size() : 0;
}

}  // namespace flashvec
