#include "dataset/json_text.h"

#include <absl/strings/strip.h>

namespace flashvec {

std::string ReplaceNonFiniteNumbers(std::string_view json) {
  std::string result;
  bool is_in_string = false;
  while (!json.empty()) {
    if (!is_in_string &&
        (absl::ConsumePrefix(&json, "NaN") || absl::ConsumePrefix(&json, "Infinity") ||
         absl::ConsumePrefix(&json, "-Infinity"))) {
      result.append("null");
      continue;
    }
    if (json[0] == '"') is_in_string = !is_in_string;
    const std::string_view token = json.substr(0, json[0] == '\\' ? 2 : 1);
    result.append(token);
    json.remove_prefix(token.size());
  }
  return result;
}

}  // namespace flashvec
