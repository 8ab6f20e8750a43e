#include "serve/state/readiness_tracker.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_format.h>

#include "catalog/readiness.h"
#include "catalog/records.h"

namespace flashvec {
namespace {

struct ServedVersion {
  const pb::IndexRecord* index = nullptr;
  uint64_t version = 0;
};

std::vector<ServedVersion> ListServedVersions(const Catalog& catalog) {
  std::vector<ServedVersion> versions;
  for (const auto& [name, index] : catalog.indexes) {
    for (const auto& [model_tag, tag] : index->tags()) {
      if (tag.current_version() != 0) versions.push_back({&*index, tag.current_version()});
    }
  }
  return versions;
}

// A degraded shard is not missing, since the node still answers from it or from another replica.
std::vector<uint64_t> ListMissingItems(const pb::NodeRecord& node, const ServedVersion& served,
                                       bool includes_shards) {
  std::vector<uint64_t> item_ids =
      ListVersionItems(*served.index, GetManifestId(*served.index, served.version));
  std::erase_if(item_ids, [&](uint64_t item_id) { return IsItemReady(node, item_id); });
  if (!includes_shards) return item_ids;
  for (const uint64_t shard_id : ListAssignedShardIds(*served.index, served.version, node.id())) {
    if (!HasLoadedItem(node, shard_id)) item_ids.push_back(shard_id);
  }
  return item_ids;
}

size_t CountIncompleteVersions(const pb::NodeRecord& node,
                               std::span<const ServedVersion> versions) {
  return std::ranges::count_if(versions, [&](const ServedVersion& served) {
    return !ListMissingItems(node, served, /*includes_shards=*/true).empty();
  });
}

// The comparison of the counts leaves at least one node ready.
bool HasMoreCompletePeer(const Catalog& catalog, const pb::NodeRecord& node,
                         std::span<const ServedVersion> versions,
                         std::span<const uint64_t> missing_ids) {
  const size_t incomplete_count = CountIncompleteVersions(node, versions);
  return std::ranges::any_of(catalog.nodes, [&](const auto& entry) {
    const pb::NodeRecord& peer = *entry.second;
    return entry.first != node.id() && catalog.IsNodeAvailable(entry.first) &&
           std::ranges::any_of(missing_ids, [&](uint64_t id) { return IsItemReady(peer, id); }) &&
           CountIncompleteVersions(peer, versions) < incomplete_count;
  });
}

}  // namespace

absl::Status ReadinessTracker::CheckLoadedItems(const Catalog& catalog,
                                                const pb::NodeRecord& local_record) {
  const std::vector<ServedVersion> versions = ListServedVersions(catalog);
  const std::set<std::string> previous_indexes = std::exchange(incomplete_indexes_, {});
  absl::Status first_error;
  absl::Status loading_error;
  std::vector<uint64_t> missing_ids;
  bool has_complete_version = versions.empty();
  for (const ServedVersion& served : versions) {
    const std::string& name = served.index->name();
    const bool includes_shards = !has_started_ || previous_indexes.contains(name);
    const std::vector<uint64_t> item_ids = ListMissingItems(local_record, served, includes_shards);
    has_complete_version |= item_ids.empty();
    if (item_ids.empty()) continue;
    if (includes_shards) incomplete_indexes_.insert(name);
    missing_ids.insert(missing_ids.end(), item_ids.begin(), item_ids.end());
    const absl::Status failure = FindLoadFailure(local_record, item_ids);
    const absl::Status error = absl::UnavailableError(
        failure.ok() ? absl::StrFormat(
                           "this node has not yet loaded version %d of index \"%s\" and its shards",
                           served.version, name)
                     : absl::StrFormat("version %d of index \"%s\" is not ready on %s",
                                       served.version, name, failure.message()));
    first_error.Update(error);
    if (failure.ok()) loading_error.Update(error);
  }
  if (!has_started_ && !loading_error.ok()) return loading_error;
  // While etcd is down, the records of the peers do not show that they have the same fault. Nor
  // does this node's, so a running node compares that one.
  const pb::NodeRecord* registered = catalog.FindNode(local_record.id());
  const pb::NodeRecord& compared =
      has_started_ && registered != nullptr ? *registered : local_record;
  if (!first_error.ok() && HasMoreCompletePeer(catalog, compared, versions, missing_ids)) {
    return first_error;
  }
  if (!has_complete_version) return first_error;
  has_started_ = true;
  return absl::OkStatus();
}

}  // namespace flashvec
