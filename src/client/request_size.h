#pragma once

#include <absl/status/status.h>

#include "flashvec/v1/search.pb.h"

namespace flashvec {

// Returns INVALID_ARGUMENT if `request` may exceed a node's message limit. Both transports would
// report RESOURCE_EXHAUSTED, which callers take for overload and retry.
absl::Status ValidateRequestSize(const v1::SearchRequest& request);

// The same for a write with `row_count` ids and `byte_count` serialized bytes.
absl::Status ValidateWriteSize(size_t row_count, size_t byte_count);

}  // namespace flashvec
