// Where a client should send each query. Any node gives the same answer, so a missing or stale
// route costs only time. See journal/client-routing.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "client/epoch_table.h"
#include "client/routing_source.h"
#include "dispatch/cache_replica_table.h"
#include "util/steady_condition_variable.h"

namespace flashvec {

struct Route {
  // The version that was current when the placement was read; 0 if none has been read.
  uint64_t version = 0;
  // The replicas of the query's homes, and the cache replicas of its region. Empty if the homes
  // are unknown.
  NodeKeys replicas;
  // Identifies similar queries of the same routing table. Unset without a table.
  std::optional<uint64_t> region;
};

// Keeps the placement and the routing tables of every index and model tag that is in use up to
// date, on a thread of its own. Thread-safe, and no method waits for the network.
class RouteDirectory {
 public:
  // Tables above `max_table_bytes` are not loaded. `epochs` must outlive this object.
  RouteDirectory(std::vector<std::string> addresses, std::shared_ptr<const Security> security,
                 size_t max_table_bytes, const EpochTable& epochs);

  Route FindRoute(std::string_view index, std::string_view model_tag, uint64_t version,
                  std::span<const float> query);

  CacheReplicaTable& cache_replicas() { return cache_replicas_; }

  // Reads the placement at once, and from then on periodically while FindRoute is called for it.
  void RequestRefresh(std::string_view index, std::string_view model_tag, uint64_t version);

  // Returns whether the routes are those of the latest placement that was read, or that version's
  // table is above the limit.
  bool IsLoaded(std::string_view index, std::string_view model_tag, uint64_t version);

 private:
  // The fields of a request that select its version.
  struct Name {
    auto operator<=>(const Name&) const = default;

    std::string index;
    std::string model_tag;
    uint64_t version = 0;
  };

  struct Routes {
    pb::VersionPlacement placement;
    // Null for a version without a table and for a table above the limit.
    std::shared_ptr<const HomeTable> table;
  };

  struct Entry {
    // Guarded by `mutex_`.
    std::shared_ptr<const Routes> routes;
    uint64_t current_version = 0;
    TimePoint use_time;
    TimePoint refresh_time;
    TimePoint next_refresh_time;

    // Used only by the directory's thread. The maps are keyed by table id.
    pb::GetPlacementResponse placement;
    std::map<uint64_t, std::shared_ptr<const HomeTable>> tables;
    std::map<uint64_t, std::string> partial_tables;
  };

  void RunRefreshes(RoutingSource& source, const std::stop_token& stop_token);
  // Returns the delay until the next call for `entry`.
  Duration Refresh(const Name& name, Entry& entry, RoutingSource& source);
  absl::Status ReadPlacement(const Name& name, Entry& entry, RoutingSource& source);
  // Downloads for a limited time, the current version's table first. Returns whether all are
  // loaded.
  absl::StatusOr<bool> LoadTables(const Name& name, Entry& entry, RoutingSource& source);
  bool IsTableMissing(const Entry& entry, const pb::VersionPlacement& version) const;
  void PublishRoutes(Entry& entry);

  const size_t max_table_bytes_;
  const EpochTable& epochs_;
  CacheReplicaTable cache_replicas_;
  std::mutex mutex_;
  SteadyConditionVariable refresh_requested_;
  bool has_refresh_request_ = false;
  // Only the directory's thread erases elements.
  std::map<Name, Entry> entries_;
  std::jthread thread_;
};

}  // namespace flashvec
