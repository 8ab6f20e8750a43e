#pragma once

#include <memory>
#include <span>
#include <vector>

#include "serve/peers/peer_client.h"
#include "serve/shard/group_cache.h"

namespace flashvec {

// Finds group blocks in this node's shards or its cache, or copies them from another node. Blocks
// are immutable, so a copy needs no invalidation. Not thread-safe.
class GroupLoader {
 public:
  struct Groups {
    // In any order, and valid while this object and the pinned version exist.
    std::vector<const GroupBlock*> blocks;
    std::vector<GroupId> missing_ids;

    GroupCacheReader cached_blocks;
    std::vector<std::unique_ptr<GroupBlock>> fetched_blocks;
  };

  // `cache` may be null.
  GroupLoader(EventLoop& loop, GroupCache* cache, PeerClient& peers, ThreadCounters& counters)
      : loop_(loop), cache_(cache), peers_(peers), counters_(counters) {}

  // The blocks are in the order of `ids` if none is missing.
  Groups FindGroups(const ShardScope& scope, std::span<const GroupId> ids) const;

  // Adds the blocks of `ids` to the cache, and to `groups`.
  Task<absl::Status> FetchGroups(ShardScope scope, std::span<const GroupId> ids, Groups& groups);

 private:
  EventLoop& loop_;
  GroupCache* const cache_;
  PeerClient& peers_;
  ThreadCounters& counters_;
};

}  // namespace flashvec
