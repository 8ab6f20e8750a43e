#include "index/clustering/shard_scheme.h"

#include <algorithm>

namespace flashvec {
namespace {

// With one node down, every request still has two nodes to choose from.
constexpr uint32_t kPreferredReplicaCount = 3;
constexpr double kMinOverlap = 1;

}  // namespace

uint32_t CountShards(uint32_t node_count, uint32_t min_replica_count) {
  return std::max(1U, node_count / std::max(min_replica_count, kPreferredReplicaCount));
}

ShardScheme ChooseShardScheme(uint32_t node_count, uint32_t min_replica_count, double copy_count) {
  if (node_count <= std::max<double>(copy_count, min_replica_count)) {
    return {.node_count = node_count};
  }
  const uint32_t shard_count = CountShards(node_count, min_replica_count);
  const double overlap = copy_count * shard_count / node_count;
  if (overlap >= kMinOverlap) return {shard_count, overlap, node_count};
  // Each node holds several shards, so that a failed node's load can pass around the ring.
  return {.shard_count = node_count, .overlap = std::max(copy_count / min_replica_count, 1.0)};
}

}  // namespace flashvec
