#include "rpc/native/server_session.h"

#include <algorithm>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include "rpc/retryable.h"
#include "rpc/tls_material.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kMaxErrorMessageBytes = 4096;
constexpr size_t kMaxSmallReplyBytes = size_t{64} << 10;
constexpr size_t kMaxUnauthenticatedOutputBytes = size_t{256} << 10;
// More than one read of a busy connection returns, and than any valid query has.
constexpr size_t kMaxUnchargedInputBytes = size_t{256} << 10;
// How long a draining connection stays open after its last call: for the client to close it, and
// for an incomplete transfer.
constexpr Duration kLingerTime = std::chrono::seconds(1);
constexpr Duration kTransferLingerTime = std::chrono::seconds(5);
// Well below the silence after which a client considers the server failed.
constexpr Duration kProgressInterval = std::chrono::milliseconds(5);
// As the start of a native frame, these bytes would announce a hello of 541 MB. Any three
// capital letters would exceed the limit too.
constexpr std::string_view kHttp2PrefaceStart = "PRI ";

asio::ssl::context* GetServerTlsContext(const Security& security) {
  std::optional<asio::ssl::context>& context = security.tls().server_context;
  return context ? &*context : nullptr;
}

}  // namespace

ServerSession::ServerSession(std::shared_ptr<ServerState> server, size_t thread_index)
    : Connection(*server->threads[thread_index].context, GetServerTlsContext(*server->security),
                 server->options.limits),
      server_(std::move(server)),
      thread_index_(thread_index),
      timer_(socket().get_executor()) {
  ServerState::Thread& thread = server_->threads[thread_index_];
  thread.sessions.insert(this);
  eviction_position_ =
      thread.unauthenticated_sessions.insert(thread.unauthenticated_sessions.end(), this);
  ++thread.unauthenticated_count;
}

ServerSession::~ServerSession() { Unregister(); }

void ServerSession::Unregister() {
  ServerState::Thread& thread = server_->threads[thread_index_];
  thread.connection_count -= thread.sessions.erase(this);
  RemoveFromEvictionList();
  if (std::exchange(is_counted_as_client_, false)) --server_->client_count;
  if (roles_) ChargeInput(*roles_, 0, charged_bytes_).IgnoreError();
}

void ServerSession::RemoveFromEvictionList() {
  if (!eviction_position_) return;
  ServerState::Thread& thread = server_->threads[thread_index_];
  thread.unauthenticated_sessions.erase(*eviction_position_);
  eviction_position_.reset();
  --thread.unauthenticated_count;
}

void ServerSession::EvictConnection() {
  Close(absl::UnavailableError("the server has reached its limit of connections"));
  Unregister();
}

void ServerSession::Serve() {
  // An unauthenticated peer cannot make the server buffer more than a token and a few replies.
  SetMaxInputPayloadBytes(kProtocolName.size() + kMaxTokenBytes);
  SetMaxPendingOutputBytes(kMaxUnauthenticatedOutputBytes);
  CloseUnlessActiveWithin(server_->options.handshake_timeout);
  StartAsServer();
}

void ServerSession::CloseUnlessActiveWithin(Duration timeout) {
  has_received_bytes_ = false;
  timer_.expires_after(timeout);
  timer_.async_wait([self = GetSharedPointer()](const asio::error_code& error) {
    if (error || !self->IsOpen()) return;
    if (self->is_admitted_ && self->has_received_bytes_) {
      // An idle gRPC client sends no pings, but acknowledges them.
      if (self->http_) self->http_->SendPing();
      self->CloseUnlessActiveWithin(self->server_->options.idle_timeout);
    } else {
      self->Close(absl::DeadlineExceededError("the client is silent or unauthenticated"));
    }
  });
}

void ServerSession::Drain() {
  if (http_) http_->SendGoaway();
  if (last_busy_time_) return;
  last_busy_time_ = Clock::now();
  for (const auto& [id, on_cancel] : calls_) draining_call_ids_.push_back(id);
}

// A native client keeps sending, and repeats the calls of a closed connection. A gRPC client does
// neither, and closes the connection itself once it has read its last reply.
void ServerSession::CloseIfDrained() {
  Drain();
  std::erase_if(draining_call_ids_, [this](CallId id) { return !calls_.contains(id); });
  const TimePoint now = Clock::now();
  if (http_ ? http_->HasRunningCalls() : !draining_call_ids_.empty()) last_busy_time_ = now;
  Duration linger_time = http_ || !calls_.empty() ? kLingerTime : Duration::zero();
  if (HasPendingOutput() || (http_ && http_->HasOpenStreams())) linger_time = kTransferLingerTime;
  if (last_busy_time_ <= now - linger_time) Close(absl::UnavailableError("the server has stopped"));
}

size_t ServerSession::GetMaxRequestBytes(RoleSet roles, bool may_be_write) const {
  const bool may_write =
      may_be_write && options().max_write_request_bytes > 0 && roles.Contains(options().write_role);
  return may_write ? options().max_write_request_bytes : options().limits.max_message_bytes;
}

absl::Status ServerSession::ChargeInput(RoleSet roles, size_t byte_count, size_t& charged_bytes,
                                        bool may_be_write) {
  if (byte_count == charged_bytes) return absl::OkStatus();
  const size_t change = byte_count - std::exchange(charged_bytes, byte_count);
  size_t max_bytes = options().max_buffer_bytes;
  bool has_space = false;
  if (options().max_write_request_bytes > 0 && roles.Contains(options().write_role)) {
    max_bytes =
        max_bytes * GetMaxRequestBytes(roles, may_be_write) / options().limits.max_message_bytes;
    has_space = (server_->buffered_write_bytes += change) <= max_bytes;
  } else {
    Role role = Role::kQuery;
    for (const Role privileged_role : {Role::kWrite, Role::kAdmin, Role::kCluster}) {
      if (roles.Contains(privileged_role)) role = privileged_role;
    }
    const size_t role_bytes = server_->role_buffered_bytes[static_cast<size_t>(role)] += change;
    has_space = (server_->buffered_bytes += change) <= max_bytes || role_bytes <= max_bytes / 8;
  }
  if (byte_count == 0 || has_space) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrCat("incomplete requests exceed the limit of ", max_bytes, " bytes"));
}

void ServerSession::DetectHttpClient() {
  const RpcService& service = server_->service;
  const std::string_view start = PeekInput().substr(0, kHttp2PrefaceStart.size());
  if (start == kHttp2PrefaceStart && service.create_http2_session) {
    http_ = service.create_http2_session(*this);
    // gRPC has a token for each call, and a client may connect long before its first one.
    is_admitted_ = true;
  } else if (start.size() == kHttp2PrefaceStart.size() && service.create_http1_session &&
             std::ranges::all_of(start.substr(0, 3), absl::ascii_isupper)) {
    http_ = service.create_http1_session(*this);
  }
}

void ServerSession::FinishOutput() {
  DiscardInput();
  is_output_finished_ = true;
  OnOutputWritten();
}

// The client then closes the connection, or else the timer does.
void ServerSession::OnOutputWritten() {
  ResumeInput();
  if (!is_output_finished_ || HasPendingOutput()) return;
  asio::error_code ignored;
  std::ignore = socket().shutdown(asio::socket_base::shutdown_send, ignored);
}

void ServerSession::ReportProgress() {
  const TimePoint now = Clock::now();
  if (progress_time_ && now - *progress_time_ < kProgressInterval) return;
  if (std::exchange(progress_time_, now)) SendFrame(CreateHeader(FrameType::kPong));
}

void ServerSession::OnBytesReceived() {
  has_received_bytes_ = true;
  if (reports_progress_) ReportProgress();
  if (!roles_ && !http_) DetectHttpClient();
  if (http_) http_->HandleInput(TakeInput());
  if (roles_ && PeekInput().size() > kMaxUnchargedInputBytes) {
    const absl::Status status = ChargeInput(*roles_, PeekInput().size(), charged_bytes_);
    if (!status.ok()) OnProtocolError(status);
  }
}

absl::StatusOr<RoleSet> ServerSession::Authenticate(std::string_view token) {
  ASSIGN_OR_RETURN(const RoleSet roles, server_->security->Authenticate(token));
  if (eviction_position_ && !roles.Require(Role::kCluster).ok()) {
    const size_t limit = options().max_connection_count - options().reserved_connection_count;
    if (++server_->client_count > limit) {
      --server_->client_count;
      return absl::UnavailableError(
          absl::StrCat("the server has reached its limit of ", limit, " connections"));
    }
    is_counted_as_client_ = true;
  }
  RemoveFromEvictionList();
  is_admitted_ = true;
  SetMaxPendingOutputBytes(options().limits.max_pending_output_bytes);
  return roles;
}

void ServerSession::OnFrame(const Frame& frame) {
  progress_time_.reset();
  if (roles_) ChargeInput(*roles_, 0, charged_bytes_).IgnoreError();
  if (!roles_) {
    HandleHello(frame);
  } else if (frame.header.type == FrameType::kRequest) {
    StartCall(frame.header.call_id, frame.header.method, *roles_,
              {ShareLargeInput(), frame.payload}, TimePoint::max());
  } else if (frame.header.type == FrameType::kCancel) {
    CancelCall(frame.header.call_id);
    SendFrame(CreateHeader(FrameType::kPong));
  } else if (frame.header.type == FrameType::kPing) {
    SendFrame(CreateHeader(FrameType::kPong));
  } else {
    OnProtocolError(absl::InvalidArgumentError(
        absl::StrCat("unexpected frame type ", static_cast<int>(frame.header.type))));
  }
}

void ServerSession::HandleHello(const Frame& frame) {
  if (frame.header.type != FrameType::kHello || !frame.payload.starts_with(kProtocolName)) {
    OnProtocolError(absl::InvalidArgumentError(
        absl::StrCat("the first frame must be a hello of protocol ", kProtocolName)));
    return;
  }
  const absl::StatusOr<RoleSet> roles = Authenticate(frame.payload.substr(kProtocolName.size()));
  if (!roles.ok()) {
    OnProtocolError(roles.status());
    return;
  }
  roles_ = *roles;
  reports_progress_ = (frame.header.method & kProgressFlag) != 0;
  SetMaxInputPayloadBytes(GetMaxRequestBytes(*roles));
  SendFrame(CreateHeader(FrameType::kPong));
}

absl::StatusOr<const RpcMethod*> ServerSession::AdmitRequest(MethodNumber number,
                                                             RoleSet roles) const {
  const std::vector<RpcMethod>& methods = server_->service.methods;
  const auto method = std::ranges::find(methods, number, &RpcMethod::number);
  if (method == methods.end()) {
    return absl::UnimplementedError(absl::StrCat("unknown method ", number));
  }
  RETURN_IF_ERROR(roles.Require(method->required_role));
  if (calls_.size() >= server_->options.max_calls_per_connection) {
    return absl::ResourceExhaustedError(
        absl::StrCat("the connection has ", calls_.size(), " unanswered calls"));
  }
  return &*method;
}

void ServerSession::StartCall(CallId id, MethodNumber number, RoleSet roles,
                              const SharedBytes& request, TimePoint deadline) {
  const absl::StatusOr<const RpcMethod*> method = AdmitRequest(number, roles);
  if (!method.ok()) {
    SendError(FrameType::kReply, id, method.status());
  } else if (!calls_.try_emplace(id).second) {
    OnProtocolError(absl::InvalidArgumentError(absl::StrCat("call id ", id, " is in use")));
  } else {
    request_owner_ = request.owner;
    (*method)->handler(thread_index_, request.bytes, ServerCall(GetSharedPointer(), id, deadline));
    request_owner_ = nullptr;
  }
}

void ServerSession::CancelCall(CallId id) {
  auto call = calls_.extract(id);
  if (call && call.mapped()) call.mapped()();
}

void ServerSession::OnProtocolError(const absl::Status& error) {
  DiscardInput();
  if (roles_) ChargeInput(*roles_, 0, charged_bytes_).IgnoreError();
  roles_.reset();
  is_admitted_ = false;
  SendError(FrameType::kReject, kNoCallId, error);
  CloseUnlessActiveWithin(server_->options.handshake_timeout);
}

void ServerSession::OnClosed(const absl::Status& /*reason*/) {
  timer_.cancel();
  Unregister();
  http_.reset();
  // A callback may answer other calls, which must then not be cancelled.
  std::vector<CallId> ids;
  ids.reserve(calls_.size());
  for (const auto& [id, on_cancel] : calls_) ids.push_back(id);
  for (const CallId id : ids) CancelCall(id);
}

// The answering methods extract the call rather than erase it: destroying its callback can destroy
// other ServerCalls, which must not happen while the map is being modified.
void ServerSession::Reply(CallId id, const google::protobuf::MessageLite& response) {
  const auto call = calls_.extract(id);
  if (!call) return;
  if (http_) {
    http_->SendReply(id, response);
    return;
  }
  const absl::Status status = SendMessage(CreateHeader(FrameType::kReply, id), response);
  if (!status.ok()) SendError(FrameType::kReply, id, status);
}

absl::Status ServerSession::CheckOutputSpace(size_t reply_bytes) const {
  if (reply_bytes <= kMaxSmallReplyBytes) return absl::OkStatus();
  const size_t max_bytes = options().limits.max_pending_output_bytes / 4 * 3;
  if (reply_bytes > max_bytes) {
    return MarkNotRetryable(absl::ResourceExhaustedError(
        absl::StrCat("a response of ", reply_bytes, " bytes exceeds the limit of ", max_bytes)));
  }
  const size_t unread_bytes = GetPendingOutputBytes() + (http_ ? http_->GetUnsentBytes() : 0);
  if (unread_bytes + reply_bytes <= max_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrCat("overloaded: the client has not yet read ",
                                                   unread_bytes, " bytes of earlier responses"));
}

void ServerSession::Fail(CallId id, const absl::Status& error) {
  CHECK(!error.ok());
  if (const auto call = calls_.extract(id)) SendError(FrameType::kReply, id, error);
}

void ServerSession::SetCancelCallback(CallId id, absl::AnyInvocable<void()> on_cancel) {
  if (const auto call = calls_.find(id); call != calls_.end()) call->second.swap(on_cancel);
}

FrameHeader ServerSession::CreateHeader(FrameType type, CallId id) const {
  // After Stop, the owner of `get_load` may have been destroyed.
  const auto& get_load = server_->service.get_load;
  const bool has_load = get_load && roles_ && !server_->is_stopped;
  return {.type = type, .call_id = id, .load = has_load ? get_load(thread_index_) : 0};
}

void ServerSession::SendError(FrameType type, CallId id, const absl::Status& error) {
  if (http_) {
    http_->SendStatus(id, error);
    return;
  }
  FrameHeader header = CreateHeader(type, id);
  header.status_code = error.code();
  if (IsMarkedNotRetryable(error)) header.method = kNotRetryableFlag;
  SendFrame(header, error.message().substr(0, kMaxErrorMessageBytes));
}

ServerCall::ServerCall(std::shared_ptr<ServerSession> session, CallId id, TimePoint deadline)
    : session_(std::move(session)), id_(id), deadline_(deadline) {}

ServerCall& ServerCall::operator=(ServerCall&& other) noexcept {
  const ServerCall replaced(std::exchange(session_, std::move(other.session_)),
                            std::exchange(id_, other.id_),
                            std::exchange(deadline_, other.deadline_));
  return *this;
}

ServerCall::~ServerCall() {
  if (session_) Fail(absl::UnavailableError("the server abandoned the call"));
}

SharedBytes ServerCall::RetainRequest(std::string_view request) const {
  if (session_->request_owner() != nullptr) return {session_->request_owner(), request};
  const auto copy = std::make_shared<const std::string>(request);
  return {copy, *copy};
}

absl::Status ServerCall::CheckOutputSpace(size_t reply_bytes) const {
  return session_ ? session_->CheckOutputSpace(reply_bytes) : absl::OkStatus();
}

void ServerCall::Reply(const google::protobuf::MessageLite& response) {
  if (const auto session = std::move(session_)) session->Reply(id_, response);
}

void ServerCall::Fail(const absl::Status& error) {
  if (const auto session = std::move(session_)) session->Fail(id_, error);
}

void ServerCall::SetCancelCallback(absl::AnyInvocable<void()> on_cancel) {
  if (session_) session_->SetCancelCallback(id_, std::move(on_cancel));
}

}  // namespace flashvec
