#include "control/fleet/replica_retirement.h"

#include <algorithm>
#include <string>

#include "catalog/readiness.h"
#include "catalog/records.h"

namespace flashvec {

bool MustAwaitReplacements(const pb::IndexRecord& index, uint64_t version,
                           const pb::ShardPlacement& placement, const Catalog& catalog) {
  const std::string& model_tag = index.versions().at(version).summary().model_tag();
  if (FindCurrentVersion(index, model_tag) == version || placement.retiring_nodes().empty()) {
    return true;
  }
  const uint64_t manifest_id = GetManifestId(index, version);
  return std::ranges::any_of(placement.retiring_nodes(), [&](const std::string& node_id) {
    if (!catalog.IsNodeAvailable(node_id)) return true;
    const absl::Status failure = FindLoadFailure(*catalog.FindNode(node_id), {&manifest_id, 1});
    return failure.ok() || absl::IsUnavailable(failure);
  });
}

}  // namespace flashvec
