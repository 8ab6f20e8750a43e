#pragma once

#include <span>

#include "index/query/query_plan.h"
#include "index/scan/shard_scanner.h"
#include "serve/shard/group_loader.h"
#include "serve/shard/list_loader.h"
#include "util/object_pool.h"

namespace flashvec {

// Computes the output of a ShardTask on this thread, for its own queries and for other nodes'.
// Blocks that this node lacks come from the shard's replicas. Not thread-safe.
class ShardSearcher {
 public:
  ShardSearcher(GroupLoader& groups, ListLoader& lists, ThreadCounters& counters)
      : groups_(groups), lists_(lists), counters_(counters) {}

  GroupLoader& groups() { return groups_; }
  ListLoader& lists() { return lists_; }

  // In both, `query` is canonical. Scoring a task with a threshold selects its lists.
  Task<absl::Status> ScoreGroups(ShardScope scope, std::span<const float> query, ShardTask& task);
  Task<absl::StatusOr<ReadCost>> ScanLists(ShardScope scope, std::span<const float> query,
                                           ShardTask& task, AdmissionTicket& ticket);

 private:
  GroupLoader& groups_;
  ListLoader& lists_;
  ThreadCounters& counters_;
  // Each keeps the buffers of the largest query that it has seen.
  ObjectPool<ShardScanner> scanners_{/*max_idle_count=*/32};
};

}  // namespace flashvec
