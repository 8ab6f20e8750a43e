// Whether repeating an unchanged request can succeed. Every transport reports it with an error.
#pragma once

#include <string_view>

#include <absl/status/status.h>
#include <absl/strings/cord.h>

namespace flashvec {

inline constexpr std::string_view kNotRetryablePayloadName = "flashvec/not_retryable";

// For RESOURCE_EXHAUSTED that the request causes by itself, even on an idle cluster.
inline absl::Status MarkNotRetryable(absl::Status error) {
  error.SetPayload(kNotRetryablePayloadName, absl::Cord());
  return error;
}

inline bool IsMarkedNotRetryable(const absl::Status& error) {
  return error.GetPayload(kNotRetryablePayloadName).has_value();
}

// A write or a command must be repeated with the same request id.
inline bool CanRetrySucceed(const absl::Status& error) {
  return (absl::IsUnavailable(error) || absl::IsDeadlineExceeded(error) || absl::IsUnknown(error) ||
          absl::IsAborted(error) || absl::IsResourceExhausted(error)) &&
         !IsMarkedNotRetryable(error);
}

}  // namespace flashvec
