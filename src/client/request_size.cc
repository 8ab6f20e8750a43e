#include "client/request_size.h"

#include <absl/strings/str_format.h>

#include "rpc/native/frame.h"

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

}  // namespace flashvec
