#pragma once

#include <cstddef>

#include "dispatch/async/task_group.h"
#include "index/query/request_plan.h"
#include "serve/coordinator/hot_region_tracker.h"
#include "serve/coordinator/query.h"
#include "serve/shard/shard_searcher.h"
#include "util/object_pool.h"

namespace flashvec {

using SearchTask = Task<absl::StatusOr<v1::SearchResponse>>;

// Answers the queries that one thread receives, from either front end or from another node.
// AnswerQuery is the whole path of a query. Not thread-safe.
class Coordinator {
 public:
  explicit Coordinator(ShardSearcher& searcher) : searcher_(searcher) {}

  ComputationOffloader& offloader() { return searcher_.offloader(); }

  SearchTask Search(Query query);
  // Pins the version and the revision of `query`. A node that is behind the client waits briefly.
  Task<absl::Status> WaitForVersion(Query& query);

 private:
  Task<absl::Status> AnswerQuery(Query& query);
  absl::Status PinVersion(Query& query) const;
  Task<absl::Status> ExecuteQuery(Query& query, bool may_forward);
  Task<absl::Status> ExecutePlan(Query& query, bool may_forward);
  Task<> CopyBlocks(Query query);
  Task<> RunTimingScan(Query query);

  ShardSearcher& searcher_;
  ThreadContext& context_ = searcher_.context();
  TrafficSampler::Recorder recorder_{*context_.options.sampler};
  CacheReplicaTable cache_replicas_;
  HotRegionTracker hot_regions_;
  ObjectPool<RequestPlan> plans_{/*max_idle_count=*/64};
  size_t running_query_count_ = 0;
  // At most one. A finished Task would keep its Query, and so every version of the pinned view.
  TaskGroup block_copies_;
  TaskGroup row_lookups_;
  TaskGroup timing_scans_;
};

}  // namespace flashvec
