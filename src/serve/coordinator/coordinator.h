#pragma once

#include <cstddef>
#include <utility>

#include "dispatch/async/task_group.h"
#include "serve/coordinator/query_forwarder.h"
#include "serve/coordinator/search.h"
#include "serve/hot_spots/hot_region_tracker.h"
#include "serve/shard/shard_searcher.h"
#include "util/object_pool.h"

namespace flashvec {

// Answers the queries that one thread receives, from either front end or from another node.
// AnswerQuery is the whole path of a query. Not thread-safe.
class Coordinator {
 public:
  using QueryId = TaskId;

  // `observer` may be empty.
  Coordinator(EventLoop& loop, AdmissionQueue& admission, PeerClient& peers,
              ShardSearcher& searcher, ThreadCounters& counters, QueryObserver observer)
      : loop_(loop),
        admission_(admission),
        peers_(peers),
        searcher_(searcher),
        counters_(counters),
        observer_(std::move(observer)) {}

  // Runs `on_done` exactly once, possibly before returning.
  QueryId Search(v1::SearchRequest request, const SearchOptions& options, SearchCallback on_done);

  // A cancelled query ends with UNAVAILABLE. Cancel does nothing for a finished one.
  void Cancel(QueryId id) { queries_.CancelTask(id); }
  void CancelAll() { queries_.CancelAll(); }

  size_t GetRunningCount() const { return queries_.GetRunningCount(); }

 private:
  Task<> RunQuery(Query query, SearchCallback on_done);
  Task<absl::Status> AnswerQuery(Query& query);
  Task<absl::Status> WaitForVersion(Query& query);
  absl::Status PinVersion(Query& query) const;
  void RecordHotRegion(Query& query, const QueryPlan& plan);

  EventLoop& loop_;
  AdmissionQueue& admission_;
  PeerClient& peers_;
  ShardSearcher& searcher_;
  ThreadCounters& counters_;
  const QueryObserver observer_;
  QueryForwarder forwarder_{loop_, peers_, counters_};
  HotRegionTracker hot_regions_{loop_, peers_, counters_};
  ObjectPool<QueryPlan> plans_{/*max_idle_count=*/64};
  TaskGroup queries_;
};

}  // namespace flashvec
