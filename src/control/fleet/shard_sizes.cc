#include "control/fleet/shard_sizes.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

#include "catalog/records.h"
#include "catalog/replication/membership.h"
#include "control/fleet/placement.h"
#include "control/fleet/precise_list_space.h"

namespace flashvec {
namespace {

// The most bytes of shards that fit with `replica_count` replicas each, or with one on every node
// if there are fewer nodes.
uint64_t ComputeReplicatedCapacity(const PlacementNodes& nodes, size_t replica_count) {
  std::vector<uint64_t> node_bytes;
  for (const auto& entry : nodes) {
    if (entry.second.AcceptsReplicas()) node_bytes.push_back(ComputeMaxReplicaBytes({entry}, 1));
  }
  std::ranges::sort(node_bytes, std::greater<>());
  replica_count = std::min(replica_count, node_bytes.size());
  uint64_t remaining_bytes = std::accumulate(node_bytes.begin(), node_bytes.end(), uint64_t{0});
  uint64_t capacity_bytes = remaining_bytes;
  // The `count` largest nodes hold at most `count` replicas of a shard, and the others the rest.
  for (size_t count = 0; count < replica_count; ++count) {
    capacity_bytes = std::min(capacity_bytes, remaining_bytes / (replica_count - count));
    remaining_bytes -= node_bytes[count];
  }
  return capacity_bytes;
}

}  // namespace

ShardSizes ComputeShardSizes(const FleetOptions& options, const Catalog& catalog,
                             std::string_view index, std::string_view model_tag) {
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
  const uint64_t copy_capacity_bytes = ComputeReplicatedCapacity(nodes, options.replica_count);
  for (const auto& [name, record] : catalog.indexes) AddReplicaBytes(*record, nodes);
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  for (const auto& [node_id, node] : nodes) {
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
          .max_overlapping_bytes = version_bytes / options.replica_count,
          .max_precise_copy_bytes =
              ComputeMaxPreciseCopyBytes(catalog, index, model_tag, copy_capacity_bytes)};
}

}  // namespace flashvec
