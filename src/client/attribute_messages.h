// Conversions between the attribute arrays of client.h and their messages.
#pragma once

#include <vector>

#include <absl/status/status.h>

#include "client/client.h"
#include "flashvec/v1/search.pb.h"

namespace flashvec {

// Returns INVALID_ARGUMENT if the values have several types.
absl::Status EncodeAttributeArray(const AttributeArray& attribute, v1::AttributeValues& message);

// `messages` are those of a response. A value that they lack is 0 or empty.
std::vector<AttributeArray> DecodeAttributeArrays(
    const google::protobuf::RepeatedPtrField<v1::AttributeValues>& messages);

}  // namespace flashvec
