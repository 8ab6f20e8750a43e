#include "rpc/http/http1_session.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <utility>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "rpc/bearer_token.h"
#include "rpc/native/server_session.h"

namespace flashvec {
namespace {

namespace http = boost::beast::http;

constexpr uint32_t kMaxHeaderBytes = 32 << 10;
// Of an incomplete chunk header.
constexpr size_t kMaxUnparsedBytes = size_t{256} << 10;

// Answers one request at a time. A connection stays open only for a client with a valid token.
class Http1Session final : public HttpSession {
 public:
  Http1Session(std::shared_ptr<const HttpApi> api, ServerSession& connection)
      : api_(std::move(api)), connection_(connection) {}

  void HandleInput(std::string_view bytes) override {
    input_.append(bytes);
    ParseInput();
    if (!HasRunningCalls() && input_.size() > kMaxUnparsedBytes) {
      connection_.Close(absl::ResourceExhaustedError("the client has too much unparsed input"));
    }
  }

  void SendReply(CallId /*id*/, const google::protobuf::MessageLite& response) override {
    if (const auto call = call_) call->SendReply(response);
  }

  void SendStatus(CallId /*id*/, const absl::Status& status) override {
    if (const auto call = call_) call->SendError(status);
  }

  void SendPing() override {}
  void SendGoaway() override { is_draining_ = true; }
  bool HasRunningCalls() const override { return call_ != nullptr && parser_->is_done(); }
  bool HasOpenStreams() const override { return call_ != nullptr; }

  // Pipelined requests then wait in the socket, and so does the end of the client's input, which
  // would close the connection before the response has been sent.
  bool ShouldPauseInput() const override {
    return HasRunningCalls() || connection_.GetPendingOutputBytes() > 0;
  }

 private:
  void ParseInput() {
    if (std::exchange(is_parsing_, true)) return;
    std::string_view input = input_;
    while (!is_finished_ && !input.empty() && !HasRunningCalls() && ParseNextPart(input)) {
    }
    input_.erase(0, is_finished_ ? input_.size() : input_.size() - input.size());
    is_parsing_ = false;
  }

  // Consumes the headers or a part of the body. Returns false if that needs more input.
  bool ParseNextPart(std::string_view& input) {
    if (!parser_) {
      // Some clients send an empty line after a body.
      input.remove_prefix(std::min(input.find_first_not_of("\r\n"), input.size()));
      if (input.empty()) return false;
      parser_.emplace();
      parser_->header_limit(kMaxHeaderBytes);
      // HttpCall has the limit.
      parser_->body_limit(boost::none);
    }
    std::array<char, size_t{16} << 10> buffer;
    http::buffer_body::value_type& body = parser_->get().body();
    body.data = buffer.data();
    body.size = buffer.size();
    boost::beast::error_code error;
    input.remove_prefix(parser_->put(boost::asio::buffer(input.data(), input.size()), error));
    const std::string_view body_part(buffer.data(), buffer.size() - body.size);
    const bool needs_input = error == http::error::need_more;
    if (error && !needs_input && error != http::error::need_buffer) {
      keeps_alive_ = false;
      SendResponse(CreateErrorResponse(
          absl::InvalidArgumentError("the request is not valid HTTP/1.1: " + error.message())));
      return false;
    }
    if (call_ == nullptr && parser_->is_header_done()) StartCall();
    if (const auto call = call_) call->AppendBody(body_part);
    if (const auto call = call_; HasRunningCalls()) call->FinishBody();
    return !needs_input;
  }

  void StartCall() {
    const auto& request = parser_->get();
    const std::string_view token = ParseBearerToken(request[http::field::authorization]);
    const HttpRequestHeaders headers = {
        .method = request.method_string(),
        .target = request.target(),
        .roles = connection_.Authenticate(token),
        .is_from_web_page = token.empty() && request.contains(http::field::origin),
        .content_length = parser_->content_length().value_or(0)};
    keeps_alive_ = headers.roles.ok() && request.keep_alive();
    const auto call = call_ = std::make_shared<HttpCall>(
        *api_, connection_, ++call_count_, std::bind_front(&Http1Session::SendResponse, this));
    call->Start(headers);
    if (call_ != nullptr && absl::EqualsIgnoreCase(request[http::field::expect], "100-continue")) {
      connection_.AppendOutput("HTTP/1.1 100 Continue\r\n\r\n");
      connection_.WriteOutput();
    }
  }

  void SendResponse(const HttpResponse& response) {
    is_finished_ = !keeps_alive_ || is_draining_ || !parser_->is_done();
    const std::string_view reason = http::obsolete_reason(http::int_to_status(response.status));
    std::string headers = absl::StrCat("HTTP/1.1 ", response.status, " ", reason,
                                       "\r\ncontent-length: ", response.body.size(),
                                       "\r\nconnection: ", is_finished_ ? "close" : "keep-alive");
    for (const auto& [name, value] : response.headers) {
      absl::StrAppend(&headers, "\r\n", name, ": ", value);
    }
    connection_.AppendOutput(headers + "\r\n\r\n");
    if (parser_->get().method() != http::verb::head) connection_.AppendOutput(response.body);
    connection_.WriteOutput();
    call_.reset();
    parser_.reset();
    is_finished_ ? connection_.FinishOutput() : ParseInput();
  }

  const std::shared_ptr<const HttpApi> api_;
  ServerSession& connection_;
  std::string input_;
  // Of the current request. `call_` exists from the end of its headers until its response.
  std::optional<http::request_parser<http::buffer_body>> parser_;
  std::shared_ptr<HttpCall> call_;
  CallId call_count_ = 0;
  bool keeps_alive_ = false;
  bool is_parsing_ = false;
  bool is_draining_ = false;
  // The last response of the connection has been queued.
  bool is_finished_ = false;
};

}  // namespace

HttpSessionFactory CreateHttp1SessionFactory(std::shared_ptr<const HttpApi> api) {
  return [api = std::move(api)](ServerSession& connection) {
    return std::make_unique<Http1Session>(api, connection);
  };
}

}  // namespace flashvec
