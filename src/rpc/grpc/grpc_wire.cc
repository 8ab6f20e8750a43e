#include "rpc/grpc/grpc_wire.h"

#include <endian.h>

#include <cstdint>
#include <cstring>

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include "util/utf8.h"

#include "rpc/retryable.h"

namespace flashvec {
namespace {

constexpr Duration kMaxTimeout = std::chrono::years(1);

std::optional<Duration> ParseTimeoutUnit(char unit) {
  switch (unit) {
    case 'H':
      return std::chrono::hours(1);
    case 'M':
      return std::chrono::minutes(1);
    case 'S':
      return std::chrono::seconds(1);
    case 'm':
      return std::chrono::milliseconds(1);
    case 'u':
      return std::chrono::microseconds(1);
    case 'n':
      return std::chrono::nanoseconds(1);
    default:
      return std::nullopt;
  }
}

}  // namespace

char* AppendGrpcMessage(size_t message_bytes, std::string& output) {
  const size_t offset = output.size();
  output.resize(offset + kGrpcPrefixBytes + message_bytes);
  const uint32_t length = htobe32(static_cast<uint32_t>(message_bytes));
  std::memcpy(&output[offset + 1], &length, sizeof(length));
  return &output[offset + kGrpcPrefixBytes];
}

absl::StatusOr<std::optional<std::string_view>> ParseGrpcMessage(std::string_view input,
                                                                 size_t max_message_bytes) {
  if (input.size() < kGrpcPrefixBytes) return std::nullopt;
  if (input[0] != 0) return absl::UnimplementedError("compressed requests are not supported");
  uint32_t length = 0;
  std::memcpy(&length, &input[1], sizeof(length));
  length = be32toh(length);
  if (length > max_message_bytes) {
    return MarkNotRetryable(absl::ResourceExhaustedError(absl::StrFormat(
        "a message of %d bytes exceeds the limit of %d", length, max_message_bytes)));
  }
  if (input.size() < kGrpcPrefixBytes + length) return std::nullopt;
  return input.substr(kGrpcPrefixBytes, length);
}

std::optional<Duration> ParseGrpcTimeout(std::string_view header) {
  uint32_t count = 0;
  if (!absl::SimpleAtoi(header.substr(0, header.size() - 1), &count)) return std::nullopt;
  const std::optional<Duration> unit = ParseTimeoutUnit(header.back());
  if (!unit || count > kMaxTimeout / *unit) return std::nullopt;
  return count * *unit;
}

std::string EncodeGrpcStatusMessage(std::string_view message) {
  std::string header;
  for (const unsigned char byte : SanitizeMessage(message, "\r\n")) {
    // Spaces are encoded too, because HTTP/2 forbids them at both ends of a value.
    if (byte > ' ' && byte <= '~' && byte != '%') {
      header.push_back(static_cast<char>(byte));
    } else {
      absl::StrAppendFormat(&header, "%%%02X", byte);
    }
  }
  return header;
}

}  // namespace flashvec
