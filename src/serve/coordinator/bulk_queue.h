#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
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

  // Queries start in the order of their expiry. When one expires, the newest starts first for its
  // `max_wait`, which is called a reversal: in lasting overload the queries that run then have not
  // waited, and the first ones after it do not queue behind its excess, whatever their timeouts.
  struct Entry {
    auto operator<=>(const Entry&) const = default;

    TimePoint expiry_time;
    Duration max_wait{0};
    QueryId id = 0;
  };

  // Ids must increase with the time of arrival.
  void AddQuery(const Entry& entry);
  // For a query in any state.
  void RemoveQuery(const Entry& entry);

  std::optional<QueryId> PopExpiredQuery(TimePoint now);
  // The result counts as running until it is removed.
  std::optional<QueryId> PopStartableQuery(TimePoint now);

  bool HasWaitingQueries() const { return !waiting_.empty(); }

 private:
  struct RunningQuery {
    QueryId id = 0;
    TimePoint start_time;
  };

  QueryId RemoveWaitingQuery(Entry entry);

  // The same entries.
  absl::btree_set<Entry> waiting_;
  absl::btree_map<QueryId, Entry> waiting_by_id_;
  std::vector<RunningQuery> running_;
  TimePoint reversal_end_time_;
};

}  // namespace flashvec
