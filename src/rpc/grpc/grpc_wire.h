// The encodings that gRPC adds to HTTP/2.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "util/clock.h"

namespace flashvec {

// A compression flag and a big-endian 32-bit length precede each message.
inline constexpr size_t kGrpcPrefixBytes = 5;

// Appends a prefix and `message_bytes` of space to `output`, and returns that space.
char* AppendGrpcMessage(size_t message_bytes, std::string& output);

// Returns the first message of `input`, or std::nullopt if it is incomplete. The prefix suffices
// for RESOURCE_EXHAUSTED above `max_message_bytes`, and for UNIMPLEMENTED if it is compressed.
absl::StatusOr<std::optional<std::string_view>> ParseGrpcMessage(std::string_view input,
                                                                 size_t max_message_bytes);

// Parses a grpc-timeout header. Returns std::nullopt if it is malformed or exceeds a year.
std::optional<Duration> ParseGrpcTimeout(std::string_view header);

// Returns `message` as a grpc-message header: percent-encoded, and truncated to a size that clients
// accept by default.
std::string EncodeGrpcStatusMessage(std::string_view message);

}  // namespace flashvec
