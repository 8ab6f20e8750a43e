// Where a client should send each query. Any node gives the same answer, so a missing or stale
// route costs only time. See journal/client-routing.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "client/client.h"
#include "dispatch/async/asio_event_loop.h"
#include "dispatch/async/task_group.h"
#include "dispatch/cache_replica_table.h"
#include "dispatch/dispatcher.h"
#include "flashvec/internal/client_routing.pb.h"
#include "flashvec/v1/search.pb.h"
#include "index/routing/home_table.h"
#include "rpc/security.h"

namespace flashvec {

struct Route {
  // The version that was current when the placement was read; 0 if none has been read.
  uint64_t version = 0;
  // The highest epoch of the client's earlier answers. The caller's `min_epoch` may be higher.
  uint64_t recorded_epoch = 0;
  // Likewise, of its earlier answers and writes.
  uint64_t recorded_revision = 0;
  // The replicas of the query's homes, and the cache replicas of its region. Empty if the homes
  // are unknown.
  NodeKeys replicas;
  // Identifies similar queries of the same routing table. Unset without a table.
  std::optional<uint64_t> region;
};

// The fields of a request that select its version.
struct VersionSelector {
  auto operator<=>(const VersionSelector&) const = default;

  std::string index;
  std::string model_tag;
  uint64_t version = 0;
};

// Keeps the epoch, the revision, the placement and the home tables of every index that is in use up
// to date. It has its own thread and connection, so that no answer waits behind a download.
// Thread-safe, and no method waits for the network.
class RouteDirectory {
 public:
  RouteDirectory(ClientOptions options, std::shared_ptr<const Security> security);
  ~RouteDirectory() { context_.stop(); }

  // Also sets the `min_epoch`, `min_revision` and `candidate_node_count` of `request`.
  Route RouteRequest(v1::SearchRequest& request);
  void RecordAnswer(const v1::SearchRequest& request, const Route& route,
                    const v1::SearchResponse& response);
  // Later requests for `index` require at least these values.
  void RecordEpoch(const std::string& index, uint64_t epoch);
  void RecordRevision(const std::string& index, uint64_t revision);
  std::pair<uint64_t, uint64_t> GetEpochAndRevision(const std::string& index);

  // Replaces the addresses that ListAddresses returns after the listed ones.
  void SetDiscoveredAddresses(uint64_t cluster_id, std::vector<std::string> addresses);
  std::vector<std::string> ListAddresses();
  // That of the discovered addresses.
  uint64_t GetClusterId() const { return cluster_id_; }

  // Those with which the client has recently searched `index`.
  std::vector<VersionSelector> ListSelectors(const std::string& index);

  // Reads the placement at once, and from then on periodically while requests have `selector`.
  void RequestRefresh(VersionSelector selector);

  // Returns whether the routes are those of the latest placement that was read, or that version's
  // table is above the limit.
  bool IsLoaded(const VersionSelector& selector);

 private:
  struct Routes {
    pb::VersionPlacement placement;
    // Null for a version without a table and for a table above the limit.
    std::shared_ptr<const HomeTable> table;
  };

  struct Entry {
    std::shared_ptr<const Routes> routes = std::make_shared<Routes>();
    uint64_t current_version = 0;
    TimePoint use_time = Clock::now();
    // Of the entry's RefreshWhileUsed.
    Signal* refresh_requested = nullptr;
  };

  struct Download {
    // Null until `task` has succeeded.
    std::shared_ptr<const HomeTable> table;
    Task<absl::Status> task;
  };
  // By table id.
  using Downloads = std::map<uint64_t, Download>;

  Task<> RefreshWhileUsed(VersionSelector selector, Entry& entry);
  Task<absl::Status> RefreshRoutes(const VersionSelector& selector, Entry& entry,
                                   Downloads& downloads);
  Task<absl::Status> DownloadTable(std::string index, pb::VersionPlacement version,
                                   Download& download, Signal& finished);
  template <typename Request>
  Task<absl::Status> CallNode(MethodNumber method, Request& request, Dispatcher::Message& response);
  void DisconnectFromNode() { dispatcher_.SetChannel(0, nullptr); }

  const ClientOptions options_;
  const std::shared_ptr<const Security> security_;
  CacheReplicaTable cache_replicas_;

  std::mutex mutex_;
  // The highest epoch that the client has seen of each index.
  absl::flat_hash_map<std::string, uint64_t> epochs_;
  // The highest revision. Like the epoch, it continues if the index is dropped and built again.
  absl::flat_hash_map<std::string, uint64_t> revisions_;
  std::vector<std::string> discovered_addresses_;
  std::atomic<uint64_t> cluster_id_ = 0;
  // Only `thread_` inserts and erases elements.
  std::map<VersionSelector, Entry> entries_;

  // Used only by `thread_`.
  asio::io_context context_{1};
  AsioEventLoop loop_{context_};
  Random random_;
  size_t next_address_index_ = random_.NextBelow(options_.addresses.size());
  Dispatcher dispatcher_{loop_, random_.NextBits()};
  TaskGroup refresh_tasks_;
  std::jthread thread_;
};

}  // namespace flashvec
