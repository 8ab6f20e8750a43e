#pragma once

#include <cstddef>
#include <utility>

#include "serve/coordinator/hot_region_tracker.h"
#include "serve/coordinator/query_forwarder.h"
#include "serve/coordinator/search.h"
#include "serve/shard/shard_searcher.h"
#include "util/object_pool.h"

namespace flashvec {

// Answers the queries that one thread receives, from either front end or from another node.
// AnswerQuery is the whole path of a query. Not thread-safe.
class Coordinator {
 public:
  // `observer` may be empty.
  Coordinator(EventLoop& loop, AdmissionQueue& admission, PeerClient& peers,
              ShardSearcher& searcher, ThreadCounters& counters, QueryObserver observer)
      : loop_(loop),
        admission_(admission),
        peers_(peers),
        searcher_(searcher),
        counters_(counters),
        observer_(std::move(observer)) {}

  SearchTask Search(v1::SearchRequest request, SearchOptions options);

 private:
  Task<absl::Status> AnswerQuery(Query& query);
  Task<absl::Status> WaitForVersion(Query& query);
  absl::Status PinVersion(Query& query) const;
  Task<absl::Status> ExecuteQuery(Query& query, bool may_forward);
  Task<> CopyBlocks(Query query);

  EventLoop& loop_;
  AdmissionQueue& admission_;
  PeerClient& peers_;
  ShardSearcher& searcher_;
  ThreadCounters& counters_;
  const QueryObserver observer_;
  QueryForwarder forwarder_{loop_, peers_, counters_};
  HotRegionTracker hot_regions_;
  ObjectPool<QueryPlan> plans_{/*max_idle_count=*/64};
  size_t running_query_count_ = 0;
  Task<> block_copy_;
};

}  // namespace flashvec
