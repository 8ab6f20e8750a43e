#include "rpc/native/frame.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include <absl/strings/str_cat.h>

namespace flashvec {
namespace {

struct [[gnu::packed]] WireHeader {
  uint32_t payload_bytes;
  uint8_t type;
  uint8_t status_code;
  uint16_t method;
  uint64_t call_id;
  uint32_t load;
};
static_assert(sizeof(WireHeader) == kFrameHeaderBytes);
static_assert(std::endian::native == std::endian::little);

constexpr size_t kInitialBufferBytes = 4096;
// Limits the time of one read.
constexpr size_t kMaxInputSpaceBytes = size_t{1} << 20;

}  // namespace

void EncodeFrameHeader(const FrameHeader& header, uint32_t payload_bytes, char* output) {
  const WireHeader wire{.payload_bytes = payload_bytes,
                        .type = static_cast<uint8_t>(header.type),
                        .status_code = static_cast<uint8_t>(header.status_code),
                        .method = header.method,
                        .call_id = header.call_id,
                        .load = header.load};
  std::memcpy(output, &wire, sizeof(wire));
}

void FrameParser::ReplaceBuffer(size_t capacity) {
  auto buffer = std::make_shared_for_overwrite<char[]>(capacity);
  end_ = GetUnparsedInput().copy(buffer.get(), capacity);
  begin_ = 0;
  buffer_ = std::move(buffer);
  capacity_ = capacity;
}

std::span<char> FrameParser::PrepareInput() {
  const bool was_filled = std::exchange(was_filled_, false);
  if (capacity_ > kMaxGrowingBufferBytes && (begin_ > 0 || end_ == 0)) {
    ReplaceBuffer(std::max(kMaxGrowingBufferBytes, end_ - begin_));
  } else if (begin_ > 0) {
    std::memmove(buffer_.get(), buffer_.get() + begin_, end_ - begin_);
    end_ -= begin_;
    begin_ = 0;
  }
  // A busy connection's buffer grows, so that one read takes several answers.
  if (capacity_ < kMaxGrowingBufferBytes && (end_ == capacity_ || was_filled)) {
    ReplaceBuffer(std::max(kInitialBufferBytes, 2 * capacity_));
  } else if (end_ == capacity_) {
    WireHeader wire;
    std::memcpy(&wire, buffer_.get(), sizeof(wire));
    const size_t frame_bytes =
        kFrameHeaderBytes + std::min<size_t>(wire.payload_bytes, max_payload_bytes_);
    ReplaceBuffer(frame_bytes > capacity_ ? frame_bytes : 2 * capacity_);
  }
  return {buffer_.get() + end_, std::min(capacity_ - end_, kMaxInputSpaceBytes)};
}

void FrameParser::CommitInput(size_t byte_count) {
  end_ += byte_count;
  was_filled_ = end_ == capacity_;
}

std::string_view FrameParser::RemoveInput(size_t byte_count) {
  end_ -= byte_count;
  return {buffer_.get() + end_, byte_count};
}

absl::StatusOr<std::optional<Frame>> FrameParser::ParseFrame() {
  if (end_ - begin_ < kFrameHeaderBytes) return std::nullopt;
  WireHeader wire;
  std::memcpy(&wire, buffer_.get() + begin_, sizeof(wire));
  const auto type = static_cast<FrameType>(wire.type);
  if (type < FrameType::kHello || type > FrameType::kReject ||
      wire.status_code > static_cast<uint8_t>(absl::StatusCode::kUnauthenticated)) {
    return absl::InvalidArgumentError(
        "invalid frame header; the peer uses another protocol or other TLS settings");
  }
  const size_t payload_bytes = wire.payload_bytes;
  if (payload_bytes > max_payload_bytes_) {
    return absl::ResourceExhaustedError(absl::StrCat(
        "a message of ", payload_bytes, " bytes exceeds the limit of ", max_payload_bytes_));
  }
  if (end_ - begin_ < kFrameHeaderBytes + payload_bytes) return std::nullopt;

  const Frame frame{.header = {.type = type,
                               .status_code = static_cast<absl::StatusCode>(wire.status_code),
                               .method = wire.method,
                               .call_id = wire.call_id,
                               .load = wire.load},
                    .payload = {buffer_.get() + begin_ + kFrameHeaderBytes, payload_bytes}};
  begin_ += kFrameHeaderBytes + payload_bytes;
  return frame;
}

}  // namespace flashvec
