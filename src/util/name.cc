#include "util/name.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>

namespace flashvec {

absl::Status ValidateName(std::string_view field, std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("%s \"%s\" must be 1 to %d letters, digits, '.', '_' or '-', and begin with "
                      "a letter or digit",
                      field, absl::CHexEscape(name.substr(0, 2 * kMaxNameLength)), kMaxNameLength));
}

absl::Status ValidateModelTag(std::string_view model_tag) {
  return model_tag.empty() ? absl::OkStatus() : ValidateName("model_tag", model_tag);
}

absl::Status ValidateRequestId(std::string_view request_id) {
  constexpr size_t kMaxBytes = 128;
  if (request_id.size() <= kMaxBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("request_id has %d bytes; the limit is %d", request_id.size(), kMaxBytes));
}

}  // namespace flashvec
