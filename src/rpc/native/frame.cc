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
// A busy connection's buffer grows to this size, so that one read takes several answers.
constexpr size_t kBusyBufferBytes = size_t{256} << 10;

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

std::span<char> FrameParser::PrepareInput() {
  const bool was_filled = std::exchange(was_filled_, false);
  if (begin_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= begin_;
    begin_ = 0;
  }
  if (end_ == buffer_.size() || (was_filled && buffer_.size() < kBusyBufferBytes)) {
    buffer_.resize(std::max(kInitialBufferBytes, 2 * buffer_.size()));
  } else if (end_ == 0 && buffer_.size() > kBusyBufferBytes) {
    buffer_ = std::vector<char>(kBusyBufferBytes);
  }
  return std::span(buffer_).subspan(end_);
}

void FrameParser::CommitInput(size_t byte_count) {
  end_ += byte_count;
  was_filled_ = end_ == buffer_.size();
}

std::string_view FrameParser::RemoveInput(size_t byte_count) {
  end_ -= byte_count;
  return {buffer_.data() + end_, byte_count};
}

absl::StatusOr<std::optional<Frame>> FrameParser::ParseFrame() {
  if (end_ - begin_ < kFrameHeaderBytes) return std::nullopt;
  WireHeader wire;
  std::memcpy(&wire, buffer_.data() + begin_, sizeof(wire));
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
                    .payload = {buffer_.data() + begin_ + kFrameHeaderBytes, payload_bytes}};
  begin_ += kFrameHeaderBytes + payload_bytes;
  return frame;
}

}  // namespace flashvec
