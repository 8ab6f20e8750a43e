// libFuzzer target: a server must survive any sequence of HTTP/2 frames, and release its calls.
#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <absl/strings/str_cat.h>
#include <nghttp2/nghttp2.h>

#include "rpc/grpc/grpc_server.h"
#include "rpc/grpc/grpc_session.h"
#include "rpc/testing/loopback_server.h"

namespace flashvec {
namespace {

constexpr const char* kPaths[] = {"/Echo", "/Hold", "/Unknown", "/grpc.health.v1.Health/Watch"};

// An HPACK literal. Both strings have under 127 bytes.
std::string EncodeHeader(std::string_view name, std::string_view value) {
  return absl::StrCat(std::string{0, static_cast<char>(name.size())}, name,
                      std::string{static_cast<char>(value.size())}, value);
}

// Each record of `input` has a byte each for the type, the flags, the stream and the size of a
// frame, and then its payload. A type from 128 stands for the valid headers of a call, with the
// payload as the timeout or the token, and one from 64 for a whole message.
std::string EncodeFrames(std::string_view input) {
  std::string frames = NGHTTP2_CLIENT_MAGIC + std::string{0, 0, 0, NGHTTP2_SETTINGS, 0, 0, 0, 0, 0};
  while (input.size() >= 4) {
    uint8_t type = input[0];
    std::string payload(input.substr(4, input[3] & 63));
    const size_t record_bytes = 4 + payload.size();
    if (type >= 128) {
      payload = absl::StrCat(EncodeHeader(":method", "POST"), EncodeHeader(":scheme", "http"),
                             EncodeHeader(":authority", "node"),
                             EncodeHeader(":path", kPaths[type % std::size(kPaths)]),
                             EncodeHeader(type >= 192 ? "authorization" : "grpc-timeout", payload));
      type = NGHTTP2_HEADERS;
    } else if (type >= 64) {
      payload.insert(0, {0, 0, 0, 0, static_cast<char>(payload.size())});
      type = NGHTTP2_DATA;
    }
    frames += {0, 0, static_cast<char>(payload.size()), static_cast<char>(type), input[1]};
    frames += std::string{0, 0, 0, static_cast<char>(input[2] & 15)} + payload;
    input.remove_prefix(record_bytes);
  }
  return frames;
}

void FuzzSession(std::string_view input) {
  static const auto relay_server = GrpcServer::StartInProcess({});
  static LoopbackServer server(
      CreateGrpcSessionFactory({.native_methods = {{kPaths[0], 0}, {kPaths[1], 1}},
                                .relay_channels = relay_server->CreateRelayChannels()}));
  server.SendStream(EncodeFrames(input));
}

}  // namespace
}  // namespace flashvec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  // The frames must fit in the socket's buffer.
  flashvec::FuzzSession({reinterpret_cast<const char*>(data), std::min<size_t>(size, 1024)});
  return 0;
}
