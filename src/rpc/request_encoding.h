#pragma once

#include <string_view>

#include <absl/status/status.h>
#include <google/protobuf/descriptor.h>
#include <google/protobuf/message.h>

namespace flashvec {

// Checks a serialized request of message `type` before it is parsed, without allocating. Returns
// UNIMPLEMENTED for a field that is neither known nor reserved, which the handler would ignore.
// Returns INVALID_ARGUMENT if `bytes` is malformed, or has so many elements that the parsed message
// would be many times larger.
absl::Status CheckRequestEncoding(const google::protobuf::Descriptor& type, std::string_view bytes);

// CheckRequestEncoding, and then parses.
absl::Status ParseCheckedRequest(std::string_view bytes, google::protobuf::Message& request);

}  // namespace flashvec
