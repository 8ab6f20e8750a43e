#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>

#include "util/clock.h"

namespace flashvec {

// Holds back a coordinator's bulk queries while enough of them run. Their timeouts would admit
// thousands, whose routing and scoring would leave the event loop no time to finish the scans; see
// journal/admission-control.md. Not thread-safe.
class BulkQueue {
 public:
  using QueryId = uint64_t;

  // Beyond this, the first query expires early.
  static constexpr size_t kMaxWaitingCount = 1024;
  // Enough to saturate a thread across two network round trips.
  static constexpr size_t kMaxRunningCount = 32;
  // An older query no longer counts, so those that wait for a failed shard do not block the rest.
  static constexpr Duration kMaxRunningTime = std::chrono::milliseconds(250);
  // For this long after a query has expired, the order is reversed. In lasting overload the queries
  // that run then have not waited, and the first ones after it do not queue behind its excess.
  static constexpr Duration kReversalTime = std::chrono::milliseconds(100);

  // Queries start in the order of `expiry_time`, unless they expire first.
  void AddQuery(QueryId id, TimePoint expiry_time) { waiting_.emplace(expiry_time, id); }
  // For a query in any state. `expiry_time` is the one given to AddQuery.
  void RemoveQuery(QueryId id, TimePoint expiry_time);

  std::optional<QueryId> PopExpiredQuery(TimePoint now);
  // The result counts as running until it is removed.
  std::optional<QueryId> PopStartableQuery(TimePoint now);

  bool HasWaitingQueries() const { return !waiting_.empty(); }

 private:
  struct RunningQuery {
    QueryId id = 0;
    TimePoint start_time;
  };

  absl::btree_set<std::pair<TimePoint, QueryId>> waiting_;
  std::vector<RunningQuery> running_;
  TimePoint reversal_end_time_;
};

}  // namespace flashvec
