// Lets a coordinator run the requests for another node's shard itself when it has their blocks. It
// also counts the remote blocks that its queries use and copies the hot ones, which spreads a hot
// spot whose clients do not route their queries. See journal/hot-spots.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "serve/calls/chunked_fetch.h"
#include "serve/calls/replica_call.h"
#include "serve/context/thread_context.h"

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
  void StartPrefetch(ShardScope scope, BlockKind kind, TimePoint now);

  ThreadContext& context_;
  std::vector<uint64_t> missing_ids_;
  // At most one for each version, kind and shard.
  absl::node_hash_map<CacheKey, ChunkedFetch> prefetches_;
};

}  // namespace flashvec
