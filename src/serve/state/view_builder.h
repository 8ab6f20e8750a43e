// Combines the catalog with what this node has loaded. Does no I/O.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/denylist.h"
#include "serve/state/object_loader.h"
#include "serve/state/serving_view.h"
#include "serve/state/shard_loader.h"
#include "serve/state/version_data.h"

namespace flashvec {

struct LoadedState {
  ObjectLoader<Denylist>::Entries denylists;
  ObjectLoader<VersionData>::Entries versions;
  ShardAssignments assignments;
  ShardStatuses shards;
  // By the keys of `versions`.
  std::map<uint64_t, std::shared_ptr<const DeltaFollower>> deltas;
  // Likewise: the result of CheckFreshness for the `deltas` that fail it.
  std::map<uint64_t, absl::Status> stale_versions;
  // See ServingView.
  std::vector<std::pair<std::string, uint64_t>> unreadable_logs;
};

bool IsCurrentVersion(const pb::IndexRecord& index, uint64_t version);

// Returns `update` with `records` in place of its own, and with the node records of
// `previous` that etcd must have lost: none goes back to an earlier one, and none disappears while
// its node is a member or holds a replica.
Catalog MergeCatalogs(const Catalog& previous, Catalog update, const CatalogRecords& records);

// What `catalog` requires of every node, most urgent first.
std::vector<pb::ObjectRef> ListRequiredDenylists(const Catalog& catalog);
std::vector<pb::ObjectRef> ListRequiredManifests(const Catalog& catalog);

ShardAssignments ListAssignedShards(const Catalog& catalog, std::string_view node_id,
                                    const ObjectLoader<VersionData>::Entries& versions);

// Adds to `record` the assigned items that are loaded or failing. A failure is
// persistent if it has lasted for `persistent_failure_time`.
void RecordLoadedState(const LoadedState& state, Duration persistent_failure_time,
                       pb::NodeRecord& record);

// Updates `view`, which was built with `denylists`, for the result of ListRecentDenials.
ServingView ApplyRecentDenials(ServingView view, std::span<const pb::IndexRecord* const> indexes,
                               const ObjectLoader<Denylist>::Entries& denylists);

// `local_record` is this node's latest record, which `catalog` may not have yet. `previous` gives
// the generation and the member indices, and must have this node as kLocalMember. With
// `are_node_records_stale`, every assigned replica is a fallback, whatever its record says.
ServingView BuildView(const ServingView& previous, const Catalog& catalog, const LoadedState& state,
                      const pb::NodeRecord& local_record, bool are_node_records_stale = false);

}  // namespace flashvec
