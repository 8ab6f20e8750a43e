#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "serve/context/thread_context.h"
#include "serve/coordinator/bulk_queue.h"
#include "serve/coordinator/concurrency_limit.h"
#include "serve/coordinator/search.h"
#include "serve/hot_spots/hot_region_tracker.h"
#include "serve/hot_spots/hot_spot_takeover.h"

namespace flashvec {

// The entry point of the queries that one thread receives, from either front end: it pins a
// version, validates and admits each query, runs it, and enforces its deadline. Not thread-safe.
class Coordinator final : private TickListener {
 public:
  using QueryId = BulkQueue::QueryId;

  // `observer` may be empty.
  Coordinator(ThreadContext& context, QueryObserver observer);
  ~Coordinator() override;

  // Runs `on_done` exactly once unless the query is cancelled, possibly before returning.
  QueryId Search(v1::SearchRequest request, SearchOptions options, SearchCallback on_done);

  // Does nothing for a finished query.
  void Cancel(QueryId id);

  // Finishes every running query with `error`.
  void FailAll(const absl::Status& error);

  size_t GetRunningCount() const { return queries_.size(); }

 private:
  class Query;

  std::unique_ptr<Query> AcquireQuery();
  void ReleaseQuery(Query& query);
  absl::StatusOr<PinnedVersion> PinVersion(const v1::SearchRequest& request) const;
  absl::Status Admit(const Query& query, TimePoint now);
  void AcceptQuery(Query& query, TimePoint now);
  void StartQuery(Query& query, TimePoint now);
  void DispatchBulkQueries();
  void OnTick(TimePoint tick_time) override;
  void SetUnplanned(Query& query, bool is_unplanned);
  void RecordPlan(Query& query, size_t byte_count);
  void FinishQuery(Query& query, absl::Status status);

  ThreadContext& context_;
  const QueryObserver observer_;
  HotSpotTakeover takeover_;
  HotRegionTracker hot_regions_{context_};
  ConcurrencyLimit concurrency_limit_;
  BulkQueue bulk_queue_;
  v1::SearchResponse response_;

  absl::flat_hash_map<QueryId, std::unique_ptr<Query>> queries_;
  // Kept for their buffers, most recently used last.
  std::vector<std::unique_ptr<Query>> idle_queries_;
  QueryId last_query_id_ = 0;

  // Started queries whose lists are not yet chosen, and so not yet in any backlog.
  int unplanned_count_ = 0;
  int unplanned_interactive_count_ = 0;
  double mean_query_bytes_ = 0;
};

}  // namespace flashvec
