// libFuzzer target: the frame parser must not depend on how a stream is split, and a server must
// survive any stream and release its connection.
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include <absl/log/check.h>
#include <google/protobuf/wrappers.pb.h>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>

#include "rpc/address.h"
#include "rpc/native/rpc_server.h"
#include "rpc/testing/frames.h"
#include "rpc/testing/loopback_security.h"

namespace flashvec {
namespace {

constexpr size_t kMaxPayloadBytes = 2048;

void FuzzParser(std::string_view stream, size_t chunk_bytes) {
  const ParsedStream whole = ParseStream(stream, stream.size(), kMaxPayloadBytes);
  const ParsedStream split = ParseStream(stream, chunk_bytes, kMaxPayloadBytes);
  CHECK(whole.frames == split.frames && whole.status == split.status);
  std::string encoded;
  for (const OwnedFrame& frame : whole.frames) encoded += EncodeFrame(frame.header, frame.payload);
  CHECK(stream.starts_with(encoded));
}

class LoopbackServer {
 public:
  LoopbackServer() {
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
                                .max_calls_per_connection = 4},
                               CreateLoopbackSecurity(),
                               {{{0, Role::kQuery, echo}, {1, Role::kQuery, hold}}}, {&context_})
                  .value();
  }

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

void FuzzFrames(uint8_t selector, std::string_view stream) {
  static LoopbackServer server;
  FuzzParser(stream, 1 + selector / 2);
  const std::string hello =
      selector % 2 == 0 ? EncodeFrame({.type = FrameType::kHello}, kProtocolName) : "";
  server.SendStream(hello + std::string(stream));
}

}  // namespace
}  // namespace flashvec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) flashvec::FuzzFrames(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
