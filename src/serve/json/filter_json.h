// The JSON form of a filter; see docs/reference/filters.md. Errors are INVALID_ARGUMENT.
#pragma once

#include <absl/status/statusor.h>

#include "flashvec/v1/search.pb.h"
#include "serve/json/json_document.h"

namespace flashvec {

absl::StatusOr<v1::Filter> ReadFilter(JsonValue value);

}  // namespace flashvec
