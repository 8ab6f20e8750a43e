// JSON for strings that may have any bytes, as a binary attribute does.
#pragma once

#include <string>
#include <string_view>

#include <nlohmann/json_fwd.hpp>

namespace flashvec {

// Appends `text` in quotes. Each byte that is not part of valid UTF-8 becomes the escape of the
// unpaired surrogate U+DC00 + byte, as with Python's error handler "surrogateescape".
void AppendJsonString(std::string_view text, std::string& json);

// nlohmann::ordered_json::dump with the strings of AppendJsonString. A value that needs such an
// escape is not indented.
std::string FormatJson(const nlohmann::ordered_json& value, int indent = -1);

}  // namespace flashvec
