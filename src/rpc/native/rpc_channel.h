// The client side of the native transport.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>
#include <asio/io_context.hpp>

#include "rpc/native/channel.h"
#include "rpc/security.h"
#include "util/clock.h"

namespace flashvec {

struct RpcChannelOptions {
  // Selects the token to present.
  Role role = Role::kCluster;
  ConnectionLimits limits;
  // For TCP, TLS and the token check together. Name resolution has the system's timeouts.
  Duration connect_timeout = std::chrono::seconds(2);
  // The delay before a reconnection doubles from the first value to the second. A call
  // ends the delay once the first value has elapsed.
  Duration min_reconnect_delay = std::chrono::milliseconds(10);
  Duration max_reconnect_delay = std::chrono::milliseconds(250);
  // A server that has sent nothing for this long is pinged, and its connection is replaced after
  // four times as long, so that a healed partition does not wait for TCP's retransmission backoff.
  Duration keepalive_interval = std::chrono::seconds(1);
  // Optional, since another server may take over an address. Each connection first calls
  // `identity_method` with an empty request. It sends no other request until this function has
  // accepted the response, and otherwise fails.
  std::function<bool(std::string_view response)> is_expected_server;
  MethodNumber identity_method = 0;
};

// One multiplexed connection to an RpcServer. It starts to connect when it is created and
// reconnects for as long as it exists.
//
// Not thread-safe: use and destroy it on the one thread that runs its io_context, or while that
// context is not running. Callbacks run on that thread, never inside a method of the channel, and
// may call any method or destroy the channel.
class RpcChannel final : public Channel {
 public:
  // Fails if Security::CheckConnectAddress does. `context` must outlive the channel.
  static absl::StatusOr<std::unique_ptr<RpcChannel>> Create(
      asio::io_context& context, std::string_view address, std::shared_ptr<const Security> security,
      const RpcChannelOptions& options = {});

  ~RpcChannel() override;
  CallId Call(MethodNumber method, const google::protobuf::MessageLite& request,
              ReplyCallback on_reply) override;
  void Cancel(CallId id) override;
  void Ping() override;
  bool IsConnected() const override;
  TimePoint GetLastReceiveTime() const override;
  Duration GetSilenceDuration(TimePoint now) const override;
  uint32_t GetLoad() const override;
  Duration GetRoundTripTime() const override;
  size_t GetPendingCallCount() const override;
  const std::string& address() const override;

 private:
  class Session;
  explicit RpcChannel(std::shared_ptr<Session> session);

  std::shared_ptr<Session> session_;
};

}  // namespace flashvec
