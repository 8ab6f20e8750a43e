#pragma once

#include <optional>

#include "dispatch/cache_replica_table.h"
#include "serve/coordinator/query.h"
#include "serve/shard/thread_context.h"

namespace flashvec {

// Sends a whole query to the nodes that a routing client would have chosen: the replicas of its
// homes and, during a hot spot, the cache replicas that their answers name.
//
// With OK, the answer is in `query.response`. Returns std::nullopt if this node has to run the
// query: no other replica of a home can coordinate, for example without a lease, or it holds a home
// and either is not busy or the others refuse.
Task<std::optional<absl::Status>> TryForward(ThreadContext& context,
                                             CacheReplicaTable& cache_replicas, Query& query,
                                             bool is_busy = false);

}  // namespace flashvec
