// One accepted connection of an RpcServer.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <asio/steady_timer.hpp>

#include "rpc/native/connection.h"
#include "rpc/native/http2_session.h"
#include "rpc/native/rpc_server.h"

namespace flashvec {

// What the sessions of one server share. It owns no I/O object, so any thread may destroy it.
struct ServerState {
  struct Thread {
    asio::io_context* context = nullptr;
    // Includes connections that are accepted but have no session yet.
    std::atomic<size_t> connection_count = 0;
    // Confined to the thread.
    absl::flat_hash_set<ServerSession*> sessions;
  };

  RpcServerOptions options;
  std::shared_ptr<const Security> security;
  RpcService service;
  std::vector<Thread> threads;
  std::atomic<bool> is_stopped = false;
};

class ServerSession : public Connection {
 public:
  // Takes over one unit of the thread's `connection_count`. If `is_reserved`, only the cluster
  // token is accepted.
  ServerSession(std::shared_ptr<ServerState> server, size_t thread_index, bool is_reserved);
  ~ServerSession() override;

  // Requires an assigned socket.
  void Serve();
  // See RpcServer::Drain.
  void Drain();

  // For ServerCall. They do nothing unless call `id` is unanswered.
  void Reply(CallId id, const google::protobuf::MessageLite& response);
  void Fail(CallId id, const absl::Status& error);
  void SetCancelCallback(CallId id, absl::AnyInvocable<void()> on_cancel);

  // For Http2Session.
  const RpcServerOptions& options() const { return server_->options; }
  asio::io_context& context() const { return *server_->threads[thread_index_].context; }
  absl::StatusOr<RoleSet> Authenticate(std::string_view token);
  void StartCall(CallId id, MethodNumber number, RoleSet roles, std::string_view request,
                 TimePoint deadline);
  // Does nothing unless call `id` is unanswered.
  void CancelCall(CallId id);

 private:
  void OnBytesReceived() override;
  void OnFrame(const Frame& frame) override;
  void OnProtocolError(const absl::Status& error) override;
  void OnClosed(const absl::Status& reason) override;

  void HandleHello(const Frame& frame);
  absl::StatusOr<const RpcMethod*> AdmitRequest(MethodNumber number, RoleSet roles) const;
  FrameHeader CreateHeader(FrameType type, CallId id = kNoCallId) const;
  void SendError(FrameType type, CallId id, const absl::Status& error);
  void CloseUnlessActiveWithin(Duration timeout);
  void Unregister();

  std::shared_ptr<ServerSession> GetSharedPointer() {
    return std::static_pointer_cast<ServerSession>(shared_from_this());
  }

  const std::shared_ptr<ServerState> server_;
  const size_t thread_index_;
  const bool is_reserved_;
  asio::steady_timer timer_;
  // Null for a client of the native protocol.
  std::unique_ptr<Http2Session> http2_;
  // Whether the connection may stay open beyond the handshake timeout.
  bool is_admitted_ = false;
  // Those of the hello frame, and absent before it.
  std::optional<RoleSet> roles_;
  // Since the timer was set.
  bool has_received_bytes_ = false;
  // The unanswered calls and their cancel callbacks, which may be empty.
  absl::flat_hash_map<CallId, absl::AnyInvocable<void()>> calls_;
};

}  // namespace flashvec
