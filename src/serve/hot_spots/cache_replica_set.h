// The nodes that answer the queries of one hot region besides the replicas of its home shard.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "serve/peers/peer_client.h"

namespace flashvec {

// The queries of a region: their mean, which is canonical, and their largest k.
struct RegionQuery {
  std::span<const float> vector;
  uint32_t k = 0;
};

// Asks other nodes to copy the region into their caches. Each node that has a copy is the source of
// one further copy at a time, so their number doubles with each round. Not thread-safe.
class CacheReplicaSet {
 public:
  // Orders the candidates by rendezvous hashing, so that the replicas of `home` choose the same
  // nodes without communicating, and the other homes of the same item choose different ones.
  CacheReplicaSet(EventLoop& loop, PeerClient& peers, uint32_t home);
  CacheReplicaSet(const CacheReplicaSet&) = delete;

  // Starts the copies that are needed for `node_count` cache replicas, and appends the keys of
  // those that are ready to `node_keys`.
  void Update(const PinnedVersion& pinned, const RegionQuery& query, size_t node_count,
              TimePoint now, std::vector<uint64_t>& node_keys);

 private:
  struct Candidate {
    bool IsReady(TimePoint now) const { return now < ready_until; }

    MemberIndex member = kLocalMember;
    uint64_t node_key = 0;
    TimePoint ready_until;
    TimePoint excluded_until;
    TimePoint next_copy_time;
    // Set during a first copy. kLocalMember stands for any replica of the home.
    std::optional<MemberIndex> source;
    Task<> copy;
  };

  bool IsUsable(const Candidate& candidate, TimePoint now) const;
  std::optional<MemberIndex> FindIdleSource(size_t home_replica_count, TimePoint now) const;
  // Uses `pinned` and `query` only until it returns.
  Task<> RequestCopy(const PinnedVersion& pinned, const RegionQuery& query, Candidate& candidate);

  EventLoop& loop_;
  PeerClient& peers_;
  const uint32_t home_;
  // Never resized, because each copy refers to its element.
  std::vector<Candidate> candidates_;
};

}  // namespace flashvec
