// Large messages on slow links.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include <absl/status/statusor.h>

#include "rpc/security.h"
#include "util/clock.h"

namespace grpc {
class Channel;
}  // namespace grpc

namespace flashvec {

// The time that a message of `byte_count` adds to the timeout of a call. It allows for a slow link,
// because keepalive pings end a call to a dead server. python/flashvec/_admin.py has the same rate.
inline Duration ComputeMaxTransferTime(size_t byte_count) {
  constexpr double kMinBytesPerSecond = 32e3;
  return FromSeconds(static_cast<double>(byte_count) / kMinBytesPerSecond);
}

// As CreateGrpcChannel, but without gRPC's bandwidth probes. The reply to such a ping waits behind
// the response, and its timeout would close the connection.
absl::StatusOr<std::shared_ptr<grpc::Channel>> CreateSlowDownloadChannel(std::string_view address,
                                                                         const Security& security,
                                                                         Role role);

}  // namespace flashvec
