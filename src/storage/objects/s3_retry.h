// When a failed S3 request is sent again.
#pragma once

#include <memory>

#include <absl/status/status.h>

#include "storage/objects/object_store.h"

namespace arrow::fs {
class S3RetryStrategy;
}  // namespace arrow::fs

namespace flashvec {

// Gives a request `max_attempts`. One that the server answers with
// 503 or 429, is instead repeated for about as long as those attempts could stall, `max_attempts`
// times `timeout_seconds`.
std::shared_ptr<arrow::fs::S3RetryStrategy> CreateS3RetryStrategy(const S3Options& options);

// Whether `error` stems from a request that S3 answered with 429, 500, 502, 503 or 504, which
// concern the service and not the caller. Depends only on the
// message, so the error may have crossed a network.
bool IsS3ThrottlingError(const absl::Status& error);

}  // namespace flashvec
