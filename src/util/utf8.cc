#include "util/utf8.h"

#include <absl/strings/escaping.h>
#include <utf8_validity.h>

namespace flashvec {

bool IsValidUtf8(std::string_view text) { return utf8_range::IsStructurallyValid(text); }

std::string SanitizeMessage(std::string_view message) {
  std::string result;
  while (!message.empty() && result.size() <= kMaxSanitizedMessageBytes) {
    const size_t valid_size = utf8_range::SpanStructurallyValid(message);
    const std::string_view run = message.substr(0, valid_size > 0 ? valid_size : 1);
    result += valid_size > 0 ? std::string(run) : absl::CHexEscape(run);
    message.remove_prefix(run.size());
  }
  if (result.size() <= kMaxSanitizedMessageBytes) return result;

  constexpr std::string_view kEllipsis = "...";
  result.resize(kMaxSanitizedMessageBytes - kEllipsis.size());
  result.resize(utf8_range::SpanStructurallyValid(result));
  return result.append(kEllipsis);
}

}  // namespace flashvec
