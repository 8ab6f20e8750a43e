// The typed view of the etcd keys that describe serving:
//
//   serving/cluster        pb::ClusterRecord
//   serving/indexes/NAME   pb::IndexRecord
//   serving/nodes/ID       pb::NodeRecord
//   serving/leases/ID      empty; exists while the node's lease does
//   serving/registered/ID  empty; written with the node's record, see HasUnrecordedRestart
//   load/ID                pb::LoadReport; changes often, so nodes do not watch it
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "catalog/etcd_watcher.h"
#include "flashvec/internal/catalog.pb.h"

namespace flashvec {

inline constexpr char kClusterKey[] = "serving/cluster";
inline constexpr std::string_view kLoadReportPrefix = "load/";

// Each argument must have passed ValidateName.
std::string GetIndexKey(std::string_view index);
std::string GetNodeKey(std::string_view node_id);
std::string GetNodeLeaseKey(std::string_view node_id);
std::string GetRegistrationKey(std::string_view node_id);
std::string GetLoadReportKey(std::string_view node_id);

// Deletes the keys of `node_id` that have no lease.
EtcdTransaction CreateNodeDeletion(std::string_view node_id);

// An immutable record and the revision that a compare-and-swap on its key must name.
template <typename Record>
struct CatalogEntry {
  const Record& operator*() const { return *record; }
  const Record* operator->() const { return record.get(); }

  std::shared_ptr<const Record> record = std::make_shared<const Record>();
  // 0 if the key does not exist.
  EtcdRevision mod_revision = 0;
};

// The records that the leading controller writes, and that the nodes and the store replicate. None
// is ever deleted. A copy shares the records.
struct CatalogRecords {
  CatalogEntry<pb::ClusterRecord> cluster;
  std::map<std::string, CatalogEntry<pb::IndexRecord>, std::less<>> indexes;
};

// The keys under "serving/" at one revision.
struct Catalog : CatalogRecords {
  // Both return null if there is no such record.
  const pb::IndexRecord* FindIndex(std::string_view name) const;
  const pb::NodeRecord* FindNode(std::string_view node_id) const;

  // True if the node holds its lease in etcd and is not shutting down.
  bool IsNodeRunning(std::string_view node_id) const;
  // True if the node has announced its shutdown and released its lease.
  bool HasNodeShutDown(std::string_view node_id) const;
  // True if a process has deleted the node's record in order to vote while etcd was full, and none
  // has registered since. A loss of etcd's data would also have removed the registration key.
  bool HasUnrecordedRestart(std::string_view node_id) const;
  // True if the node is running, may hold a serving lease, has one and can be reached.
  bool IsNodeAvailable(std::string_view node_id) const;
  // Returns FAILED_PRECONDITION, naming them, if running nodes or members that have not shut down
  // cannot read `format_version`.
  absl::Status CheckNodesReadFormat(uint32_t format_version) const;
  // The same for nodes of release 0.5.0 or earlier. `action` completes "cannot".
  absl::Status CheckNodesAreUpgraded(std::string_view action) const;
  bool IsNodeDraining(std::string_view node_id) const;
  // True if the node is available and CanServeShard holds for its record.
  bool IsReplicaReady(std::string_view node_id, const pb::IndexRecord& index, uint64_t manifest_id,
                      uint64_t shard_id) const;

  EtcdRevision revision = 0;
  std::map<std::string, CatalogEntry<pb::NodeRecord>, std::less<>> nodes;
  std::set<std::string, std::less<>> leased_nodes;
  // The ids that have a registration key.
  std::set<std::string, std::less<>> registered_nodes;
  // Only in the leader's copies: the nodes that do not answer it.
  std::set<std::string, std::less<>> silent_nodes;
};

// A linearizable read.
absl::StatusOr<Catalog> ReadCatalog(EtcdClient& etcd);
// Linearizable reads of the cluster record, and of that of `index` if it exists.
absl::StatusOr<CatalogRecords> ReadIndexRecords(EtcdClient& etcd, std::string_view index);

// Calls `callback` on the watcher's thread with the whole catalog, first and after every change.
std::unique_ptr<EtcdWatcher> WatchCatalog(EtcdClient& etcd,
                                          std::function<void(const Catalog&)> callback);

}  // namespace flashvec
