#include "serve/peers/shard_scope.h"

#include <utility>
#include <vector>

#include <absl/strings/str_format.h>

#include "serve/delta/version_delta.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The RAM of the rows that one filter looks up, and that of a row without its vector.
constexpr uint64_t kMaxLookupBytes = uint64_t{128} << 20;
constexpr uint64_t kLookupOverheadBytes = 128;

}  // namespace

uint64_t PinnedVersion::GetRevision() const {
  return delta != nullptr && delta->revision > 0 ? delta->revision : index->min_revision;
}

void PinnedVersion::DescribeAnswer(v1::SearchResponse& response) const {
  response.set_version(data().version());
  response.set_epoch(index->epoch);
  response.set_denylist_revision(index->denylist_revision);
  response.set_revision(GetRevision());
  response.set_has_signed_ids(data().manifest().has_signed_ids() ||
                              (delta != nullptr && delta->has_signed_ids));
}

absl::StatusOr<std::unique_ptr<const CodeFilter>> PinnedVersion::CompileFilter(
    const v1::Filter& filter, const pb::ShardRequest* request) const {
  if (filter.conditions().empty()) return nullptr;
  const AttributeColumns& columns = data().codec().ToProto().attributes();
  ASSIGN_OR_RETURN(CodeFilter result, CodeFilter::Compile(columns, filter));
  if (delta != nullptr && request == nullptr) {
    const pb::VersionManifest& manifest = data().manifest();
    const uint64_t row_bytes = sizeof(float) * manifest.dimension() + kLookupOverheadBytes;
    // A search must not depend on the store.
    const uint64_t max_lookup_count =
        manifest.id_index().is_on_drives() ? kMaxLookupBytes / row_bytes : 0;
    result.PlanForUpdates(columns, delta->updates, delta->revision, manifest.vector_count(),
                          max_lookup_count);
  } else if (delta != nullptr) {
    if (std::cmp_not_equal(request->updated_shares_size(), result.conditions().size())) {
      return absl::InvalidArgumentError(absl::StrFormat("updated_shares has %d values; expected %d",
                                                        request->updated_shares_size(),
                                                        result.conditions().size()));
    }
    result.ApplyUpdates(columns, delta->updates, request->revision(), request->updated_shares());
  }
  return std::make_unique<const CodeFilter>(std::move(result));
}

}  // namespace flashvec
