// All queries near a viral item are sent or forwarded to the replicas of one home shard. Those
// replicas see the surge first, so they detect it, have other nodes cache the region, and name
// these nodes in their answers. See journal/hot-spots.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include "index/routing/router.h"
#include "serve/hot_spots/cache_replica_set.h"

namespace flashvec {

// Not thread-safe.
class HotRegionTracker {
 public:
  struct Sample {
    RegionQuery query;
    uint32_t home = 0;
    // Best first; at least one.
    std::span<const ScoredGroup> groups;
    Duration service_time{};
    // SearchRequest.candidate_node_count.
    uint32_t candidate_node_count = 0;
  };

  HotRegionTracker(EventLoop& loop, PeerClient& peers, ThreadCounters& counters)
      : loop_(loop), peers_(peers), counters_(counters) {}

  // Counts a query, and returns the keys of the cache replicas that can answer similar ones.
  std::vector<uint64_t> RecordQuery(const PinnedVersion& pinned, const Sample& sample,
                                    TimePoint now);

 private:
  // A region consists of the queries whose best groups are mostly those of its first query.
  static constexpr size_t kSignatureSize = 32;
  // Packed group ids, ascending.
  using Signature = absl::InlinedVector<uint64_t, kSignatureSize>;
  // The version's data, the home shard and the best group of the first query.
  using RegionKey = std::tuple<uint64_t, uint32_t, uint64_t>;

  struct Region {
    Signature signature;
    std::vector<float> mean_query;
    size_t query_count = 0;
    uint32_t max_k = 0;
    // The serving threads that the region keeps busy on all nodes, as of `update_time`.
    double load = 0;
    TimePoint update_time;
    std::optional<CacheReplicaSet> replicas;
  };

  Region& FindOrCreateRegion(const VersionData& version, const Sample& sample);
  static void AddToRegion(const Sample& sample, size_t max_node_count, TimePoint now,
                          Region& region);
  void RemoveIdleRegions(TimePoint now);

  EventLoop& loop_;
  PeerClient& peers_;
  ThreadCounters& counters_;
  absl::node_hash_map<RegionKey, Region> regions_;
  TimePoint next_removal_time_;
};

}  // namespace flashvec
