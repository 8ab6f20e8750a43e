// An RpcServer that runs on the calling thread, for fuzzers.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>
#include <utility>

#include <absl/log/check.h>
#include <google/protobuf/wrappers.pb.h>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>

#include "rpc/address.h"
#include "rpc/native/rpc_server.h"
#include "rpc/testing/loopback_security.h"

namespace flashvec {

// Method 0 echoes its request, and method 1 never answers.
class LoopbackServer {
 public:
  static constexpr size_t kMaxPayloadBytes = 2048;

  explicit LoopbackServer(HttpSessionFactory create_http2_session = nullptr,
                          HttpSessionFactory create_http1_session = nullptr) {
    const auto echo = [](size_t, std::string_view request, ServerCall call) {
      google::protobuf::BytesValue response;
      response.set_value(request);
      call.Reply(response);
    };
    // The callback owns the call, so a missed cancellation is a leak.
    const auto hold = [](size_t, std::string_view, ServerCall call) {
      const auto pending_call = std::make_shared<ServerCall>(std::move(call));
      pending_call->SetCancelCallback(
          [pending_call] { pending_call->Fail(absl::CancelledError()); });
    };
    server_ = RpcServer::Start({.limits = {kMaxPayloadBytes, 4 * kMaxPayloadBytes},
                                .max_calls_per_connection = 4,
                                .max_buffer_bytes = 100},
                               CreateLoopbackSecurity(),
                               {.methods = {{0, Role::kQuery, echo}, {1, Role::kQuery, hold}},
                                .create_http2_session = std::move(create_http2_session),
                                .create_http1_session = std::move(create_http1_session)},
                               {&context_})
                  .value();
  }

  // Uses a new connection, and returns when the server has released it.
  void SendStream(std::string_view stream) {
    asio::ip::tcp::socket socket(context_);
    // libFuzzer's alarm signal would interrupt a blocking connect.
    bool is_connected = false;
    socket.async_connect(
        {asio::ip::address_v4::loopback(), ParseHostPort(server_->address())->port},
        [&](const asio::error_code& error) {
          CHECK(!error) << error.message();
          is_connected = true;
        });
    // A reset leaves no port in TIME_WAIT.
    socket.set_option(asio::socket_base::linger(true, 0));
    while (!is_connected || server_->GetConnectionCount() == 0) context_.run_one();
    asio::write(socket, asio::buffer(stream));
    context_.poll();
    socket.close();
    while (server_->GetConnectionCount() > 0) context_.run_one();
    context_.poll();
  }

 private:
  asio::io_context context_{1};
  std::unique_ptr<RpcServer> server_;
};

}  // namespace flashvec
