#include "control/fleet/shard_sizes.h"

#include <algorithm>

#include "catalog/records.h"
#include "catalog/replication/membership.h"
#include "control/fleet/placement.h"

namespace flashvec {

ShardSizes ComputeShardSizes(const FleetOptions& options, const Catalog& catalog) {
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
    nodes[node_id] = {.is_available = is_available, .capacity_bytes = node->drive_capacity_bytes()};
  }
  for (const auto& [name, index] : catalog.indexes) AddReplicaBytes(*index, nodes);
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  for (auto& [node_id, node] : nodes) {
    node.is_available |= !has_majority;
    if (!node.is_available) continue;
    capacity_bytes += node.capacity_bytes;
    free_bytes += node.capacity_bytes - std::min(node.capacity_bytes, node.assigned_bytes);
  }
  const uint32_t node_count = nodes.size();
  // A publication holds three versions, and the fourth quarter is for failures and hot shards.
  const uint64_t version_bytes = std::min(
      {capacity_bytes / 4, free_bytes / 2, node_count * ComputeMaxReplicaBytes(nodes, node_count)});
  return {.shard_count = node_count <= options.replica_count
                             ? 1
                             : node_count * std::max(options.shards_per_node, 1U),
          .node_count = options.shards_per_node == 0 ? node_count : 0,
          .replica_count = options.replica_count,
          .max_overlapping_bytes = version_bytes / options.replica_count};
}

}  // namespace flashvec
