// Divides a fleet's drive space between the copies inside the lists, which save reads, and the
// overlap and replicas of the shards, which save calls; see journal/list-copies.md.
#pragma once

#include <cstdint>

namespace flashvec {

struct CopyCostInputs {
  // At least 1.
  uint32_t node_count = 1;
  uint32_t min_replica_count = 1;
  // For all replicas.
  double available_bytes = 0;
  // The size of the index is `hot_bytes_per_copy` times ClusteringOptions::copies, plus the lists
  // that few queries read.
  double hot_bytes_per_copy = 0;
  double cold_bytes = 0;
  // The hot lists of the partitions in which a mean query has results.
  double visited_bytes_per_copy = 0;
  // Each query then also searches the written rows of every shard.
  bool receives_writes = false;
};

// Returns the ClusteringOptions::copies, up to `max_copies`, with the lowest estimated cost of a
// query in the shards that ChooseShardScheme then selects. Returns `min_copies` unless more are
// clearly cheaper.
double ChooseCheapestCopies(const CopyCostInputs& inputs, double min_copies, double max_copies);

}  // namespace flashvec
