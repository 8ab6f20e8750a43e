// Keeps a client from accepting an answer that ignored a field of its request.
#pragma once

#include <absl/status/status.h>

#include "flashvec/v1/search.pb.h"

namespace flashvec {

// Returns INTERNAL for a malformed `response`, and UNAVAILABLE if its epoch, revision or version
// contradicts `request`.
absl::Status ValidateAnswer(const v1::SearchRequest& request, const v1::SearchResponse& response);

}  // namespace flashvec
