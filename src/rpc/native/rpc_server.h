// The server side of the native transport: framed protobuf calls, multiplexed over persistent TCP
// connections and answered in any order. rpc/native/frame.h specifies the wire format. The same
// listeners can accept gRPC and HTTP; see rpc/grpc/grpc_session.h and rpc/http/http_call.h.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>
#include <asio/io_context.hpp>

#include "rpc/native/frame.h"
#include "rpc/security.h"
#include "util/clock.h"

namespace flashvec {

class HttpSession;
class ServerSession;
struct ServerState;

struct SharedBytes {
  std::shared_ptr<const void> owner;
  std::string_view bytes;
};

// The obligation to answer one request. It may be kept after the handler returns, and must be used
// and destroyed on the handler's thread. Only the first answer is sent. Answers to a cancelled
// call or on a closed connection are discarded.
class ServerCall {
 public:
  ServerCall() = default;
  ServerCall(std::shared_ptr<ServerSession> session, CallId id, TimePoint deadline);
  ServerCall(ServerCall&& other) noexcept = default;
  ServerCall& operator=(ServerCall&& other) noexcept;
  // Answers UNAVAILABLE if nothing has been answered.
  ~ServerCall();

  // TimePoint::max() unless the transport carries a deadline, as gRPC does.
  TimePoint deadline() const { return deadline_; }

  // For the handler, to keep its `request`. A large one is not copied.
  SharedBytes RetainRequest(std::string_view request) const;
  // See ServerSession::CheckOutputSpace.
  absl::Status CheckOutputSpace(size_t reply_bytes) const;

  void Reply(const google::protobuf::MessageLite& response);
  void Fail(const absl::Status& error);

  // `on_cancel` runs on the handler's thread if the client cancels the call or disconnects before
  // the answer, never inside a method of a ServerCall. It may destroy this object.
  void SetCancelCallback(absl::AnyInvocable<void()> on_cancel);

 private:
  std::shared_ptr<ServerSession> session_;
  CallId id_ = kNoCallId;
  TimePoint deadline_ = TimePoint::max();
};

struct RpcMethod {
  MethodNumber number = 0;
  Role required_role = Role::kCluster;
  // Runs on the connection's io_context, which is element `thread_index` of those passed to
  // RpcServer::Start. `request` is valid only until it returns.
  std::function<void(size_t thread_index, std::string_view request, ServerCall call)> handler;
};

struct RpcServerOptions {
  // Port 0 selects a free port.
  std::string address = "127.0.0.1:0";
  ConnectionLimits limits;
  // A further connection evicts the oldest unauthenticated one, or is closed if there is none.
  size_t max_connection_count = 20'000;
  // The last this many of them need the cluster token, so that clients cannot lock out other nodes.
  size_t reserved_connection_count = 0;
  // Unanswered calls on one connection; further calls fail with RESOURCE_EXHAUSTED.
  size_t max_calls_per_connection = 16384;
  // For the incomplete requests of all callers; further ones fail with RESOURCE_EXHAUSTED. Each
  // role may still have an eighth of it, so that it does not depend on the others.
  size_t max_buffer_bytes = size_t{128} << 20;
  // If positive, it replaces `limits.max_message_bytes` for the requests of `write_role`. These
  // have a `max_buffer_bytes` of their own, which grows in proportion.
  size_t max_write_request_bytes = 0;
  Role write_role = Role::kWrite;
  // A connection that has not presented a valid token by then is closed.
  Duration handshake_timeout = std::chrono::seconds(5);
  // A connection is closed after one to two such periods without input. Idle channels send pings.
  Duration idle_timeout = std::chrono::seconds(60);
};

using HttpSessionFactory = std::function<std::unique_ptr<HttpSession>(ServerSession&)>;

struct RpcService {
  std::vector<RpcMethod> methods;
  // Optional. Returns the load word that every reply and pong of that thread carries.
  std::function<uint32_t(size_t thread_index)> get_load;
  // Optional. Runs for each connection that starts with the preface of HTTP/2.
  HttpSessionFactory create_http2_session;
  // Likewise, with any other HTTP method.
  HttpSessionFactory create_http1_session;
};

class RpcServer {
 public:
  // Listens and assigns each connection to the element of `contexts` that has the fewest. Each
  // context must be run by one thread and outlive the server. Fails if
  // Security::CheckListenAddress does or the address is in use.
  static absl::StatusOr<std::unique_ptr<RpcServer>> Start(
      const RpcServerOptions& options, std::shared_ptr<const Security> security, RpcService service,
      const std::vector<asio::io_context*>& contexts);

  // Calls Stop.
  ~RpcServer();

  // "host:port" with the bound port.
  const std::string& address() const { return address_; }

  // Also listens on `address`, with the same service and limits, and returns it with the bound
  // port. Not thread-safe.
  absl::StatusOr<std::string> AddListener(const std::string& address);

  size_t GetConnectionCount() const;

  // Posts the closing of the listeners, and asks gRPC clients to start no more calls. Thread-safe.
  void Drain();

  // Calls Drain, waits for up to `timeout` until the calls that had started are answered and their
  // connections closed, and calls Stop. Other threads must be running the contexts.
  void Shutdown(Duration timeout);

  // Posts the closing of the listeners and of every connection to the contexts, without waiting.
  // Closing cancels unanswered calls, and leaves the contexts with no work from this server.
  // Handlers may run until then. Thread-safe.
  void Stop();

 private:
  class Listener;
  explicit RpcServer(std::shared_ptr<ServerState> state) : state_(std::move(state)) {}

  std::shared_ptr<ServerState> state_;
  // Each is owned by its pending operation, so that it is destroyed by its context.
  std::vector<std::weak_ptr<Listener>> listeners_;
  std::string address_;
};

}  // namespace flashvec
