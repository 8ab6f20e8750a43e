// Keeps a node's ServingView current: registers the node, follows the catalog, and loads, verifies
// and repairs what the placement assigns to it. While etcd, the controller or the object store is
// unreachable, the last view stays in effect for as long as other nodes renew its lease.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "flashvec/v1/admin_service.pb.h"
#include "flashvec/v1/node_service.pb.h"
#include "index/types.h"
#include "serve/state/serving_view.h"
#include "util/clock.h"

namespace flashvec {

class DriveArray;
class EtcdClient;
class LogFollower;
class NodeCatalog;
class ObjectStore;
class Security;

struct NodeStateOptions {
  // Unique in the cluster and the same after a restart; see ValidateName.
  std::string node_id;
  // See pb::NodeRecord.
  std::string zone;
  // Where other processes reach this node's listeners.
  v1::NodeAddresses addresses;
  // Holds the node's copy of the catalog, and records which shards are on the drives, so that a
  // restart verifies them instead of downloading them. It is created if missing.
  std::filesystem::path state_directory;
  // A node that has not reached etcd for this long no longer delays a publication.
  std::chrono::seconds lease_ttl{5};
  // How long a replaced version or a moved shard stays loaded for other nodes' queries.
  Duration unload_grace_period = std::chrono::seconds(5);
  // Partitions that are loaded at a time. DriveArray throttles them while queries are running.
  // Node replaces 0 with the number of serving threads, or 4 if that is more.
  size_t loader_thread_count = 0;
  // The RAM for writes that await compaction, over all indexes and loaded versions.
  uint64_t write_memory_bytes = uint64_t{4} << 30;
  // Needed if any index has writes. It must outlive the state.
  LogFollower* log_follower = nullptr;
  // Called on a background thread after each new view is installed, which also happens when the
  // lease expires or is regained. It must not block.
  std::function<void()> on_view_change;
};

// Thread-safe.
class NodeState {
 public:
  // Returns at once, with a view that has no catalog; it does not wait for etcd. The references
  // must outlive the result.
  static absl::StatusOr<std::unique_ptr<NodeState>> Start(NodeStateOptions options,
                                                          const Security& security,
                                                          EtcdClient& etcd, ObjectStore& store,
                                                          DriveArray& drives);
  virtual ~NodeState() = default;

  // Never null. Takes a mutex, so serving threads should keep the result until on_view_change. An
  // idle thread must also let go of an old view, whose extents cannot be reused until it does.
  virtual std::shared_ptr<const ServingView> GetView() const = 0;

  virtual NodeCatalog& GetCatalog() = 0;

  // Reports a list of a local shard that failed VerifyList or could not be read. It is rewritten
  // from the object store, and many reports start a check of the whole shard. Does no I/O. Failed
  // and slow drives need no report: they are detected from DriveArray::GetStatistics.
  virtual void ReportDamagedList(const VersionData& version, ListId list_id) = 0;

  // Of drives and writes. Allocations include replaced shards, until their grace period and last
  // query end.
  virtual void AddDriveStats(v1::NodeStats& stats) const = 0;

  // Begins a graceful shutdown: marks the node unavailable, so that other nodes stop choosing it,
  // and waits until they have had time to notice (under a second if etcd is reachable). The node
  // should answer until then, and afterwards finish its running queries.
  virtual void Withdraw() = 0;
};

}  // namespace flashvec
