// Designs overlapping shards, so that one shard can answer most queries alone and all shards are
// the home of equally many; see journal/shard-overlap.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "index/clustering/shard_cut.h"
#include "index/routing/shard_map.h"

namespace flashvec {

struct ShardDesignInput {
  // The weights are list counts.
  std::vector<PartitionVertex> partitions;
  // For each partition, the relative size of each of its groups.
  std::vector<std::span<const uint32_t>> group_sizes;
  // A sample of the traffic, which may be empty. The partitions' edges stand in for what it lacks.
  std::vector<HomeKey> queries;
};

// Cuts the partitions into `shard_count` disjoint shards, then adds to each shard the groups that
// the queries of that home need most, until it has `overlap` >= 1 times the mean size of a disjoint
// shard. Edges and queries must name only what exists. Deterministic.
absl::StatusOr<ShardMap::ShardManifests> DesignShards(const ShardDesignInput& input,
                                                      uint32_t shard_count, double overlap);

}  // namespace flashvec
