// Combines the catalog with what this node has loaded. Does no I/O.
#pragma once

#include <string_view>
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
};

// Returns `update`, except for what etcd must have lost: no record goes back to an earlier one, an
// index record never disappears, and a node's record stays while a placement names the node.
Catalog MergeCatalogs(const Catalog& previous, Catalog update);

// What `catalog` requires of every node, most urgent first.
std::vector<pb::ObjectRef> ListRequiredDenylists(const Catalog& catalog);
std::vector<pb::ObjectRef> ListRequiredManifests(const Catalog& catalog);

ShardAssignments ListAssignedShards(const Catalog& catalog, std::string_view node_id,
                                    const ObjectLoader<VersionData>::Entries& versions);

// Adds to `record` the epochs, and the assigned items that are loaded or failing. A failure is
// persistent if it has lasted for `persistent_failure_time`.
void RecordLoadedState(const Catalog& catalog, const LoadedState& state,
                       Duration persistent_failure_time, pb::NodeRecord& record);

// `local_record` is this node's latest record, which `catalog` may not have yet. `previous` gives
// the generation and the member indices, and must have this node as kLocalMember.
ServingView BuildView(const ServingView& previous, const Catalog& catalog, const LoadedState& state,
                      const pb::NodeRecord& local_record);

}  // namespace flashvec
