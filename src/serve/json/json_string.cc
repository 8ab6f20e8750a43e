#include "serve/json/json_string.h"

#include <cstdint>

#include <absl/strings/str_format.h>
#include <nlohmann/json.hpp>

#include "util/utf8.h"

namespace flashvec {
namespace {

void AppendValue(const nlohmann::ordered_json& value, std::string& json) {
  if (value.is_string()) return AppendJsonString(value.get_ref<const std::string&>(), json);
  if (!value.is_structured()) {
    json += value.dump();
    return;
  }
  json += value.is_object() ? '{' : '[';
  for (auto element = value.begin(); element != value.end(); ++element) {
    if (element != value.begin()) json += ',';
    if (value.is_object()) {
      AppendJsonString(element.key(), json);
      json += ':';
    }
    AppendValue(*element, json);
  }
  json += value.is_object() ? '}' : ']';
}

}  // namespace

void AppendJsonString(std::string_view text, std::string& json) {
  json += '"';
  while (!text.empty()) {
    const size_t valid_size = CountValidUtf8Bytes(text);
    if (valid_size == 0) {
      absl::StrAppendFormat(&json, "\\udc%02x", static_cast<uint8_t>(text[0]));
      text.remove_prefix(1);
      continue;
    }
    const std::string quoted_text = nlohmann::json(text.substr(0, valid_size)).dump();
    json.append(quoted_text, 1, quoted_text.size() - 2);
    text.remove_prefix(valid_size);
  }
  json += '"';
}

std::string FormatJson(const nlohmann::ordered_json& value, int indent) {
  try {
    return value.dump(indent);
  } catch (const nlohmann::ordered_json::type_error&) {
    std::string json;
    AppendValue(value, json);
    return json;
  }
}

}  // namespace flashvec
