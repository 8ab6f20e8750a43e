// Designs overlapping shards, so that one shard can answer most queries alone and all shards are
// the home of equally many; see journal/shard-overlap.md.
#pragma once

#include <cstdint>
#include <span>

#include <absl/status/statusor.h>

#include "index/clustering/shard_cut.h"
#include "index/routing/shard_map.h"

namespace flashvec {

// Cuts `partitions` into `shard_count` disjoint shards, then adds to each shard the partitions that
// the queries of that home need most, until it has `overlap` >= 1 times the mean weight of a
// disjoint shard.
//
// `queries` is a sample of the traffic and may be empty. The edges of `partitions` stand in for the
// queries that a sample lacks. Both must name only existing partitions. Deterministic.
absl::StatusOr<ShardMap::ShardManifests> DesignShards(std::span<const PartitionVertex> partitions,
                                                      std::span<const HomeKey> queries,
                                                      uint32_t shard_count, double overlap);

}  // namespace flashvec
