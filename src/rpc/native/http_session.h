#pragma once

#include <string_view>

#include <absl/status/status.h>
#include <google/protobuf/message_lite.h>

#include "rpc/native/frame.h"

namespace flashvec {

// Replaces the native framing of a ServerSession whose client speaks HTTP. It is implemented in
// rpc/grpc/grpc_session.h for HTTP/2, and in rpc/http/http1_session.h.
class HttpSession {
 public:
  virtual ~HttpSession() = default;

  virtual void HandleInput(std::string_view bytes) = 0;
  // Both answer a call of ServerSession::StartCall.
  virtual void SendReply(CallId id, const google::protobuf::MessageLite& response) = 0;
  virtual void SendStatus(CallId id, const absl::Status& status) = 0;
  // Of the replies that the client's flow control holds back.
  virtual size_t GetUnsentBytes() const { return 0; }
  virtual void SendPing() = 0;
  // Tells the client to start no more calls. The running ones continue, and so do those that it
  // sends before it has read this.
  virtual void SendGoaway() = 0;
  // Excludes health checks, reflection and calls whose request is incomplete.
  virtual bool HasRunningCalls() const = 0;
  virtual bool HasOpenStreams() const = 0;
  // It is asked again whenever output has been written.
  virtual bool ShouldPauseInput() const { return false; }
};

}  // namespace flashvec
