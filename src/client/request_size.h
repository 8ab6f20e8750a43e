#pragma once

#include <absl/status/status.h>

#include "flashvec/v1/search.pb.h"

namespace flashvec {

// Returns INVALID_ARGUMENT if `request` may exceed a node's message limit. Both transports would
// report RESOURCE_EXHAUSTED, which callers take for overload and retry.
absl::Status ValidateRequestSize(const v1::SearchRequest& request);

}  // namespace flashvec
