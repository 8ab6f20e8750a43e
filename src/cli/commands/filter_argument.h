#pragma once

#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "client/client.h"

namespace flashvec {

// Parses the JSON of --filter; see docs/reference/filters.md. Errors are INVALID_ARGUMENT.
absl::StatusOr<std::vector<FilterCondition>> ParseFilter(std::string_view text);

}  // namespace flashvec
