#include "serve/coordinator/request_validation.h"

#include <utility>

#include <absl/strings/str_format.h>

#include "index/metric.h"
#include "serve/coordinator/search.h"
#include "util/status.h"

namespace flashvec {

absl::Status ValidateSearchRequest(const pb::VersionManifest& manifest,
                                   v1::SearchRequest& request) {
  if (std::cmp_not_equal(request.query_size(), manifest.dimension())) {
    return absl::InvalidArgumentError(
        absl::StrFormat("query has dimension %d; index \"%s\" has dimension %d",
                        request.query_size(), manifest.index(), manifest.dimension()));
  }
  const pb::RecallPromise& promise = manifest.promise();
  if (request.k() < promise.min_k() || request.k() > promise.max_k()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("k is %d; the k range of index \"%s\" is %d:%d", request.k(),
                        manifest.index(), promise.min_k(), promise.max_k()));
  }
  if (std::cmp_greater(request.exclude_ids_size(), kMaxExcludeIdCount)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "exclude_ids has %d ids; the limit is %d", request.exclude_ids_size(), kMaxExcludeIdCount));
  }
  const std::span<float> query(request.mutable_query()->mutable_data(), manifest.dimension());
  return AddContext(CanonicalizeVector(manifest.metric(), query), "query");
}

}  // namespace flashvec
