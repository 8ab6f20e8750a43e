#pragma once

#include <string>

#include <google/protobuf/message.h>

namespace flashvec {

// Returns the JSON form of a response of a node; see docs/reference/http.md. It has every field.
// The 64-bit fields are decimal strings, which no parser rounds.
std::string FormatResponseJson(const google::protobuf::Message& response);

}  // namespace flashvec
