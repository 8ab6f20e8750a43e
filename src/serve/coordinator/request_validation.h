#pragma once

#include <absl/status/status.h>

#include "flashvec/internal/manifest.pb.h"
#include "flashvec/v1/search.pb.h"

namespace flashvec {

// Returns INVALID_ARGUMENT, naming the field and its value, unless the version can answer
// `request`. Canonicalizes the query vector in place.
absl::Status ValidateSearchRequest(const pb::VersionManifest& manifest, v1::SearchRequest& request);

}  // namespace flashvec
