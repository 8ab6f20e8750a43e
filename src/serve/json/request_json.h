// The JSON form of flashvec.v1 requests; see docs/reference/http.md. Errors are INVALID_ARGUMENT.
#pragma once

#include <string_view>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <google/protobuf/message.h>

#include "flashvec/v1/search.pb.h"

namespace flashvec {

// `request` must be empty and have the field `index`, which `text` may repeat. An empty `text`
// stands for an object without keys. `is_float_attribute` is called only for an integer literal
// that may stand for a float; see ParseLargeFloatLiteral.
absl::Status ParseRequestJson(
    std::string_view index, std::string_view text,
    absl::FunctionRef<bool(std::string_view attribute)> is_float_attribute,
    google::protobuf::Message& request);

absl::StatusOr<v1::Filter> ParseFilterJson(std::string_view text);

}  // namespace flashvec
