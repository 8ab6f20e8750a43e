#include "serve/coordinator/request_validation.h"

#include <utility>

#include <absl/strings/str_format.h>

#include "index/metric.h"
#include "index/recall_promise.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::Status CheckExclusionsBelowRange(const pb::VersionManifest& manifest,
                                       const v1::SearchRequest& request) {
  if (request.k() >= manifest.promise().min_k()) return absl::OkStatus();
  uint64_t max_count = kMaxExcludeIdCount;
  for (const pb::ExclusionLimit& limit : manifest.recall_report().exclusion_limits()) {
    if (limit.k() == 0 || limit.k() > request.k()) break;
    max_count = uint64_t{limit.max_excluded_ids()} * request.k() / limit.k();
  }
  if (std::cmp_less_equal(request.exclude_ids_size(), max_count)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("exclude_ids has %d ids; at k = %d, index \"%s\" keeps its recall target "
                      "with up to %d, so build it with a --k-range that includes k",
                      request.exclude_ids_size(), request.k(), manifest.index(), max_count));
}

}  // namespace

absl::Status ValidateSearchRequest(const pb::VersionManifest& manifest,
                                   v1::SearchRequest& request) {
  if (request.vector_count() > 1 || request.k_per_vector() > 0 || !request.group_by().empty() ||
      request.max_per_group() > 0 || !request.return_attributes().empty() ||
      request.has_query_id()) {
    return absl::UnimplementedError(
        "vector_count, k_per_vector, group_by, max_per_group, return_attributes and query_id are "
        "not implemented");
  }
  if (std::cmp_not_equal(request.query_size(), manifest.dimension())) {
    return absl::InvalidArgumentError(
        absl::StrFormat("query has dimension %d; index \"%s\" has dimension %d",
                        request.query_size(), manifest.index(), manifest.dimension()));
  }
  const pb::RecallPromise& promise = manifest.promise();
  if (request.k() == 0 || request.k() > promise.max_k()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("k is %d; the k range of index \"%s\" is %d:%d", request.k(),
                        manifest.index(), promise.min_k(), promise.max_k()));
  }
  if (const uint32_t max_refused_k = manifest.recall_report().max_refused_k();
      request.k() <= max_refused_k) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "k is %d; index \"%s\" misses its recall target for k up to %d, so build it with a "
        "--k-range that includes k instead of %d:%d",
        request.k(), manifest.index(), max_refused_k, promise.min_k(), promise.max_k()));
  }
  const uint32_t max_excluded_ids =
      promise.has_max_excluded_ids() ? promise.max_excluded_ids() : kMaxExcludeIdCount;
  if (std::cmp_greater(request.exclude_ids_size(), max_excluded_ids)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "exclude_ids has %d ids; the limit is %d, the --max-excluded-ids of index \"%s\"",
        request.exclude_ids_size(), max_excluded_ids, manifest.index()));
  }
  RETURN_IF_ERROR(CheckExclusionsBelowRange(manifest, request));
  const std::span<float> query(request.mutable_query()->mutable_data(), manifest.dimension());
  return AddContext(CanonicalizeVector(manifest.metric(), query), "query");
}

}  // namespace flashvec
