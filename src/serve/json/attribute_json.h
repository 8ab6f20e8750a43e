#pragma once

#include <absl/status/status.h>

#include "flashvec/v1/search.pb.h"
#include "serve/json/json_document.h"

namespace flashvec {

// Reads an array with one value for each row. The values determine the type, which a write then
// converts to that of the attribute. Errors are INVALID_ARGUMENT.
absl::Status ReadAttributeValues(JsonValue column, v1::AttributeValues& values);

}  // namespace flashvec
