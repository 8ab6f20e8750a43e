// The wire format of the native transport. A connection carries frames in both directions, each a
// little-endian header followed by its payload:
//
//   offset  0  u32  payload bytes
//           4  u8   FrameType
//           5  u8   absl::StatusCode of a reply
//           6  u16  method of a request; 0 or kNotRetryableFlag in a reply, 0 or kProgressFlag in a
//           hello 8  u64  call id
//          16  u32  load word of the server; see load_word.h
//
// The client's first frame is kHello. It may send requests without waiting for the answer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

namespace flashvec {

using MethodNumber = uint16_t;

// Chosen by the client, unique on its connection.
using CallId = uint64_t;
inline constexpr CallId kNoCallId = 0;

enum class FrameType : uint8_t {
  // Payload: kProtocolName, then the token. Answered with kPong or kReject.
  kHello = 1,
  // Payload: the request message.
  kRequest = 2,
  // Payload: the response message if the status is OK, otherwise the error message.
  kReply = 3,
  // Both are answered with kPong.
  kCancel = 4,
  kPing = 5,
  kPong = 6,
  // The server ignores all further frames. Status and payload as in a failed kReply.
  kReject = 7,
};

inline constexpr std::string_view kProtocolName = "flashvec/1 ";
inline constexpr size_t kFrameHeaderBytes = 20;
// The error of a reply is a result of MarkNotRetryable.
inline constexpr MethodNumber kNotRetryableFlag = 1;
// The client asks for a kPong every few milliseconds while the bytes of a large frame arrive, since
// its pings wait behind that frame.
inline constexpr MethodNumber kProgressFlag = 1;

struct ConnectionLimits {
  // Of one payload, in either direction. Sending a larger one fails that call with
  // RESOURCE_EXHAUSTED, and receiving its header ends the connection.
  size_t max_message_bytes = size_t{16} << 20;
  // A connection whose peer leaves more output than this unread is closed.
  size_t max_pending_output_bytes = size_t{64} << 20;
};

struct FrameHeader {
  FrameType type = FrameType::kPing;
  absl::StatusCode status_code = absl::StatusCode::kOk;
  MethodNumber method = 0;
  CallId call_id = kNoCallId;
  uint32_t load = 0;

  bool operator==(const FrameHeader&) const = default;
};

struct Frame {
  FrameHeader header;
  std::string_view payload;
};

// Writes kFrameHeaderBytes to `output`.
void EncodeFrameHeader(const FrameHeader& header, uint32_t payload_bytes, char* output);

// Beyond this size, an input buffer gets its largest size at once, because copying it as it grows
// would block the event loop. Its pages still become resident only with the bytes received.
inline constexpr size_t kMaxGrowingBufferBytes = size_t{256} << 10;

// Appends to a buffer that never exceeds `max_bytes`.
inline void AppendInput(std::string_view bytes, size_t max_bytes, std::string& buffer) {
  if (buffer.size() + bytes.size() > kMaxGrowingBufferBytes) buffer.reserve(max_bytes);
  buffer.append(bytes);
}

// Splits a byte stream into frames in place.
class FrameParser {
 public:
  explicit FrameParser(size_t max_payload_bytes) : max_payload_bytes_(max_payload_bytes) {}

  void set_max_payload_bytes(size_t bytes) { max_payload_bytes_ = bytes; }

  // Returns non-empty space for the next bytes of the stream, and invalidates earlier payloads.
  std::span<char> PrepareInput();
  // Declares the first `byte_count` bytes of that space as filled.
  void CommitInput(size_t byte_count);
  // Removes the last `byte_count` bytes, which must be unparsed, so that the caller can replace
  // them with their plaintext. The result is valid until PrepareInput.
  std::string_view RemoveInput(size_t byte_count);

  std::string_view GetUnparsedInput() const { return {buffer_.get() + begin_, end_ - begin_}; }

  // Returns the next frame, or std::nullopt if it is incomplete. Returns RESOURCE_EXHAUSTED for a
  // payload over the limit and INVALID_ARGUMENT for an invalid header; both are permanent.
  absl::StatusOr<std::optional<Frame>> ParseFrame();
  // Keeps the payload of the last frame valid. Null unless that is large.
  std::shared_ptr<const void> ShareLargeBuffer() const {
    return capacity_ > kMaxGrowingBufferBytes ? buffer_ : nullptr;
  }

 private:
  // Moves the unparsed bytes to the start of a new buffer.
  void ReplaceBuffer(size_t capacity);

  size_t max_payload_bytes_;
  std::shared_ptr<char[]> buffer_;
  size_t capacity_ = 0;
  // The unparsed bytes are [begin_, end_).
  size_t begin_ = 0;
  size_t end_ = 0;
  // Whether the last input filled its space.
  bool was_filled_ = false;
};

}  // namespace flashvec
