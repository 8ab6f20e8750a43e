// Shards follow the geometry, so all queries near a viral item need the same few nodes. Every
// coordinator therefore counts the remote blocks that its queries use, copies the hot ones into
// its cache, and then runs those shard requests itself. See journal/hot-spots.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "serve/peers/block_fetch.h"
#include "serve/peers/replica_call.h"
#include "serve/thread_context.h"

namespace flashvec {

// Not thread-safe.
class HotSpotTakeover {
 public:
  explicit HotSpotTakeover(ThreadContext& context) : context_(context) {}

  // Records that a query needs `block_ids` and decides whether this node may process them. If they
  // are mostly hot but not yet cached, it starts to fetch them for later queries.
  LocalExecution RouteBlocks(const ShardScope& scope, BlockKind kind,
                             std::span<const uint64_t> block_ids, TimePoint now);

 private:
  struct Prefetch {
    ShardScope scope;
    BlockKind kind = BlockKind::kList;
    std::vector<uint64_t> remaining_ids;
    std::optional<BlockFetch> fetch;
  };

  void StartPrefetch(const ShardScope& scope, BlockKind kind);
  void FetchNextChunk(CacheKey key);

  ThreadContext& context_;
  std::vector<uint64_t> missing_ids_;
  // At most one for each version, kind and shard.
  absl::node_hash_map<CacheKey, Prefetch> prefetches_;
};

}  // namespace flashvec
