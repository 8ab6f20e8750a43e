// All queries near a viral item go to the replicas of the same homes. Those nodes see the surge
// first, and name further nodes in their answers, the region's cache replicas. Any node that lacks
// blocks for the queries of a hot region copies them into its cache. See journal/hot-spots.md.
#pragma once

#include <cstdint>

#include <absl/container/flat_hash_map.h>

#include "dispatch/cache_replica_table.h"
#include "serve/peers/peer_client.h"

namespace flashvec {

// A region is a cell of a version's home table. Not thread-safe.
class HotRegionTracker {
 public:
  // Returns the queries per second that this thread receives for `region`, or 0 unless it is hot.
  double RecordQuery(uint64_t region, TimePoint now);

 private:
  struct Region {
    // Decays from `update_time`.
    double query_count = 0;
    TimePoint update_time;
  };

  absl::flat_hash_map<uint64_t, Region> regions_;
  TimePoint next_removal_time_;
};

// Returns the responsive nodes that a region needs besides `home_replicas`, if its queries keep
// `busy_node_count` nodes busy. All nodes choose the same ones, by rendezvous hashing.
NodeKeys ChooseCacheReplicas(const PeerClient& peers, uint64_t region, double busy_node_count,
                             std::span<const MemberIndex> home_replicas);

}  // namespace flashvec
