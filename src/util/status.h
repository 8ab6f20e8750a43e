#pragma once

#include <string_view>

#include <absl/status/status.h>

namespace flashvec {

// Returns `status` with the message "<context>: <message>" and the same payloads, or OK if `status`
// is OK.
absl::Status AddContext(const absl::Status& status, std::string_view context);

}  // namespace flashvec
