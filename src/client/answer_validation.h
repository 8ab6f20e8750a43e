// Keeps a client from accepting an answer that ignored a field of its request.
#pragma once

#include <absl/status/status.h>

#include "flashvec/v1/search.pb.h"

namespace flashvec {

// Whether `request` has a field that changes the answer and that nodes before 0.3.0 ignore.
bool RequiresCurrentServer(const v1::SearchRequest& request);

// Returns INTERNAL for a malformed `response`, and UNAVAILABLE if its epoch or version contradicts
// `request`.
absl::Status ValidateAnswer(const v1::SearchRequest& request, const v1::SearchResponse& response);

}  // namespace flashvec
