// The client side of the native transport.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>
#include <asio/io_context.hpp>

#include "rpc/native/frame.h"
#include "rpc/security.h"
#include "util/clock.h"

namespace flashvec {

struct RpcChannelOptions {
  // Selects the token to present.
  Role role = Role::kCluster;
  ConnectionLimits limits;
  // For name resolution, TCP, TLS and the token check together.
  Duration connect_timeout = std::chrono::seconds(2);
  // The delay before a reconnection doubles from the first value to the second.
  Duration min_reconnect_delay = std::chrono::milliseconds(10);
  Duration max_reconnect_delay = std::chrono::milliseconds(250);
  // A server that has sent nothing for this long is pinged, and its connection is replaced after
  // four times as long, so that a healed partition does not wait for TCP's retransmission backoff.
  Duration keepalive_interval = std::chrono::seconds(1);
};

// One multiplexed connection to an RpcServer. It starts to connect when it is created and
// reconnects for as long as it exists. Calls have no timeout: the caller cancels them.
//
// Not thread-safe: use and destroy it on the one thread that runs its io_context, or while that
// context is not running. Callbacks run on that thread, never inside a method of the channel, and
// may call any method or destroy the channel.
class RpcChannel {
 public:
  // Receives the serialized response, valid until the callback returns, or the server's error.
  // A failed connection gives UNAVAILABLE, and a refused token UNAUTHENTICATED.
  using ReplyCallback = absl::AnyInvocable<void(absl::StatusOr<std::string_view> response)>;

  // Fails if Security::CheckConnectAddress does. `context` must outlive the channel.
  static absl::StatusOr<std::unique_ptr<RpcChannel>> Create(
      asio::io_context& context, std::string_view address, std::shared_ptr<const Security> security,
      const RpcChannelOptions& options = {});

  // Discards the callbacks of pending calls without running them.
  ~RpcChannel();

  // Serializes `request` and runs `on_reply` exactly once, unless the call is cancelled. During a
  // connection attempt the call waits for its outcome; between attempts it fails without delay.
  // The request is written before Call returns, unless an earlier write is still in progress;
  // frames that accumulate meanwhile share one system call.
  CallId Call(MethodNumber method, const google::protobuf::MessageLite& request,
              ReplyCallback on_reply);

  // Discards the call's callback and tells the server. Does nothing for a finished call.
  void Cancel(CallId id);

  // Asks the server's event loop for a pong, which updates the load word and the receive time.
  // Does nothing while an earlier ping is unanswered.
  void Ping();

  // True from the server's acceptance of the token until the connection fails.
  bool IsConnected() const;

  // The time at which the last byte arrived, or TimePoint{} if none has.
  TimePoint GetLastReceiveTime() const;

  // How long the server has sent nothing while it owed an answer to a call, a cancellation or a
  // ping; zero if it owes none. A slow call does not imply a dead server, but an unanswered ping
  // does, so call Ping when this exceeds a round trip and suspect the server if it keeps growing.
  Duration GetSilenceDuration(TimePoint now) const;

  // The load word of the latest reply or pong.
  uint32_t GetLoad() const;

  size_t GetPendingCallCount() const;

  const std::string& address() const;

 private:
  class Session;
  explicit RpcChannel(std::shared_ptr<Session> session);

  std::shared_ptr<Session> session_;
};

}  // namespace flashvec
