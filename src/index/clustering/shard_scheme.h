// Divides a version's drive space between overlap and replicas; see journal/shard-scheme.md.
#pragma once

#include <cstdint>

namespace flashvec {

struct ShardScheme {
  // 0 leaves the number to the controller's configuration.
  uint32_t GetReplicaCount(uint32_t shard) const {
    return node_count / shard_count + (shard < node_count % shard_count ? 1 : 0);
  }

  // The share of the queries that gives all replicas equal load.
  double GetLoadShare(uint32_t shard) const {
    return node_count == 0 ? 1.0 / shard_count : 1.0 * GetReplicaCount(shard) / node_count;
  }

  // At most 65,536.
  uint32_t shard_count = 1;
  // The total size of the shards, as a multiple of the index's. At least 1.
  double overlap = 1;
  // If not 0, each of this many nodes holds one shard.
  uint32_t node_count = 0;
};

// The number of shards, at least 1, if each node holds one.
uint32_t CountShards(uint32_t node_count, uint32_t min_replica_count);

// Returns the best scheme for `node_count` >= 1 nodes that together may hold `copy_count` times the
// index, or `min_replica_count` times if that is more.
ShardScheme ChooseShardScheme(uint32_t node_count, uint32_t min_replica_count, double copy_count);

}  // namespace flashvec
