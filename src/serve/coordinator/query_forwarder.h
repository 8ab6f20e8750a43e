#pragma once

#include <optional>

#include "dispatch/cache_replica_table.h"
#include "serve/coordinator/query.h"
#include "serve/peers/peer_client.h"

namespace flashvec {

// Sends a whole query to the nodes that a routing client would have chosen: the replicas of its
// homes and, during a hot spot, the cache replicas that their answers name. Not thread-safe.
class QueryForwarder {
 public:
  QueryForwarder(EventLoop& loop, PeerClient& peers, ThreadCounters& counters)
      : loop_(loop), peers_(peers), counters_(counters) {}

  // With OK, the answer is in `query.response`. Returns std::nullopt if this node has to run the
  // query: no other replica of a home can coordinate, for example without a lease, or it holds a
  // home and either is not busy or the others refuse. `homes` are those of the query's plan, if
  // any.
  Task<std::optional<absl::Status>> TryForward(Query& query, ShardList homes, bool is_busy = false);

 private:
  EventLoop& loop_;
  PeerClient& peers_;
  ThreadCounters& counters_;
  CacheReplicaTable cache_replicas_;
};

}  // namespace flashvec
