#pragma once

#include <array>

#include <absl/algorithm/container.h>
#include <absl/status/status.h>

#include "client/client.h"
#include "rpc/retryable.h"

namespace flashvec {

// `Result` is SearchResult, GetResult or WriteResult. A code that ErrorCode lacks becomes
// kInternal.
template <typename Result = SearchResult>
Result CreateErrorResult(const absl::Status& error) {
  using enum ErrorCode;
  constexpr std::array kPublicCodes = {
      kCancelled,   kUnknown,          kInvalidArgument,   kDeadlineExceeded,
      kNotFound,    kPermissionDenied, kResourceExhausted, kFailedPrecondition,
      kUnavailable, kUnauthenticated};
  const auto code = static_cast<ErrorCode>(error.code());
  return {.code = absl::c_contains(kPublicCodes, code) ? code : kInternal,
          .error_message = std::string(error.message()),
          .is_retryable = CanRetrySucceed(error)};
}

}  // namespace flashvec
