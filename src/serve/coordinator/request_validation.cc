#include "serve/coordinator/request_validation.h"

#include <utility>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "index/metric.h"
#include "index/recall_promise.h"
#include "rpc/query_vectors.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The results that one vector of a request typically contributes.
struct VectorK {
  std::string_view name;
  uint32_t value;
};

VectorK GetVectorK(const v1::SearchRequest& request) {
  const uint32_t vector_count = GetVectorCount(request);
  const uint32_t even_share = (request.k() + vector_count - 1) / vector_count;
  if (request.k_per_vector() > 0 && request.k_per_vector() <= even_share) {
    return {"k_per_vector", request.k_per_vector()};
  }
  return {vector_count > 1 ? "k / vector_count" : "k", even_share};
}

absl::Status CheckExclusionsBelowRange(const pb::VersionManifest& manifest,
                                       const v1::SearchRequest& request, VectorK k) {
  if (k.value >= manifest.promise().min_k()) return absl::OkStatus();
  uint64_t max_count = kMaxExcludeIdCount;
  for (const pb::ExclusionLimit& limit : manifest.recall_report().exclusion_limits()) {
    if (limit.k() == 0 || limit.k() > k.value) break;
    max_count = uint64_t{limit.max_excluded_ids()} * k.value / limit.k();
  }
  if (std::cmp_less_equal(request.exclude_ids_size(), max_count)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("exclude_ids has %d ids; at %s = %d, index \"%s\" keeps its recall target "
                      "with up to %d, so build it with a --k-range that includes k",
                      request.exclude_ids_size(), k.name, k.value, manifest.index(), max_count));
}

}  // namespace

absl::Status ValidateSearchRequest(const pb::VersionManifest& manifest,
                                   v1::SearchRequest& request) {
  RETURN_IF_ERROR(CheckVectorCount(request));
  if (const size_t dimension = GetQueryVector(request, 0).size();
      dimension != manifest.dimension()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("query has dimension %d; index \"%s\" has dimension %d", dimension,
                        manifest.index(), manifest.dimension()));
  }
  const pb::RecallPromise& promise = manifest.promise();
  if (request.k() == 0 || request.k() > promise.max_k()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("k is %d; the k range of index \"%s\" is %d:%d", request.k(),
                        manifest.index(), promise.min_k(), promise.max_k()));
  }
  if (request.k_per_vector() > promise.max_k()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "k_per_vector is %d; the k range of index \"%s\" is %d:%d", request.k_per_vector(),
        manifest.index(), promise.min_k(), promise.max_k()));
  }
  if (request.group_by().empty() != (request.max_per_group() == 0)) {
    return absl::InvalidArgumentError(
        "a group cap needs both group_by and a positive max_per_group");
  }
  const VectorK vector_k = GetVectorK(request);
  if (const uint32_t max_refused_k = manifest.recall_report().max_refused_k();
      vector_k.value <= max_refused_k) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s is %d; index \"%s\" misses its recall target for k up to %d, so build it with a "
        "--k-range that includes k instead of %d:%d",
        vector_k.name, vector_k.value, manifest.index(), max_refused_k, promise.min_k(),
        promise.max_k()));
  }
  const uint32_t max_excluded_ids =
      promise.has_max_excluded_ids() ? promise.max_excluded_ids() : kMaxCalibratedExcludeIdCount;
  if (std::cmp_greater(request.exclude_ids_size(), max_excluded_ids)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "exclude_ids has %d ids; the limit is %d, the --max-excluded-ids of index \"%s\"",
        request.exclude_ids_size(), max_excluded_ids, manifest.index()));
  }
  RETURN_IF_ERROR(CheckExclusionsBelowRange(manifest, request, vector_k));
  const size_t vector_count = GetVectorCount(request);
  for (size_t i = 0; i < vector_count; ++i) {
    float* vector = request.mutable_query()->mutable_data() + i * manifest.dimension();
    RETURN_IF_ERROR(
        AddContext(CanonicalizeVector(manifest.metric(), {vector, manifest.dimension()}),
                   vector_count > 1 ? absl::StrCat("query vector ", i) : "query"));
  }
  return absl::OkStatus();
}

}  // namespace flashvec
