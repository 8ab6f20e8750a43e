#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include <absl/status/statusor.h>
#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>

#include "rpc/security.h"
#include "util/clock.h"

namespace flashvec {

// Returns a channel to `address` ("host:port") that connects on first use, reconnects at least
// once a second, detects a silent server within 10 s, and ignores proxy variables. Every call
// carries the token of `role`; pass std::nullopt for a server that must see no token (etcd).
// Fails if Security::CheckConnectAddress does.
absl::StatusOr<std::shared_ptr<grpc::Channel>> CreateGrpcChannel(std::string_view address,
                                                                 const Security& security,
                                                                 std::optional<Role> role);

// Sets the call's deadline to `timeout` from now, on the monotonic clock.
void SetCallTimeout(grpc::ClientContext& context, Duration timeout);

}  // namespace flashvec
