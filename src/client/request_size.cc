#include "client/request_size.h"

#include <absl/strings/str_format.h>

#include "rpc/native/frame.h"
#include "rpc/write_limits.h"

namespace flashvec {
namespace {

// For the scalar fields that each attempt sets, such as `timeout_us`.
constexpr size_t kReservedBytes = 256;
constexpr size_t kMaxRequestBytes = ConnectionLimits().max_message_bytes - kReservedBytes;

}  // namespace

absl::Status ValidateRequestSize(const v1::SearchRequest& request) {
  if (request.ByteSizeLong() <= kMaxRequestBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "the request, with dimension %d and %d exclude_ids, exceeds the limit of %d bytes",
      request.query_size(), request.exclude_ids_size(), kMaxRequestBytes));
}

absl::Status ValidateWriteSize(size_t row_count, size_t byte_count) {
  constexpr size_t kMaxBytes = kMaxWriteRequestBytes - kReservedBytes;
  if (row_count > kMaxWriteRowCount) {
    return absl::InvalidArgumentError(
        absl::StrFormat("ids has %d rows; a call takes at most %d", row_count, kMaxWriteRowCount));
  }
  if (byte_count <= kMaxBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "the %d rows have %d bytes; a call takes at most %d", row_count, byte_count, kMaxBytes));
}

}  // namespace flashvec
