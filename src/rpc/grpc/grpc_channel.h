#pragma once

#include <functional>
#include <memory>
#include <mutex>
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

// A result of CreateGrpcChannel for a long-lived connection. While a host name does not resolve,
// the delay between a channel's lookups grows to 120 s, which gRPC offers no way to limit or reset.
// So while the channel has failed, this tries a new one every 2 s, and adopts one that connects.
// Thread-safe.
class RenewingChannel {
 public:
  static absl::StatusOr<std::shared_ptr<RenewingChannel>> Create(std::string_view address,
                                                                 const Security& security,
                                                                 std::optional<Role> role);

  // Call it for each request. Does not block.
  std::shared_ptr<grpc::Channel> GetChannel();

 private:
  std::function<std::shared_ptr<grpc::Channel>()> create_channel_;
  std::mutex mutex_;
  std::shared_ptr<grpc::Channel> channel_;
  // It gets no calls until it is connected, so that those to an unreachable server fail at once.
  std::shared_ptr<grpc::Channel> candidate_;
  TimePoint next_renewal_time_;
};

// Sets the call's deadline to `timeout` from now, on the monotonic clock.
void SetCallTimeout(grpc::ClientContext& context, Duration timeout);

}  // namespace flashvec
