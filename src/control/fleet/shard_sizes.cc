#include "control/fleet/shard_sizes.h"

#include <algorithm>

namespace flashvec {

ShardSizes ComputeShardSizes(const FleetOptions& options, const Catalog& catalog) {
  uint32_t node_count = 0;
  uint64_t capacity_bytes = 0;
  for (const auto& [node_id, node] : catalog.nodes) {
    // A node that is down now will probably be back while the version is served.
    if (catalog.IsNodeDraining(node_id)) continue;
    ++node_count;
    capacity_bytes += node->drive_capacity_bytes();
  }
  uint64_t free_bytes = capacity_bytes;
  for (const auto& [name, index] : catalog.indexes) {
    for (const auto& [shard_id, placement] : index->placements()) {
      free_bytes -= std::min(free_bytes, placement.list_bytes() * placement.nodes().size());
    }
  }
  // A publication holds three versions, and the fourth quarter is for failures and hot shards.
  const uint64_t version_bytes = std::min(capacity_bytes / 4, free_bytes / 2);
  return {.shard_count = node_count <= options.replica_count
                             ? 1
                             : node_count * std::max(options.shards_per_node, 1U),
          .node_count = options.shards_per_node == 0 ? node_count : 0,
          .replica_count = options.replica_count,
          .max_overlapping_bytes = version_bytes / options.replica_count};
}

}  // namespace flashvec
