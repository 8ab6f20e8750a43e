// One accepted connection of an RpcServer.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <asio/steady_timer.hpp>

#include "rpc/native/connection.h"
#include "rpc/native/http_session.h"
#include "rpc/native/rpc_server.h"

namespace flashvec {

// What the sessions of one server share. It owns no I/O object, so any thread may destroy it.
struct ServerState {
  struct Thread {
    asio::io_context* context = nullptr;
    // Includes connections that are accepted but have no session yet.
    std::atomic<size_t> connection_count = 0;
    // The size of `unauthenticated_sessions`.
    std::atomic<size_t> unauthenticated_count = 0;
    // Both are confined to the thread. The second is ordered by age, oldest first.
    absl::flat_hash_set<ServerSession*> sessions;
    std::list<ServerSession*> unauthenticated_sessions;
  };

  RpcServerOptions options;
  std::shared_ptr<const Security> security;
  RpcService service;
  std::vector<Thread> threads;
  std::atomic<bool> is_stopped = false;
  // The authenticated connections without the cluster token.
  std::atomic<size_t> client_count = 0;
  // The bytes of incomplete requests by Role, and their sum. Both omit those of the write role.
  std::array<std::atomic<size_t>, kRoleCount> role_buffered_bytes{};
  std::atomic<size_t> buffered_bytes = 0;
  std::atomic<size_t> buffered_write_bytes = 0;
};

class ServerSession : public Connection {
 public:
  // Takes over one unit of the thread's `connection_count`.
  ServerSession(std::shared_ptr<ServerState> server, size_t thread_index);
  ~ServerSession() override;

  // Requires an assigned socket.
  void Serve();
  // See RpcServer::Drain.
  void Drain();
  // Calls Drain, and closes the connection if that can no longer fail a call.
  void CloseIfDrained();
  // Closes the connection and releases its unit of `connection_count` at once.
  void EvictConnection();

  // For ServerCall. They do nothing unless call `id` is unanswered.
  void Reply(CallId id, const google::protobuf::MessageLite& response);
  void Fail(CallId id, const absl::Status& error);
  void SetCancelCallback(CallId id, absl::AnyInvocable<void()> on_cancel);
  // That of the running StartCall.
  const std::shared_ptr<const void>& request_owner() const { return request_owner_; }
  // Returns RESOURCE_EXHAUSTED for a large reply that would bring the unread output near the limit
  // at which the connection is closed.
  absl::Status CheckOutputSpace(size_t reply_bytes) const;

  // For HttpSession.
  const RpcServerOptions& options() const { return server_->options; }
  asio::io_context& context() const { return *server_->threads[thread_index_].context; }
  absl::StatusOr<RoleSet> Authenticate(std::string_view token);
  // Only gRPC names the method before the request, and so can exclude a write.
  size_t GetMaxRequestBytes(RoleSet roles, bool may_be_write = true) const;
  // Changes the size of an incomplete request from `charged_bytes` to `byte_count`. Returns
  // RESOURCE_EXHAUSTED if that is not 0 and the requests exceed `max_buffer_bytes`.
  absl::Status ChargeInput(RoleSet roles, size_t byte_count, size_t& charged_bytes,
                           bool may_be_write = true);
  // The owner of `request` may be null.
  void StartCall(CallId id, MethodNumber number, RoleSet roles, const SharedBytes& request,
                 TimePoint deadline);
  // Does nothing unless call `id` is unanswered.
  void CancelCall(CallId id);
  // Ignores further input, and ends the stream to the client after the queued output.
  void FinishOutput();

 private:
  void OnBytesReceived() override;
  void OnFrame(const Frame& frame) override;
  void OnProtocolError(const absl::Status& error) override;
  void OnOutputWritten() override;
  bool ShouldPauseInput() const override { return http_ && http_->ShouldPauseInput(); }
  void OnClosed(const absl::Status& reason) override;

  void DetectHttpClient();
  void ReportProgress();
  void HandleHello(const Frame& frame);
  absl::StatusOr<const RpcMethod*> AdmitRequest(MethodNumber number, RoleSet roles) const;
  FrameHeader CreateHeader(FrameType type, CallId id = kNoCallId) const;
  void SendError(FrameType type, CallId id, const absl::Status& error);
  void CloseUnlessActiveWithin(Duration timeout);
  void Unregister();
  void RemoveFromEvictionList();

  std::shared_ptr<ServerSession> GetSharedPointer() {
    return std::static_pointer_cast<ServerSession>(shared_from_this());
  }

  const std::shared_ptr<ServerState> server_;
  const size_t thread_index_;
  // In the thread's `unauthenticated_sessions`.
  std::optional<std::list<ServerSession*>::iterator> eviction_position_;
  bool is_counted_as_client_ = false;
  // Of the native protocol's incomplete frame.
  size_t charged_bytes_ = 0;
  // Whether the hello had kProgressFlag, and when the incomplete frame started or was last
  // reported.
  bool reports_progress_ = false;
  std::optional<TimePoint> progress_time_;
  // Set by Drain: the native calls that were unanswered then, and when a call was last running.
  std::vector<CallId> draining_call_ids_;
  std::optional<TimePoint> last_busy_time_;
  asio::steady_timer timer_;
  // Null for a client of the native protocol.
  std::unique_ptr<HttpSession> http_;
  // Whether the connection may stay open beyond the handshake timeout.
  bool is_admitted_ = false;
  bool is_output_finished_ = false;
  // Those of the hello frame, and absent before it.
  std::optional<RoleSet> roles_;
  // Since the timer was set.
  bool has_received_bytes_ = false;
  std::shared_ptr<const void> request_owner_;
  // The unanswered calls and their cancel callbacks, which may be empty.
  absl::flat_hash_map<CallId, absl::AnyInvocable<void()>> calls_;
};

}  // namespace flashvec
