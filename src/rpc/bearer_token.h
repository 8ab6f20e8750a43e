#pragma once

#include <string_view>

#include <absl/strings/match.h>

namespace flashvec {

// Returns the token of an `authorization` header, which is empty for any other scheme.
inline std::string_view ParseBearerToken(std::string_view authorization) {
  constexpr std::string_view kScheme = "Bearer ";
  return absl::StartsWithIgnoreCase(authorization, kScheme) ? authorization.substr(kScheme.size())
                                                            : "";
}

}  // namespace flashvec
