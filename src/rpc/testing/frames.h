// Encoding and parsing of whole frame streams.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/native/frame.h"

namespace flashvec {

inline std::string EncodeFrame(const FrameHeader& header, std::string_view payload = {}) {
  std::string frame(kFrameHeaderBytes, '\0');
  EncodeFrameHeader(header, static_cast<uint32_t>(payload.size()), frame.data());
  return frame.append(payload);
}

struct OwnedFrame {
  FrameHeader header;
  std::string payload;

  bool operator==(const OwnedFrame&) const = default;
};

struct ParsedStream {
  // Those before the error, if there is one.
  std::vector<OwnedFrame> frames;
  absl::Status status;
};

// Feeds `stream` to a FrameParser at most `chunk_bytes` at a time.
inline ParsedStream ParseStream(std::string_view stream, size_t chunk_bytes,
                                size_t max_payload_bytes) {
  FrameParser parser(max_payload_bytes);
  ParsedStream parsed;
  while (!stream.empty() && parsed.status.ok()) {
    const std::span<char> space = parser.PrepareInput();
    const size_t byte_count = stream.copy(space.data(), std::min(space.size(), chunk_bytes));
    parser.CommitInput(byte_count);
    stream.remove_prefix(byte_count);
    auto frame = parser.ParseFrame();
    for (; frame.ok() && frame->has_value(); frame = parser.ParseFrame()) {
      parsed.frames.push_back({(*frame)->header, std::string((*frame)->payload)});
    }
    parsed.status = frame.status();
  }
  return parsed;
}

}  // namespace flashvec
