#include "client/route_directory.h"

#include <algorithm>
#include <random>

#include <absl/algorithm/container.h>
#include <asio/executor_work_guard.hpp>

#include "flashvec/internal/peer.pb.h"
#include "rpc/native/rpc_channel.h"
#include "rpc/query_vectors.h"
#include "util/hash.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

// A placement is about 20 bytes for each shard.
constexpr Duration kRefreshInterval = milliseconds(500);
constexpr Duration kMinRefreshInterval = milliseconds(10);
constexpr Duration kRetryDelay = milliseconds(100);
constexpr Duration kCallTimeout = milliseconds(1000);
constexpr uint64_t kMaxBusyDelayUs = 10'000;
constexpr Duration kMaxIdleTime = std::chrono::minutes(10);

// Returns no homes for a `query` that a node would refuse.
QueryLocation LocateQuery(const HomeTable& table, std::span<const float> query) {
  if (query.size() != table.dimension()) return {};
  std::vector<float> canonical_query(query.begin(), query.end());
  if (!CanonicalizeVector(table.metric(), canonical_query).ok()) return {};
  return table.LocateQuery(canonical_query);
}

}  // namespace

RouteDirectory::RouteDirectory(ClientOptions options, std::shared_ptr<const Security> security)
    : options_(std::move(options)),
      security_(std::move(security)),
      random_(std::random_device()()),
      thread_([this, work_guard = asio::make_work_guard(context_)] { context_.run(); }) {}

Route RouteDirectory::RouteRequest(v1::SearchRequest& request) {
  const TimePoint now = Clock::now();
  std::unique_lock lock(mutex_);
  Route route;
  if (const auto epoch = epochs_.find(request.index()); epoch != epochs_.end()) {
    route.recorded_epoch = epoch->second;
    request.set_min_epoch(std::max(request.min_epoch(), epoch->second));
  }
  if (const auto revision = revisions_.find(request.index()); revision != revisions_.end()) {
    route.recorded_revision = revision->second;
    request.set_min_revision(std::max(request.min_revision(), revision->second));
  }
  const auto entry = entries_.find({request.index(), request.model_tag(), request.version()});
  if (entry == entries_.end()) return route;
  entry->second.use_time = now;
  route.version = entry->second.current_version;
  const std::shared_ptr<const Routes> routes = entry->second.routes;
  lock.unlock();

  const auto& shards = routes->placement.shards();
  if (routes->table == nullptr && shards.size() != 1) return route;
  const QueryLocation location = routes->table != nullptr
                                     ? LocateQuery(*routes->table, GetQueryVector(request, 0))
                                     : QueryLocation{.homes = {0}};
  for (const uint32_t home : location.homes) {
    if (std::cmp_greater_equal(home, shards.size())) continue;
    for (const uint64_t key : shards[static_cast<int>(home)].node_keys()) {
      if (!absl::c_contains(route.replicas, key)) route.replicas.push_back(key);
    }
  }
  if (routes->table != nullptr && !location.homes.empty()) {
    route.region = CombineHashes(routes->placement.table_id(), location.region);
    cache_replicas_.AppendReplicas(*route.region, now, route.replicas);
  }
  request.set_candidate_node_count(route.replicas.size());
  return route;
}

void RouteDirectory::RecordAnswer(const v1::SearchRequest& request, const Route& route,
                                  const v1::SearchResponse& response) {
  if (response.epoch() > route.recorded_epoch) RecordEpoch(request.index(), response.epoch());
  if (response.revision() > route.recorded_revision) {
    RecordRevision(request.index(), response.revision());
  }
  if (response.version() != route.version) {
    RequestRefresh({request.index(), request.model_tag(), request.version()});
  }
  if (route.region) {
    cache_replicas_.RecordReplicas(*route.region, response.cache_replica_keys(), Clock::now());
  }
}

std::pair<uint64_t, uint64_t> RouteDirectory::GetEpochAndRevision(const std::string& index) {
  const std::lock_guard lock(mutex_);
  return {epochs_.contains(index) ? epochs_.at(index) : 0,
          revisions_.contains(index) ? revisions_.at(index) : 0};
}

void RouteDirectory::RecordEpoch(const std::string& index, uint64_t epoch) {
  const std::lock_guard lock(mutex_);
  uint64_t& highest_epoch = epochs_[index];
  highest_epoch = std::max(highest_epoch, epoch);
}

void RouteDirectory::RecordRevision(const std::string& index, uint64_t revision) {
  const std::lock_guard lock(mutex_);
  uint64_t& highest_revision = revisions_[index];
  highest_revision = std::max(highest_revision, revision);
}

void RouteDirectory::SetDiscoveredAddresses(uint64_t cluster_id,
                                            std::vector<std::string> addresses) {
  const std::lock_guard lock(mutex_);
  cluster_id_ = cluster_id;
  discovered_addresses_ = std::move(addresses);
}

std::vector<std::string> RouteDirectory::ListAddresses() {
  std::vector<std::string> addresses = options_.addresses;
  const std::lock_guard lock(mutex_);
  addresses.insert(addresses.end(), discovered_addresses_.begin(), discovered_addresses_.end());
  return addresses;
}

std::vector<VersionSelector> RouteDirectory::ListSelectors(const std::string& index) {
  std::vector<VersionSelector> selectors;
  const std::lock_guard lock(mutex_);
  for (auto entry = entries_.lower_bound({index});
       entry != entries_.end() && entry->first.index == index; ++entry) {
    selectors.push_back(entry->first);
  }
  return selectors;
}

void RouteDirectory::RequestRefresh(VersionSelector selector) {
  asio::post(context_, [this, selector = std::move(selector)] {
    std::unique_lock lock(mutex_);
    Entry& entry = entries_[selector];
    lock.unlock();
    if (entry.refresh_requested != nullptr) return entry.refresh_requested->Notify();
    refresh_tasks_.AddTask(RefreshWhileUsed(selector, entry));
  });
}

bool RouteDirectory::IsLoaded(const VersionSelector& selector) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(selector);
  return entry != entries_.end() && entry->second.current_version != 0 &&
         entry->second.routes->placement.version() == entry->second.current_version;
}

Task<> RouteDirectory::RefreshWhileUsed(VersionSelector selector, Entry& entry) {
  Signal refresh_requested(loop_);
  entry.refresh_requested = &refresh_requested;
  for (Downloads downloads;;) {
    const absl::Status status = co_await RefreshRoutes(selector, entry, downloads);
    co_await loop_.SleepFor(kMinRefreshInterval);
    co_await refresh_requested.WaitUntil(
        loop_.GetTime() + (absl::IsUnavailable(status) ? kRetryDelay : kRefreshInterval));
    const std::lock_guard lock(mutex_);
    if (loop_.GetTime() - entry.use_time < kMaxIdleTime) continue;
    entries_.erase(selector);
    co_return;
  }
}

Task<absl::Status> RouteDirectory::RefreshRoutes(const VersionSelector& selector, Entry& entry,
                                                 Downloads& downloads) {
  pb::GetPlacementRequest request;
  request.set_index(selector.index);
  request.set_model_tag(selector.model_tag);
  request.set_version(selector.version);
  pb::GetPlacementResponse response;
  CO_RETURN_IF_ERROR(co_await CallNode(pb::NODE_METHOD_GET_PLACEMENT, request, response));
  if (const std::lock_guard lock(mutex_);
      response.epoch() < epochs_[selector.index] || response.versions().empty()) {
    DisconnectFromNode();
    co_return absl::UnavailableError("the node is behind the epoch of the client");
  }

  std::erase_if(downloads, [&](const auto& download) {
    return std::ranges::count(response.versions(), download.first,
                              &pb::VersionPlacement::table_id) == 0;
  });
  // The current version comes first.
  const auto missing = std::ranges::find_if(response.versions(), [&](const auto& version) {
    return version.table_bytes() > 0 && version.table_bytes() <= options_.max_routing_table_bytes &&
           downloads[version.table_id()].table == nullptr;
  });
  if (missing != response.versions().end() && !downloads[missing->table_id()].task.IsRunning()) {
    Download& download = downloads[missing->table_id()];
    download.task = DownloadTable(selector.index, *missing, download, *entry.refresh_requested);
  }

  // Until the current version's table is loaded, the previous routes stay in use. They still spread
  // the load, and they are right for the shards that the two versions share.
  const pb::VersionPlacement& current = response.versions(0);
  auto routes = std::make_shared<const Routes>(current, downloads[current.table_id()].table);
  const std::lock_guard lock(mutex_);
  entry.current_version = current.version();
  if (missing != response.versions().begin()) entry.routes.swap(routes);
  co_return absl::OkStatus();
}

Task<absl::Status> RouteDirectory::DownloadTable(std::string index, pb::VersionPlacement version,
                                                 Download& download, Signal& finished) {
  pb::GetTableChunkRequest request;
  request.set_index(index);
  request.set_version(version.version());
  request.set_table_id(version.table_id());
  std::string bytes;
  while (bytes.size() < version.table_bytes()) {
    request.set_offset(bytes.size());
    pb::GetTableChunkResponse response;
    CO_RETURN_IF_ERROR(co_await CallNode(pb::NODE_METHOD_GET_TABLE_CHUNK, request, response));
    bytes += response.chunk();
    if (!response.chunk().empty()) continue;
    co_await loop_.SleepFor(std::chrono::microseconds(random_.NextBelow(kMaxBusyDelayUs)));
  }
  if (HashBytes(bytes) != version.table_id()) {
    co_return absl::DataLossError("the home table does not match its checksum");
  }
  CO_ASSIGN_OR_RETURN(HomeTable table, HomeTable::Parse(bytes, version.shards().size()));
  download.table = std::make_shared<const HomeTable>(std::move(table));
  finished.Notify();
  co_return absl::OkStatus();
}

// Starts with a random node, and moves to the next after a failure.
template <typename Request>
Task<absl::Status> RouteDirectory::CallNode(MethodNumber method, Request& request,
                                            Dispatcher::Message& response) {
  const NodeIndex node = 0;
  if (dispatcher_.FindChannel(node) == nullptr) {
    const std::vector<std::string> addresses = ListAddresses();
    const std::string& address = addresses[next_address_index_++ % addresses.size()];
    CO_ASSIGN_OR_RETURN(auto channel,
                        RpcChannel::Create(context_, address, security_, {.role = Role::kQuery}));
    dispatcher_.SetChannel(node, std::move(channel));
  }
  const CallResult result = co_await dispatcher_.Call(
      {.method = method, .replicas = {&node, 1}, .deadline = loop_.GetTime() + kCallTimeout},
      request, response);
  if (!result.status.ok()) DisconnectFromNode();
  co_return result.status;
}

}  // namespace flashvec
