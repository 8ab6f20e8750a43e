#pragma once

#include <chrono>
#include <cstdint>

#include "util/clock.h"

namespace flashvec {

struct FleetOptions {
  // The least number of replicas of each shard, or the number of nodes if that is smaller.
  uint32_t replica_count = 2;
  // If not 0, a new build has this many shards for each node, with `replica_count` replicas.
  // Smaller shards fit on nodes of unequal size and move in smaller steps. It is 0, which lets the
  // build choose, because fewer shards keep more queries on one node (journal/shard-scheme.md).
  uint32_t shards_per_node = 0;
  // How long a node may be down before its replicas are recreated on other nodes.
  Duration node_replacement_delay = std::chrono::minutes(5);
  // How long a publication waits for the remaining live nodes once every shard has one replica and
  // a majority has finished. It waits at least as long again as that took.
  Duration straggler_timeout = std::chrono::seconds(30);
  // Unloaded versions of each model tag that stay in the object store; at least 1.
  uint32_t stored_version_count = 3;
  // Time constant of the moving average of shard load; placement ignores shorter bursts.
  Duration load_averaging_time = std::chrono::minutes(2);
  // Load below this rate moves no replica and makes no shard hot. The default is about 5% of what
  // a reference node can read.
  double min_balanced_lists_per_second = 5000;

  // The least time for which the log keeps a write. An export must be built within this time.
  Duration write_retention = std::chrono::hours(48);
  // How long the log keeps the writes that a version needs after that was last loaded.
  Duration stored_version_write_retention = std::chrono::days(7);
};

}  // namespace flashvec
