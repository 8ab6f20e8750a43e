// The JSON form of a filter; see docs/reference/filters.md. Errors are INVALID_ARGUMENT.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "flashvec/v1/search.pb.h"
#include "serve/json/json_document.h"

namespace flashvec {

// See ParseRequestJson for `is_float_attribute`.
absl::StatusOr<v1::Filter> ReadFilter(
    JsonValue value, absl::FunctionRef<bool(std::string_view attribute)> is_float_attribute);

}  // namespace flashvec
