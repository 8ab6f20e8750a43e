#include "rpc/native/rpc_channel.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "rpc/address.h"
#include "rpc/native/connection.h"
#include "rpc/native/tcp_connector.h"
#include "rpc/retryable.h"
#include "rpc/tls_material.h"
#include "util/status.h"
#include "util/status_macros.h"

#include "util/backoff.h"

namespace flashvec {
namespace {

using asio::ip::tcp;

// The number of keepalive intervals after which an unanswered ping ends the connection.
constexpr int kMaxSilentIntervals = 3;

// The kernel's estimate. Call it before any data is sent, since delayed acknowledgements then add
// the server's response time.
Duration ReadRoundTripTime(tcp::socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::microseconds(info.tcpi_rtt);
}

}  // namespace

// The state of a channel, which pending operations keep alive after the channel is destroyed.
class RpcChannel::Session : public std::enable_shared_from_this<Session> {
 public:
  Session(asio::io_context& context, HostPort server, std::shared_ptr<const Security> security,
          const RpcChannelOptions& options)
      : context_(context),
        server_(std::move(server)),
        address_(server_.ToString()),
        security_(std::move(security)),
        options_(options),
        timer_(context) {}

  void Connect();
  void Shutdown();
  CallId Call(MethodNumber method, const google::protobuf::MessageLite& request,
              ReplyCallback on_reply);
  void Cancel(CallId id);
  void Ping();

 private:
  friend class RpcChannel;
  class Link;

  bool HasOutputSpace() const;
  absl::Status SendOrQueueRequest(const FrameHeader& header,
                                  const google::protobuf::MessageLite& request);
  void SendQueuedRequests();
  void HandleBytesReceived();
  void HandleFrame(const Frame& frame);
  void HandleIdentity(bool is_expected);
  void MarkConnected();
  // Fails the pending calls and schedules the next attempt.
  void Disconnect(const absl::Status& reason);
  void CheckKeepalive();
  void FinishCall(CallId id, absl::StatusOr<std::string_view> response);
  void ExpectAnswer();
  // Replaces the action that was scheduled before.
  void Schedule(Duration delay, void (Session::*action)());
  void FailConnectionAttempt() { Disconnect(absl::UnavailableError("connection timed out")); }

  asio::io_context& context_;
  const HostPort server_;
  const std::string address_;
  const std::shared_ptr<const Security> security_;
  const RpcChannelOptions options_;

  asio::steady_timer timer_;
  // Identifies the scheduled action, since a timer that has expired cannot be cancelled.
  uint64_t timer_generation_ = 0;
  // Since the last established connection.
  uint64_t reconnect_count_ = 0;
  // Selects the first address to try, since one may accept connections and never answer.
  uint64_t failed_attempt_count_ = 0;

  // Null between connection attempts, when `disconnect_reason_` fails new calls.
  std::shared_ptr<Link> link_;
  // Set until `link_` has a socket.
  std::shared_ptr<TcpConnector> connector_;
  absl::Status disconnect_reason_;
  TimePoint disconnect_time_;
  bool is_connected_ = false;

  absl::flat_hash_map<CallId, ReplyCallback> calls_;
  // The frames of those calls that wait for space in the output of `link_`.
  std::map<CallId, std::pair<FrameHeader, std::string>> queued_requests_;
  CallId last_call_id_ = kNoCallId;
  // That of the `identity_method`, until the server of `link_` is accepted.
  CallId identity_call_id_ = kNoCallId;

  bool is_ping_pending_ = false;
  int silent_interval_count_ = 0;
  TimePoint last_receive_time_;
  std::optional<TimePoint> silence_start_;
  uint32_t load_ = 0;
  Duration round_trip_time_{0};
};

// One connection attempt and, if it succeeds, the connection. Once the session has dropped it, its
// events are ignored.
class RpcChannel::Session::Link : public Connection {
 public:
  Link(const std::shared_ptr<Session>& session, asio::ssl::context* tls_context)
      : Connection(session->context_, tls_context, session->options_.limits), session_(session) {}

 private:
  // Returns null if this is no longer the session's link.
  std::shared_ptr<Session> GetSession() const {
    std::shared_ptr<Session> session = session_.lock();
    return session && session->link_.get() == this ? session : nullptr;
  }

  void OnBytesReceived() override {
    if (const auto session = GetSession()) session->HandleBytesReceived();
  }
  void OnFrame(const Frame& frame) override {
    if (const auto session = GetSession()) session->HandleFrame(frame);
  }
  void OnOutputWritten() override {
    if (const auto session = GetSession()) session->SendQueuedRequests();
  }
  void OnProtocolError(const absl::Status& error) override {
    Close(absl::UnavailableError(error.message()));
  }
  void OnClosed(const absl::Status& reason) override {
    if (const auto session = GetSession()) session->Disconnect(reason);
  }

  std::weak_ptr<Session> session_;
};

void RpcChannel::Session::Connect() {
  // Cancels the scheduled attempt, if a call has preempted it.
  ++timer_generation_;
  std::optional<asio::ssl::context>& tls_context = security_->tls().client_context;
  link_ = std::make_shared<Link>(shared_from_this(), tls_context ? &*tls_context : nullptr);
  link_->SendFrame({.type = FrameType::kHello, .method = kProgressFlag},
                   absl::StrCat(kProtocolName, security_->GetToken(options_.role)));
  if (options_.is_expected_server) {
    identity_call_id_ = ++last_call_id_;
    link_->SendFrame({.type = FrameType::kRequest,
                      .method = options_.identity_method,
                      .call_id = identity_call_id_});
  }
  is_ping_pending_ = true;
  ExpectAnswer();
  const auto start_timeout = [this] {
    Schedule(options_.connect_timeout, &Session::FailConnectionAttempt);
  };
  const auto start_link = [this](absl::StatusOr<tcp::socket> socket) {
    if (connector_->WereAllAddressesRefused()) silence_start_.reset();
    // A reply callback may destroy the channel.
    if (!socket.ok()) return shared_from_this()->Disconnect(socket.status());
    connector_ = nullptr;
    round_trip_time_ = ReadRoundTripTime(*socket);
    link_->socket() = *std::move(socket);
    link_->StartAsClient(server_.host);
  };
  connector_ = std::make_shared<TcpConnector>(context_, server_, failed_attempt_count_,
                                              TcpConnector::Callbacks{start_timeout, start_link});
  connector_->Start();
}

void RpcChannel::Session::Shutdown() {
  ++timer_generation_;
  timer_.cancel();
  connector_ = nullptr;
  if (const auto link = std::move(link_)) link->Close(absl::CancelledError());
  std::exchange(calls_, {});
}

void RpcChannel::Session::Schedule(Duration delay, void (Session::*action)()) {
  timer_.expires_after(delay);
  timer_.async_wait([self = shared_from_this(), action,
                     generation = ++timer_generation_](const asio::error_code&) {
    if (generation == self->timer_generation_) (*self.*action)();
  });
}

CallId RpcChannel::Session::Call(MethodNumber method, const google::protobuf::MessageLite& request,
                                 ReplyCallback on_reply) {
  // The server may have restarted during the backoff.
  if (!link_ && Clock::now() - disconnect_time_ >= options_.min_reconnect_delay) Connect();
  const CallId id = ++last_call_id_;
  calls_.emplace(id, std::move(on_reply));
  const FrameHeader header{.type = FrameType::kRequest, .method = method, .call_id = id};
  absl::Status status = link_ ? SendOrQueueRequest(header, request) : disconnect_reason_;
  if (status.ok()) {
    ExpectAnswer();
  } else {
    asio::post(context_, [self = shared_from_this(), id, status = std::move(status)] {
      self->FinishCall(id, status);
    });
  }
  return id;
}

// Leaves space for the largest request and for other frames.
bool RpcChannel::Session::HasOutputSpace() const {
  return identity_call_id_ == kNoCallId &&
         link_->GetPendingOutputBytes() <= options_.limits.max_pending_output_bytes / 4;
}

absl::Status RpcChannel::Session::SendOrQueueRequest(const FrameHeader& header,
                                                     const google::protobuf::MessageLite& request) {
  // SendMessage refuses a request above max_message_bytes.
  if ((queued_requests_.empty() && HasOutputSpace()) ||
      request.ByteSizeLong() > options_.limits.max_message_bytes) {
    return link_->SendMessage(header, request);
  }
  queued_requests_[header.call_id] = {header, request.SerializeAsString()};
  return absl::OkStatus();
}

void RpcChannel::Session::SendQueuedRequests() {
  while (!queued_requests_.empty() && HasOutputSpace()) {
    const auto entry = queued_requests_.extract(queued_requests_.begin());
    link_->SendFrame(entry.mapped().first, entry.mapped().second);
  }
}

void RpcChannel::Session::Cancel(CallId id) {
  const auto call = calls_.extract(id);
  if (!call || !link_ || queued_requests_.erase(id) > 0) return;
  link_->SendFrame({.type = FrameType::kCancel, .call_id = id});
  ExpectAnswer();
}

void RpcChannel::Session::Ping() {
  if (!link_ || std::exchange(is_ping_pending_, true)) return;
  link_->SendFrame({.type = FrameType::kPing});
  ExpectAnswer();
}

void RpcChannel::Session::ExpectAnswer() {
  if (!silence_start_) silence_start_ = Clock::now();
}

void RpcChannel::Session::HandleBytesReceived() {
  last_receive_time_ = Clock::now();
  silence_start_ = last_receive_time_;
  silent_interval_count_ = 0;
}

void RpcChannel::Session::HandleFrame(const Frame& frame) {
  const FrameHeader& header = frame.header;
  absl::Status status(header.status_code, frame.payload);
  if ((header.method & kNotRetryableFlag) != 0) status = MarkNotRetryable(std::move(status));
  load_ = header.load;
  if (header.type == FrameType::kReply && identity_call_id_ != kNoCallId) {
    HandleIdentity(status.ok() && options_.is_expected_server(frame.payload));
  } else if (header.type == FrameType::kReply) {
    FinishCall(header.call_id,
               status.ok() ? absl::StatusOr<std::string_view>(frame.payload) : status);
  } else if (header.type == FrameType::kPong) {
    is_ping_pending_ = false;
    if (identity_call_id_ == kNoCallId) MarkConnected();
  } else if (header.type == FrameType::kReject && absl::IsUnauthenticated(status)) {
    Disconnect(status);
  } else {
    // The error may concern another call, so the pending ones are reported as safe to repeat.
    Disconnect(absl::UnavailableError(absl::StrCat("protocol error: ", status.ToString())));
  }
  if (is_connected_ && calls_.empty() && !is_ping_pending_) silence_start_.reset();
}

void RpcChannel::Session::HandleIdentity(bool is_expected) {
  if (!is_expected) return Disconnect(absl::UnavailableError("another server has this address"));
  identity_call_id_ = kNoCallId;
  MarkConnected();
  SendQueuedRequests();
}

void RpcChannel::Session::MarkConnected() {
  if (std::exchange(is_connected_, true)) return;
  reconnect_count_ = 0;
  Schedule(options_.keepalive_interval, &Session::CheckKeepalive);
}

void RpcChannel::Session::FinishCall(CallId id, absl::StatusOr<std::string_view> response) {
  if (auto call = calls_.extract(id)) call.mapped()(std::move(response));
}

void RpcChannel::Session::CheckKeepalive() {
  if (++silent_interval_count_ > kMaxSilentIntervals + 1) {
    Disconnect(absl::UnavailableError("the server does not answer pings"));
    return;
  }
  if (silent_interval_count_ > 1) Ping();
  Schedule(options_.keepalive_interval, &Session::CheckKeepalive);
}

void RpcChannel::Session::Disconnect(const absl::Status& reason) {
  disconnect_reason_ = AddContext(reason, address_);
  disconnect_time_ = Clock::now();
  std::exchange(link_, nullptr)->Close(disconnect_reason_);
  connector_ = nullptr;
  queued_requests_.clear();
  failed_attempt_count_ += !is_connected_;
  is_connected_ = false;
  Schedule(ComputeBackoff(options_.min_reconnect_delay, options_.max_reconnect_delay,
                          reconnect_count_++),
           &Session::Connect);

  // A callback may cancel other calls, start new ones or destroy the channel.
  std::vector<CallId> ids;
  ids.reserve(calls_.size());
  for (const auto& [id, on_reply] : calls_) ids.push_back(id);
  std::ranges::sort(ids);
  for (const CallId id : ids) FinishCall(id, disconnect_reason_);
}

absl::StatusOr<std::unique_ptr<RpcChannel>> RpcChannel::Create(
    asio::io_context& context, std::string_view address, std::shared_ptr<const Security> security,
    const RpcChannelOptions& options) {
  RETURN_IF_ERROR(security->CheckConnectAddress(address));
  ASSIGN_OR_RETURN(HostPort server, ParseHostPort(address));
  auto session =
      std::make_shared<Session>(context, std::move(server), std::move(security), options);
  session->Connect();
  return std::unique_ptr<RpcChannel>(new RpcChannel(std::move(session)));
}

RpcChannel::RpcChannel(std::shared_ptr<Session> session) : session_(std::move(session)) {}

RpcChannel::~RpcChannel() { session_->Shutdown(); }

CallId RpcChannel::Call(MethodNumber method, const google::protobuf::MessageLite& request,
                        ReplyCallback on_reply) {
  return session_->Call(method, request, std::move(on_reply));
}

void RpcChannel::Cancel(CallId id) { session_->Cancel(id); }

void RpcChannel::Ping() { session_->Ping(); }

bool RpcChannel::IsConnected() const { return session_->is_connected_; }

TimePoint RpcChannel::GetLastReceiveTime() const { return session_->last_receive_time_; }

Duration RpcChannel::GetSilenceDuration(TimePoint now) const {
  return std::max(now - session_->silence_start_.value_or(now), Duration::zero());
}

uint32_t RpcChannel::GetLoad() const { return session_->load_; }

Duration RpcChannel::GetRoundTripTime() const { return session_->round_trip_time_; }

size_t RpcChannel::GetPendingCallCount() const { return session_->calls_.size(); }

const std::string& RpcChannel::address() const { return session_->address_; }

}  // namespace flashvec
