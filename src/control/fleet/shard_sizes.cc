#include "control/fleet/shard_sizes.h"

#include <algorithm>

#include "catalog/records.h"
#include "catalog/replication/membership.h"
#include "control/fleet/drive_quota.h"

namespace flashvec {

PlacementNodes ListExpectedNodes(const FleetOptions& options, const Catalog& catalog) {
  // Without a majority, nothing is published until the others return.
  const bool has_majority = HasQuorum(*catalog.cluster, Quorum::kWrite, [&](const std::string& id) {
    return catalog.IsNodeAvailable(id);
  });
  PlacementNodes nodes;
  for (const auto& [node_id, node] : catalog.nodes) {
    // A member that went down only recently will probably be back while the version is served.
    const bool may_return = ContainsNode(catalog.cluster->members(), node_id) &&
                            (!has_majority || GetDownDuration(*catalog.cluster, node_id) <
                                                  options.node_replacement_delay);
    const bool is_available = catalog.IsNodeAvailable(node_id);
    if (catalog.IsNodeDraining(node_id) || (!is_available && !may_return)) continue;
    nodes[node_id] = {.is_available = is_available || !has_majority,
                      .capacity_bytes = node->drive_capacity_bytes()};
  }
  return nodes;
}

ShardSizes ComputeShardSizes(const FleetOptions& options, const Catalog& catalog,
                             std::string_view index, std::string_view model_tag) {
  const PlacementNodes nodes = ListExpectedNodes(options, catalog);
  const uint32_t node_count = nodes.size();
  const DriveQuotas quotas(catalog, nodes, options.replica_count);
  return {
      .shard_count = node_count <= options.replica_count
                         ? 1
                         : node_count * std::max(options.shards_per_node, 1U),
      .node_count = options.shards_per_node == 0 ? node_count : 0,
      .replica_count = options.replica_count,
      .max_overlapping_bytes = quotas.ComputeBuildBytes(index, model_tag) / options.replica_count};
}

}  // namespace flashvec
