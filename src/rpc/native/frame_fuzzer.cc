// libFuzzer target: the frame parser must not depend on how a stream is split, and a server must
// survive any stream and release its connection.
#include <cstddef>
#include <cstdint>
#include <string>

#include <absl/log/check.h>

#include "rpc/testing/frames.h"
#include "rpc/testing/loopback_server.h"

namespace flashvec {
namespace {

constexpr size_t kMaxPayloadBytes = LoopbackServer::kMaxPayloadBytes;

void FuzzParser(std::string_view stream, size_t chunk_bytes) {
  const ParsedStream whole = ParseStream(stream, stream.size(), kMaxPayloadBytes);
  const ParsedStream split = ParseStream(stream, chunk_bytes, kMaxPayloadBytes);
  CHECK(whole.frames == split.frames && whole.status == split.status);
  std::string encoded;
  for (const OwnedFrame& frame : whole.frames) encoded += EncodeFrame(frame.header, frame.payload);
  CHECK(stream.starts_with(encoded));
}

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
