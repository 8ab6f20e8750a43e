#pragma once

#include <span>

#include "serve/shard/shard_searcher.h"

namespace flashvec {

// Fills the cache with the groups and lists that this node lacks for the queries near the canonical
// `query`, with up to `k` results. The shard of `scope` is their home.
Task<absl::Status> CopyRegion(ShardSearcher& searcher, ShardScope scope,
                              std::span<const float> query, size_t k);

}  // namespace flashvec
