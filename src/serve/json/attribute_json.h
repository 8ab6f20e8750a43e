#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "flashvec/v1/search.pb.h"
#include "serve/json/json_document.h"

namespace flashvec {

// Reads an array with one value for each row. The values determine the type, which a write then
// converts to that of the attribute. Errors are INVALID_ARGUMENT.
// See ParseRequestJson for `is_float_attribute`, which receives the name of `values`.
absl::Status ReadAttributeValues(
    JsonValue column, absl::FunctionRef<bool(std::string_view attribute)> is_float_attribute,
    v1::AttributeValues& values);

}  // namespace flashvec
