// One event loop of a Client: it sends queries, repeats them after failures, and times them out.
#pragma once

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>

#include "client/client.h"
#include "client/epoch_table.h"
#include "client/hedge_policy.h"
#include "client/node_selector.h"
#include "client/route_directory.h"
#include "flashvec/v1/search.pb.h"

namespace flashvec {

SearchResult CreateErrorResult(const absl::Status& error);

// The public methods are thread-safe.
class ClientThread {
 public:
  using ResultCallback = std::function<void(SearchResult)>;

  // `epochs` and `routes` must outlive the thread.
  static absl::StatusOr<std::unique_ptr<ClientThread>> Start(
      const std::vector<std::string>& addresses, const std::shared_ptr<const Security>& security,
      size_t max_pending_query_count, EpochTable& epochs, RouteDirectory& routes);

  // Joins the thread; CancelQueries must have been called.
  ~ClientThread();

  // Finishes the pending queries, and all later ones, with kCancelled.
  void CancelQueries();

  void Search(v1::SearchRequest request, Route route, TimePoint deadline, ResultCallback on_result);

  // Both block for one turn of the event loop.
  bool IsFullyConnected();
  // Returns whether the key of every connected node is known, and requests the missing ones.
  bool IdentifyNodes();

 private:
  struct Attempt {
    size_t node = 0;
    CallId call_id = kNoCallId;
    TimePoint send_time;
  };

  struct Query {
    uint64_t id = 0;
    v1::SearchRequest request;
    Route route;
    ResultCallback on_result;
    TimePoint start_time;
    // Expires slightly before the caller's deadline.
    asio::steady_timer timer;
    absl::InlinedVector<Attempt, 2> pending_attempts;
    absl::InlinedVector<size_t, 2> tried_nodes;
    // Attempts on an established connection, which may have cost a node work.
    size_t delivered_attempt_count = 0;
  };

  ClientThread(size_t max_pending_query_count, EpochTable& epochs, RouteDirectory& routes);

  void StartQuery(v1::SearchRequest request, Route route, TimePoint deadline,
                  ResultCallback on_result);
  // Returns false if no node, attempt or time is left.
  bool StartAttempt(Query& query, NodeRequirements requirements = {});
  // The same, within the budget for requests that add to the cluster's load.
  bool StartBudgetedAttempt(Query& query, const NodeRequirements& requirements);
  // The same, only on a node that can answer within `max_latency` and without its peers.
  bool StartAttemptOnIdleReplica(Query& query, Duration max_latency);
  void HandleReply(Query& query, size_t node, const absl::StatusOr<std::string_view>& reply);
  absl::StatusOr<SearchResult> ParseAnswer(const Query& query, std::string_view reply);
  void HandleError(Query& query, size_t node, const absl::Status& error);
  // Destroys `query`.
  void FinishQuery(Query& query, SearchResult result);
  void FailAtDeadline(Query& query);

  void ScheduleMonitor();
  void HedgeQueries();
  void HedgeQueryIfDue(Query& query, TimePoint now);

  const size_t max_pending_query_count_;
  EpochTable& epochs_;
  RouteDirectory& routes_;
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_;
  // Null after CancelQueries.
  std::unique_ptr<NodeSelector> nodes_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Query>> queries_;
  uint64_t last_query_id_ = 0;
  HedgePolicy hedge_policy_;
  asio::steady_timer monitor_timer_;
  bool is_monitor_scheduled_ = false;
  v1::SearchResponse response_;
  std::thread thread_;
};

}  // namespace flashvec
