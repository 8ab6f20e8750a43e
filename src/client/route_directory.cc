#include "client/route_directory.h"

#include <algorithm>
#include <optional>

#include <absl/algorithm/container.h>

#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

// A placement is about 20 bytes for each shard.
constexpr Duration kRefreshInterval = milliseconds(500);
constexpr Duration kMinRefreshInterval = milliseconds(10);
constexpr Duration kRetryDelay = milliseconds(100);
// Bounds how long a download delays the refresh of placements.
constexpr Duration kDownloadTimeSlice = milliseconds(50);
constexpr Duration kMaxIdleTime = std::chrono::minutes(10);

// Returns std::nullopt for a `query` that a node would refuse.
std::optional<QueryLocation> LocateQuery(const HomeTable& table, std::span<const float> query) {
  if (query.size() != table.dimension()) return std::nullopt;
  std::vector<float> canonical_query(query.begin(), query.end());
  if (!CanonicalizeVector(table.metric(), canonical_query).ok()) return std::nullopt;
  return table.LocateQuery(canonical_query);
}

}  // namespace

RouteDirectory::RouteDirectory(std::vector<std::string> addresses,
                               std::shared_ptr<const Security> security, size_t max_table_bytes,
                               const EpochTable& epochs)
    : max_table_bytes_(max_table_bytes),
      epochs_(epochs),
      thread_([this, addresses = std::move(addresses),
               security = std::move(security)](const std::stop_token& stop_token) {
        RoutingSource source(addresses, security, stop_token);
        RunRefreshes(source, stop_token);
      }) {}

Route RouteDirectory::FindRoute(std::string_view index, std::string_view model_tag,
                                uint64_t version, std::span<const float> query) {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(Name{std::string(index), std::string(model_tag), version});
  if (entry == entries_.end()) return {};
  const TimePoint now = Clock::now();
  entry->second.use_time = now;
  Route route{.version = entry->second.current_version};
  const std::shared_ptr<const Routes> routes = entry->second.routes;
  lock.unlock();

  if (routes == nullptr) return route;
  const auto& shards = routes->placement.shards();
  std::optional<QueryLocation> location;
  if (shards.size() == 1) location = {.homes = {0}};
  if (routes->table != nullptr) location = LocateQuery(*routes->table, query);
  if (!location) return route;
  for (const uint32_t home : location->homes) {
    if (std::cmp_greater_equal(home, shards.size())) continue;
    for (const uint64_t key : shards[static_cast<int>(home)].node_keys()) {
      if (!absl::c_contains(route.replicas, key)) route.replicas.push_back(key);
    }
  }
  if (routes->table != nullptr) {
    route.region = CombineHashes(routes->placement.table_id(), location->region);
    cache_replicas_.AppendReplicas(*route.region, now, route.replicas);
  }
  return route;
}

void RouteDirectory::RequestRefresh(std::string_view index, std::string_view model_tag,
                                    uint64_t version) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[Name{std::string(index), std::string(model_tag), version}];
  entry.use_time = Clock::now();
  const TimePoint earliest_time = entry.refresh_time + kMinRefreshInterval;
  if (entry.next_refresh_time < earliest_time && entry.refresh_time != TimePoint()) return;
  entry.next_refresh_time = earliest_time;
  has_refresh_request_ = true;
  refresh_requested_.NotifyAll();
}

bool RouteDirectory::IsLoaded(std::string_view index, std::string_view model_tag,
                              uint64_t version) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(Name{std::string(index), std::string(model_tag), version});
  return entry != entries_.end() && entry->second.routes != nullptr &&
         entry->second.routes->placement.version() == entry->second.current_version;
}

void RouteDirectory::RunRefreshes(RoutingSource& source, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const TimePoint now = Clock::now();
    std::erase_if(entries_,
                  [now](const auto& entry) { return now - entry.second.use_time > kMaxIdleTime; });
    const auto next = std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return entry.second.next_refresh_time; });
    const TimePoint next_time =
        next == entries_.end() ? now + kMaxIdleTime : next->second.next_refresh_time;
    if (next_time > now) {
      refresh_requested_.WaitUntil(lock, stop_token, next_time,
                                   [this] { return std::exchange(has_refresh_request_, false); });
      continue;
    }
    auto& [name, entry] = *next;
    entry.refresh_time = now;
    // RequestRefresh may lower it meanwhile.
    entry.next_refresh_time = TimePoint::max();
    lock.unlock();
    const Duration delay = Refresh(name, entry, source);
    lock.lock();
    entry.next_refresh_time = std::min(entry.next_refresh_time, Clock::now() + delay);
  }
}

Duration RouteDirectory::Refresh(const Name& name, Entry& entry, RoutingSource& source) {
  const absl::Status status = ReadPlacement(name, entry, source);
  if (!status.ok()) return absl::IsUnavailable(status) ? kRetryDelay : kRefreshInterval;
  PublishRoutes(entry);
  const absl::StatusOr<bool> is_complete = LoadTables(name, entry, source);
  if (!is_complete.ok()) return kRefreshInterval;
  return *is_complete ? kRefreshInterval : Duration::zero();
}

absl::Status RouteDirectory::ReadPlacement(const Name& name, Entry& entry, RoutingSource& source) {
  pb::GetPlacementRequest request;
  request.set_index(name.index);
  request.set_model_tag(name.model_tag);
  request.set_version(name.version);
  ASSIGN_OR_RETURN(entry.placement, source.FetchPlacement(request, epochs_.GetEpoch(name.index)));
  const auto is_obsolete = [&](const auto& table) {
    return std::ranges::count(entry.placement.versions(), table.first,
                              &pb::VersionPlacement::table_id) == 0;
  };
  std::erase_if(entry.tables, is_obsolete);
  std::erase_if(entry.partial_tables, is_obsolete);
  return absl::OkStatus();
}

bool RouteDirectory::IsTableMissing(const Entry& entry, const pb::VersionPlacement& version) const {
  return version.table_bytes() > 0 && version.table_bytes() <= max_table_bytes_ &&
         !entry.tables.contains(version.table_id());
}

absl::StatusOr<bool> RouteDirectory::LoadTables(const Name& name, Entry& entry,
                                                RoutingSource& source) {
  const TimePoint deadline = Clock::now() + kDownloadTimeSlice;
  for (const pb::VersionPlacement& version : entry.placement.versions()) {
    while (IsTableMissing(entry, version)) {
      if (Clock::now() > deadline) return false;
      auto table =
          source.FetchTableChunk(name.index, version, entry.partial_tables[version.table_id()]);
      if (table.ok() && *table == nullptr) continue;
      entry.partial_tables.erase(version.table_id());
      RETURN_IF_ERROR(table.status());
      entry.tables[version.table_id()] = *std::move(table);
      PublishRoutes(entry);
    }
  }
  return true;
}

// Until the current version's table is loaded, the previous routes stay in use. They still spread
// the load, and they are right for the shards that the two versions share.
void RouteDirectory::PublishRoutes(Entry& entry) {
  const pb::VersionPlacement& current = entry.placement.versions(0);
  std::shared_ptr<const Routes> routes;
  if (!IsTableMissing(entry, current)) {
    const auto table = entry.tables.find(current.table_id());
    routes = std::make_shared<const Routes>(current,
                                            table == entry.tables.end() ? nullptr : table->second);
  }
  const std::lock_guard lock(mutex_);
  entry.current_version = current.version();
  // The replaced routes are destroyed after the lock is released.
  if (routes != nullptr) entry.routes.swap(routes);
}

}  // namespace flashvec
