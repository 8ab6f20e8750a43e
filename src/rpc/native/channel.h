#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>

#include "rpc/native/frame.h"
#include "util/clock.h"

namespace flashvec {

// Calls to one server: an RpcChannel, or a simulated one. Calls have no timeout: the caller cancels
// them. Confined to one thread, and callbacks never run inside a method of the channel.
class Channel {
 public:
  // Receives the serialized response, valid until the callback returns, or the server's error.
  // A failed connection gives UNAVAILABLE, and a refused token UNAUTHENTICATED.
  using ReplyCallback = absl::AnyInvocable<void(absl::StatusOr<std::string_view> response)>;

  // Discards the callbacks of pending calls without running them.
  virtual ~Channel() = default;

  // Serializes `request` and runs `on_reply` exactly once, unless the call is cancelled. During a
  // connection attempt the call waits for its outcome; between attempts it starts one, or fails
  // without delay if the last has only just failed.
  // The request is written before Call returns, unless an earlier write is still in progress;
  // frames that accumulate meanwhile share one system call.
  virtual CallId Call(MethodNumber method, const google::protobuf::MessageLite& request,
                      ReplyCallback on_reply) = 0;

  // Discards the call's callback and tells the server. Does nothing for a finished call.
  virtual void Cancel(CallId id) = 0;

  // Asks the server's event loop for a pong, which updates the load word and the receive time.
  // Does nothing while an earlier ping is unanswered.
  virtual void Ping() = 0;

  // True from the server's acceptance of the token until the connection fails.
  virtual bool IsConnected() const = 0;

  // The time at which the last byte arrived, or TimePoint{} if none has.
  virtual TimePoint GetLastReceiveTime() const = 0;

  // How long the server has sent nothing while it owed an answer to a call, a cancellation or a
  // ping; zero if it owes none. A slow call does not imply a dead server, but an unanswered ping
  // does, so call Ping when this exceeds a round trip and suspect the server if it keeps growing.
  // A refused connection counts as an answer.
  virtual Duration GetSilenceDuration(TimePoint now) const = 0;

  // The load word of the latest reply or pong.
  virtual uint32_t GetLoad() const = 0;

  // The network's round trip when the connection was established, without the server's delays.
  virtual Duration GetRoundTripTime() const = 0;

  virtual size_t GetPendingCallCount() const = 0;

  virtual const std::string& address() const = 0;
};

}  // namespace flashvec
