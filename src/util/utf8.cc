#include "util/utf8.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <utf8_validity.h>

namespace flashvec {

bool IsValidUtf8(std::string_view text) { return utf8_range::IsStructurallyValid(text); }

size_t CountValidUtf8Bytes(std::string_view text) {
  return utf8_range::SpanStructurallyValid(text);
}

std::string EscapeUnprintableBytes(std::string_view text, std::string_view kept_characters) {
  std::string result;
  size_t valid_size = 0;
  while (!text.empty()) {
    if (valid_size == 0) valid_size = utf8_range::SpanStructurallyValid(text);
    // The control characters U+0080 to U+009F.
    const bool is_c1 = valid_size > 0 && text[0] == '\xc2' && (text[1] & 0x20) == 0;
    const bool is_c0 = absl::ascii_iscntrl(text[0]) && !absl::StrContains(kept_characters, text[0]);
    const std::string_view bytes = text.substr(0, is_c1 ? 2 : 1);
    result += valid_size == 0 || is_c0 || is_c1 ? absl::CHexEscape(bytes) : bytes;
    valid_size -= std::min(valid_size, bytes.size());
    text.remove_prefix(bytes.size());
  }
  return result;
}

std::string SanitizeMessage(std::string_view message, std::string_view kept_characters) {
  std::string result =
      EscapeUnprintableBytes(message.substr(0, 2 * kMaxSanitizedMessageBytes), kept_characters);
  if (result.size() <= kMaxSanitizedMessageBytes) return result;

  constexpr std::string_view kEllipsis = "...";
  result.resize(kMaxSanitizedMessageBytes - kEllipsis.size());
  result.resize(utf8_range::SpanStructurallyValid(result));
  return result.append(kEllipsis);
}

}  // namespace flashvec
