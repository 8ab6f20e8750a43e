#include "rpc/grpc/grpc_session.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/node_hash_map.h>
#include <absl/log/check.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <nghttp2/nghttp2.h>

#include "rpc/bearer_token.h"
#include "rpc/grpc/grpc_wire.h"
#include "rpc/grpc/relayed_call.h"
#include "rpc/native/server_session.h"
#include "rpc/request_encoding.h"
#include "rpc/retryable.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using StreamId = int32_t;

constexpr int32_t kReceiveWindowBytes = 4 << 20;
// Limits on the calls that need no token: their number on a connection, and the input of each.
constexpr size_t kMaxPublicCallCount = 32;
constexpr size_t kMaxPublicRequestBytes = size_t{16} << 10;
// Each connection may have this many, so that no other can block its health checks. Further ones
// count toward a limit for all connections.
constexpr size_t kGuaranteedPublicCallCount = 2;
constexpr size_t kMaxSharedPublicCallCount = 1024;
// All requests of a client-streaming call together. It holds the 10,000,000 ids of an id list.
constexpr size_t kMaxClientStreamBytes = size_t{77} << 20;
// The payload of the ping that follows the first GOAWAY.
constexpr std::array<uint8_t, 8> kGoawayPingPayload = {1};

struct SharedState {
  const GrpcSessionOptions options;
  // The streams with `uses_shared_limit`.
  std::atomic<size_t> shared_public_call_count = 0;
};

struct RequestHeaders {
  StreamId id = 0;
  std::string method;
  std::string path;
  std::string authorization;
  TimePoint deadline = TimePoint::max();
  bool is_grpc = false;
  bool has_origin = false;
};

struct Stream {
  StreamId id = 0;
  TimePoint deadline;
  RoleSet roles;
  // Any other request gets its errors as an HTTP status, which is always 200 in gRPC.
  bool is_grpc = false;
  bool is_head_request = false;
  bool is_public = false;
  // Only these two kinds of call take more than one request.
  bool is_reflection = false;
  bool is_client_streaming = false;
  bool is_write = false;
  bool uses_shared_limit = false;
  // Set for a relayed call of the public API.
  const google::protobuf::Descriptor* request_type = nullptr;
  bool has_request = false;

  // An accepted call has one of these. `native_method` is reset when its handler starts.
  std::optional<MethodNumber> native_method;
  std::shared_ptr<RelayedCall> relayed_call;
  std::shared_ptr<HttpCall> http_call;

  // The start of an incomplete message.
  std::string input;
  size_t charged_bytes = 0;
  size_t received_bytes = 0;

  std::string output;
  size_t output_offset = 0;
  bool has_response_headers = false;
  // Set when the call has ended. It is sent after `output`, and further input is discarded.
  std::optional<absl::Status> status;
};

std::string_view ToStringView(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

// nghttp2 copies both strings, and modifies neither.
nghttp2_nv CreateHeader(std::string_view name, std::string_view value) {
  const auto get_bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {get_bytes(name), get_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

bool IsEndOfStream(const nghttp2_frame& frame) {
  return (frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA) &&
         (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
}

bool IsRequestHeaders(const nghttp2_frame& frame) {
  return frame.hd.type == NGHTTP2_HEADERS && frame.headers.cat == NGHTTP2_HCAT_REQUEST;
}

// Returns null unless `path` is that of a method of flashvec.v1.
const google::protobuf::MethodDescriptor* FindPublicMethod(std::string_view path) {
  if (!path.starts_with("/flashvec.v1.")) return nullptr;
  return google::protobuf::DescriptorPool::generated_pool()->FindMethodByName(
      absl::StrReplaceAll(path.substr(1), {{"/", "."}}));
}

class GrpcSession final : public HttpSession {
 public:
  GrpcSession(std::shared_ptr<SharedState> shared, ServerSession& connection)
      : shared_(std::move(shared)), connection_(connection) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_option* option = nullptr;
    CHECK_EQ(nghttp2_session_callbacks_new(&callbacks), 0);
    CHECK_EQ(nghttp2_option_new(&option), 0);
    SetCallbacks(callbacks);
    // A client resets the stream of every call that times out. The default limit of 33 resets a
    // second would disconnect it during an overload.
    constexpr uint64_t kUnlimited = std::numeric_limits<uint32_t>::max();
    nghttp2_option_set_stream_reset_rate_limit(option, kUnlimited, kUnlimited);
    nghttp2_option_set_glitch_rate_limit(option, kUnlimited, kUnlimited);
    CHECK_EQ(nghttp2_session_server_new2(&session_, callbacks, this, option), 0);
    nghttp2_option_del(option);
    nghttp2_session_callbacks_del(callbacks);

    const std::array<nghttp2_settings_entry, 2> settings = {
        {{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS,
          static_cast<uint32_t>(connection_.options().max_calls_per_connection)},
         {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kReceiveWindowBytes}}};
    nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
    nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kReceiveWindowBytes);
  }

  ~GrpcSession() override {
    for (auto& [id, stream] : streams_) ReleaseStream(stream);
    nghttp2_session_del(session_);
  }

  void HandleInput(std::string_view bytes) override {
    is_inside_nghttp2_ = true;
    const nghttp2_ssize result = nghttp2_session_mem_recv2(
        session_, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
    is_inside_nghttp2_ = false;
    result < 0 ? CloseConnection(result) : FlushOutput();
  }

  void SendReply(CallId id, const google::protobuf::MessageLite& response) override {
    Stream* stream = FindRunningStream(static_cast<StreamId>(id));
    if (stream == nullptr) return;
    if (const auto call = stream->http_call) return call->SendReply(response);
    response.SerializeWithCachedSizesToArray(
        reinterpret_cast<uint8_t*>(AppendMessage(*stream, response.ByteSizeLong())));
    FinishCall(*stream, absl::OkStatus());
    FlushOutput();
  }

  void SendStatus(CallId id, const absl::Status& status) override {
    Stream* stream = FindRunningStream(static_cast<StreamId>(id));
    if (stream == nullptr) return;
    if (const auto call = stream->http_call) return call->SendError(status);
    FinishCall(*stream, status);
    FlushOutput();
  }

  size_t GetUnsentBytes() const override { return unsent_bytes_; }

  void SendPing() override {
    nghttp2_submit_ping(session_, NGHTTP2_FLAG_NONE, nullptr);
    FlushOutput();
  }

  // RFC 9113, section 6.8: the answer to the ping shows that the client has read the first GOAWAY.
  void SendGoaway() override {
    if (std::exchange(is_draining_, true)) return;
    nghttp2_submit_shutdown_notice(session_);
    // nghttp2 would send a queued ping first.
    FlushOutput();
    nghttp2_submit_ping(session_, NGHTTP2_FLAG_NONE, kGoawayPingPayload.data());
    FlushOutput();
  }

  bool HasRunningCalls() const override {
    return std::ranges::any_of(streams_, [](const auto& entry) {
      const Stream& stream = entry.second;
      return stream.has_request && !stream.is_public && !stream.status;
    });
  }

  bool HasOpenStreams() const override { return streams_.size() > public_call_count_; }

 private:
  static GrpcSession& GetSelf(void* user_data) { return *static_cast<GrpcSession*>(user_data); }

  static void SetCallbacks(nghttp2_session_callbacks* callbacks) {
    nghttp2_session_callbacks_set_on_header_callback(
        callbacks,
        [](nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name, size_t name_size,
           const uint8_t* value, size_t value_size, uint8_t, void* self) {
          GetSelf(self).OnHeader(*frame, ToStringView(name, name_size),
                                 ToStringView(value, value_size));
          return 0;
        });
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        callbacks,
        [](nghttp2_session*, uint8_t, StreamId id, const uint8_t* bytes, size_t size, void* self) {
          GetSelf(self).OnData(id, ToStringView(bytes, size));
          return 0;
        });
    nghttp2_session_callbacks_set_on_frame_recv_callback(
        callbacks, [](nghttp2_session*, const nghttp2_frame* frame, void* self) {
          GetSelf(self).OnFrameReceived(*frame);
          return 0;
        });
    nghttp2_session_callbacks_set_on_stream_close_callback(
        callbacks, [](nghttp2_session*, StreamId id, uint32_t, void* self) {
          GetSelf(self).OnStreamClosed(id);
          return 0;
        });
    // Stops the upload of a request that has been answered early. Some versions of curl would
    // discard the response.
    nghttp2_session_callbacks_set_on_frame_send_callback(
        callbacks, [](nghttp2_session* session, const nghttp2_frame* frame, void* self) {
          const StreamId id = frame->hd.stream_id;
          if (IsEndOfStream(*frame) && !GetSelf(self).IsHttpCall(id) &&
              nghttp2_session_get_stream_remote_close(session, id) == 0) {
            nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, id, NGHTTP2_NO_ERROR);
          }
          return 0;
        });
  }

  Stream* FindRunningStream(StreamId id) {
    const auto entry = streams_.find(id);
    return entry == streams_.end() || entry->second.status ? nullptr : &entry->second;
  }

  bool IsHttpCall(StreamId id) const {
    const auto entry = streams_.find(id);
    return entry != streams_.end() && !entry->second.is_grpc;
  }

  void OnHeader(const nghttp2_frame& frame, std::string_view name, std::string_view value) {
    if (!IsRequestHeaders(frame)) return;
    if (headers_.id != frame.hd.stream_id) headers_ = {.id = frame.hd.stream_id};
    if (name == ":path") {
      headers_.path = value;
    } else if (name == ":method") {
      headers_.method = value;
    } else if (name == "content-type") {
      headers_.is_grpc = value.starts_with("application/grpc");
    } else if (name == "origin") {
      headers_.has_origin = true;
    } else if (name == "authorization" && std::ranges::all_of(value, absl::ascii_isprint)) {
      headers_.authorization = value;
    } else if (name == "grpc-timeout") {
      if (const auto timeout = ParseGrpcTimeout(value)) headers_.deadline = Clock::now() + *timeout;
    }
  }

  void OnFrameReceived(const nghttp2_frame& frame) {
    if (frame.hd.type == NGHTTP2_PING && (frame.hd.flags & NGHTTP2_FLAG_ACK) != 0 && is_draining_ &&
        std::ranges::equal(frame.ping.opaque_data, kGoawayPingPayload)) {
      SubmitFinalGoaway();
    }
    const StreamId id = frame.hd.stream_id;
    if (IsRequestHeaders(frame)) {
      Stream& stream = streams_[id] = {.id = id, .deadline = headers_.deadline};
      stream.is_grpc = headers_.is_grpc;
      stream.is_head_request = headers_.method == "HEAD";
      const absl::Status status = stream.is_grpc ? AcceptGrpcCall(stream) : StartHttpCall(stream);
      if (!status.ok()) FinishCall(stream, status);
    }
    Stream* stream = IsEndOfStream(frame) ? FindRunningStream(id) : nullptr;
    if (stream == nullptr) return;
    if (stream->http_call) {
      stream->has_request = true;
      stream->http_call->FinishBody();
    } else if (stream->relayed_call) {
      stream->relayed_call->FinishWrites();
    } else if (stream->native_method) {
      FinishCall(*stream, absl::InvalidArgumentError("the call has no complete request message"));
    }
  }

  void SubmitFinalGoaway() {
    nghttp2_submit_goaway(session_, NGHTTP2_FLAG_NONE,
                          nghttp2_session_get_last_proc_stream_id(session_), NGHTTP2_NO_ERROR,
                          nullptr, 0);
    for (auto& [id, stream] : streams_) {
      if (stream.is_public) FinishCall(stream, absl::UnavailableError("the server is stopping"));
    }
  }

  void OnData(StreamId id, std::string_view bytes) {
    Stream* stream = FindRunningStream(id);
    if (stream == nullptr) return;
    if (stream->http_call) return stream->http_call->AppendBody(bytes);
    if (const absl::Status status = ReadMessages(*stream, bytes); !status.ok()) {
      if (stream->is_client_streaming) stream->relayed_call->Cancel();
      ReleaseInput(*stream);
      FinishCall(*stream, status);
    }
  }

  void OnStreamClosed(StreamId id) {
    if (auto entry = streams_.extract(id)) ReleaseStream(entry.mapped());
    connection_.CancelCall(id);
  }

  // These two run before any byte of the request is buffered.
  absl::Status AcceptGrpcCall(Stream& stream) {
    const std::string& path = headers_.path;
    if (!std::ranges::all_of(path, absl::ascii_isgraph)) {
      return absl::UnimplementedError("the method's path is not printable ASCII");
    }
    const RelayChannels& channels = shared_->options.relay_channels;
    const absl::StatusOr<RoleSet> roles =
        connection_.Authenticate(ParseBearerToken(headers_.authorization));
    const bool is_health_check =
        path == "/grpc.health.v1.Health/Check" || path == "/grpc.health.v1.Health/Watch";
    if (path.starts_with("/grpc.health.") || path.starts_with("/grpc.reflection.")) {
      RETURN_IF_ERROR(AdmitPublicCall(stream));
      stream.is_reflection = !is_health_check;
      const auto& reflection_channel =
          roles.ok() ? channels.authenticated_reflection : channels.unauthenticated_reflection;
      StartRelayedCall(stream, is_health_check ? channels.services : reflection_channel);
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(stream.roles, roles);
    // The handler checks the role too, but only after its request has been parsed.
    if (path.starts_with("/flashvec.pb.")) {
      const bool is_schema_call = path.starts_with("/flashvec.pb.SchemaService/");
      RETURN_IF_ERROR(stream.roles.Require(is_schema_call ? Role::kQuery : Role::kCluster));
    }
    stream.is_write =
        path.starts_with("/flashvec.v1.WriteService/") || path == "/flashvec.pb.LogService/Append";
    const auto& native_methods = shared_->options.native_methods;
    if (const auto method = native_methods.find(path); method != native_methods.end()) {
      stream.native_method = method->second;
    } else {
      if (const auto* public_method = FindPublicMethod(path)) {
        stream.request_type = public_method->input_type();
        stream.is_client_streaming = public_method->client_streaming();
        if (stream.is_client_streaming) RETURN_IF_ERROR(stream.roles.Require(Role::kAdmin));
      }
      StartRelayedCall(stream, channels.services);
    }
    return absl::OkStatus();
  }

  absl::Status StartHttpCall(Stream& stream) {
    if (!shared_->options.http_api) return absl::UnimplementedError("this port serves only gRPC");
    const std::string_view token = ParseBearerToken(headers_.authorization);
    const absl::StatusOr<RoleSet> roles = connection_.Authenticate(token);
    // The client's flow control can hold back the body of a response.
    if (!roles.ok()) RETURN_IF_ERROR(AdmitPublicCall(stream));
    const auto send_response = [this, &stream](HttpResponse response) {
      SubmitHttpResponse(stream, std::move(response));
      FlushOutput();
    };
    stream.http_call = std::make_shared<HttpCall>(*shared_->options.http_api, connection_,
                                                  stream.id, send_response);
    stream.http_call->Start({.method = headers_.method,
                             .target = headers_.path,
                             .roles = roles,
                             .is_from_web_page = token.empty() && headers_.has_origin});
    return absl::OkStatus();
  }

  absl::Status AdmitPublicCall(Stream& stream) {
    stream.is_public = true;
    if (++public_call_count_ > kMaxPublicCallCount) {
      return absl::ResourceExhaustedError(absl::StrCat("the connection has ", kMaxPublicCallCount,
                                                       " running health and reflection calls"));
    }
    stream.uses_shared_limit = public_call_count_ > kGuaranteedPublicCallCount;
    if (stream.uses_shared_limit &&
        ++shared_->shared_public_call_count > kMaxSharedPublicCallCount) {
      return absl::ResourceExhaustedError(absl::StrCat("the server has ", kMaxSharedPublicCallCount,
                                                       " running health and reflection calls"));
    }
    return absl::OkStatus();
  }

  void StartRelayedCall(Stream& stream, const std::shared_ptr<grpc::Channel>& channel) {
    const auto send_message = [this, &stream](std::string_view message) {
      if (!stream.status) std::ranges::copy(message, AppendMessage(stream, message.size()));
      FlushOutput();
    };
    const auto send_status = [this, id = stream.id](const absl::Status& status) {
      SendStatus(id, status);
    };
    stream.relayed_call = std::make_shared<RelayedCall>(
        connection_.context(), RelayedCall::Callbacks{send_message, send_status});
    stream.relayed_call->Start(channel, headers_.path, headers_.authorization, stream.deadline);
  }

  absl::Status ReadMessages(Stream& stream, std::string_view bytes) {
    const size_t max_bytes = stream.is_public
                                 ? kMaxPublicRequestBytes
                                 : connection_.GetMaxRequestBytes(stream.roles, stream.is_write);
    const size_t max_call_bytes = stream.is_client_streaming ? kMaxClientStreamBytes : max_bytes;
    stream.received_bytes += bytes.size();
    if (stream.received_bytes > kGrpcPrefixBytes + max_call_bytes) {
      return MarkNotRetryable(absl::ResourceExhaustedError(
          absl::StrCat("the call's requests exceed the limit of ", max_call_bytes, " bytes")));
    }
    // The handler keeps all requests. It must not receive the last one of a refused call.
    if (stream.is_client_streaming) {
      RETURN_IF_ERROR(connection_.ChargeInput(stream.roles, stream.received_bytes,
                                              stream.charged_bytes, stream.is_write));
    }
    if (stream.native_method) {
      AppendInput(bytes, kGrpcPrefixBytes + max_bytes, stream.input);
    } else {
      stream.input.append(bytes);
    }
    while (true) {
      ASSIGN_OR_RETURN(const auto message, ParseGrpcMessage(stream.input, max_bytes));
      if (!message) break;
      if (stream.request_type != nullptr) {
        RETURN_IF_ERROR(CheckRequestEncoding(*stream.request_type, *message));
      }
      if (std::exchange(stream.has_request, true) && stream.relayed_call && !stream.is_reflection &&
          !stream.is_client_streaming) {
        return absl::InvalidArgumentError("the call has more than one request message");
      }
      if (stream.relayed_call) {
        stream.relayed_call->WriteMessage(*message);
      } else if (const auto method = std::exchange(stream.native_method, std::nullopt)) {
        const size_t message_bytes = message->size();
        const auto input = std::make_shared<const std::string>(std::exchange(stream.input, {}));
        connection_.StartCall(
            stream.id, *method, stream.roles,
            {input, std::string_view(*input).substr(kGrpcPrefixBytes, message_bytes)},
            stream.deadline);
        stream.input = input->substr(kGrpcPrefixBytes + message_bytes);
        continue;
      }
      stream.input.erase(0, kGrpcPrefixBytes + message->size());
      stream.input.shrink_to_fit();
    }
    if (stream.is_public || stream.is_client_streaming) return absl::OkStatus();
    return connection_.ChargeInput(stream.roles, stream.input.size(), stream.charged_bytes,
                                   stream.is_write);
  }

  void ReleaseInput(Stream& stream) {
    std::string().swap(stream.input);
    connection_.ChargeInput(stream.roles, 0, stream.charged_bytes).IgnoreError();
  }

  void ReleaseStream(Stream& stream) {
    ReleaseInput(stream);
    unsent_bytes_ -= stream.output.size() - stream.output_offset;
    if (stream.is_public) --public_call_count_;
    if (stream.uses_shared_limit) --shared_->shared_public_call_count;
    if (stream.relayed_call) stream.relayed_call->Cancel();
  }

  // The body is the `output` of `stream`.
  void SubmitResponse(Stream& stream, std::span<const nghttp2_nv> headers) {
    const nghttp2_data_provider2 provider = {
        .source = {.ptr = &stream},
        .read_callback = [](nghttp2_session*, StreamId, uint8_t* buffer, size_t size,
                            uint32_t* flags, nghttp2_data_source* source, void* self) {
          return GetSelf(self).FillDataFrame(*static_cast<Stream*>(source->ptr),
                                             {reinterpret_cast<char*>(buffer), size}, *flags);
        }};
    nghttp2_submit_response2(session_, stream.id, headers.data(), headers.size(), &provider);
  }

  void SubmitHttpResponse(Stream& stream, HttpResponse response) {
    if (stream.status) return;
    const std::string status = absl::StrCat(response.status);
    const std::string body_size = absl::StrCat(response.body.size());
    std::vector headers = {CreateHeader(":status", status),
                           CreateHeader("content-length", body_size)};
    for (const auto& [name, value] : response.headers) headers.push_back(CreateHeader(name, value));
    stream.status = absl::OkStatus();
    if (stream.is_head_request || response.body.empty()) {
      nghttp2_submit_response2(session_, stream.id, headers.data(), headers.size(), nullptr);
      return;
    }
    stream.output = std::move(response.body);
    unsent_bytes_ += stream.output.size();
    SubmitResponse(stream, headers);
  }

  // Returns where to write the message.
  char* AppendMessage(Stream& stream, size_t message_bytes) {
    if (std::exchange(stream.has_response_headers, true)) {
      nghttp2_session_resume_data(session_, stream.id);
    } else {
      const std::array headers = {CreateHeader(":status", "200"),
                                  CreateHeader("content-type", "application/grpc")};
      SubmitResponse(stream, headers);
    }
    unsent_bytes_ += kGrpcPrefixBytes + message_bytes;
    return AppendGrpcMessage(message_bytes, stream.output);
  }

  nghttp2_ssize FillDataFrame(Stream& stream, std::span<char> payload, uint32_t& flags) {
    const size_t byte_count =
        stream.output.copy(payload.data(), payload.size(), stream.output_offset);
    stream.output_offset += byte_count;
    unsent_bytes_ -= byte_count;
    if (stream.output_offset == stream.output.size()) {
      stream.output.clear();
      stream.output_offset = 0;
      if (!stream.is_grpc) {
        flags |= NGHTTP2_DATA_FLAG_EOF;
      } else if (stream.status) {
        flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
        SubmitStatus(stream, *stream.status);
      } else if (byte_count == 0) {
        stream.relayed_call->ReadMessage();
        return NGHTTP2_ERR_DEFERRED;
      }
    }
    return static_cast<nghttp2_ssize>(byte_count);
  }

  void FinishCall(Stream& stream, const absl::Status& status) {
    if (stream.status) return;
    // Without a body, which flow control could hold back, a refusal frees its stream at once.
    if (!stream.is_grpc) return SubmitHttpResponse(stream, {CreateErrorResponse(status).status});
    stream.status = status;
    if (stream.has_response_headers) {
      nghttp2_session_resume_data(session_, stream.id);
    } else {
      SubmitStatus(stream, status);
    }
  }

  void SubmitStatus(const Stream& stream, const absl::Status& status) {
    const std::string code = absl::StrCat(status.raw_code());
    const std::string message = EncodeGrpcStatusMessage(status.message());
    const std::array headers = {
        CreateHeader(":status", "200"), CreateHeader("content-type", "application/grpc"),
        CreateHeader("grpc-status", code), CreateHeader("grpc-message", message),
        CreateHeader("flashvec-is-retryable", CanRetrySucceed(status) ? "true" : "false")};
    if (stream.has_response_headers) {
      // With a grpc-message next to OK, even an empty one, gRPC's client returns OK without the
      // response if its deadline expires just as that arrives.
      const std::span trailers = std::span(headers).subspan(2, status.ok() ? 1 : 3);
      nghttp2_submit_trailer(session_, stream.id, trailers.data(), trailers.size());
    } else {
      nghttp2_submit_response2(session_, stream.id, headers.data(), headers.size(), nullptr);
    }
  }

  // May destroy streams. Does nothing in a callback of nghttp2, whose caller flushes.
  void FlushOutput() {
    if (std::exchange(is_inside_nghttp2_, true)) return;
    const uint8_t* bytes = nullptr;
    nghttp2_ssize result = 0;
    while ((result = nghttp2_session_mem_send2(session_, &bytes)) > 0) {
      connection_.AppendOutput(ToStringView(bytes, result));
    }
    is_inside_nghttp2_ = false;
    connection_.WriteOutput();
    if (result < 0) CloseConnection(result);
    if (unsent_bytes_ > connection_.options().limits.max_pending_output_bytes) {
      CloseConnection(NGHTTP2_ERR_FLOW_CONTROL);
    }
  }

  void CloseConnection(nghttp2_ssize error_code) {
    connection_.Close(absl::UnavailableError(nghttp2_strerror(static_cast<int>(error_code))));
  }

  const std::shared_ptr<SharedState> shared_;
  ServerSession& connection_;
  nghttp2_session* session_ = nullptr;
  bool is_inside_nghttp2_ = false;
  bool is_draining_ = false;
  // HTTP/2 does not interleave the headers of two streams.
  RequestHeaders headers_;
  absl::node_hash_map<StreamId, Stream> streams_;
  size_t public_call_count_ = 0;
  // The output of all streams that the client's flow control holds back.
  size_t unsent_bytes_ = 0;
};

}  // namespace

HttpSessionFactory CreateGrpcSessionFactory(GrpcSessionOptions options) {
  return [shared = std::make_shared<SharedState>(std::move(options))](ServerSession& connection) {
    return std::make_unique<GrpcSession>(shared, connection);
  };
}

}  // namespace flashvec
