// Converts Arrow's errors to the project's.
#pragma once

#include <utility>

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <arrow/result.h>
#include <arrow/status.h>

namespace flashvec {

// A missing file is NOT_FOUND, any other I/O error is UNAVAILABLE, a failed allocation is
// RESOURCE_EXHAUSTED, and the rest is INVALID_ARGUMENT.
absl::Status FromArrow(const arrow::Status& status);

// Whether `status` has an operating system or S3 cause. Decoders report corrupt content as an I/O
// error too.
bool IsTransportError(const arrow::Status& status);

template <typename T>
absl::StatusOr<T> FromArrow(arrow::Result<T> result) {
  if (!result.ok()) return FromArrow(result.status());
  return std::move(result).ValueUnsafe();
}

}  // namespace flashvec
