// A node's part of the catalog protocol (docs/internals/catalog.md): its replica, file and lease.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <thread>

#include <absl/status/statusor.h>

#include "catalog/denylist.h"
#include "catalog/replication/catalog_sync.h"
#include "serve/state/catalog_directory.h"
#include "serve/state/serving_view.h"
#include "serve/state/wake_signal.h"

namespace flashvec {

// Thread-safe.
class NodeCatalog {
 public:
  struct Snapshot {
    // Unless this is OK, `records` may be arbitrarily old and must not be used.
    absl::Status establishment_status = absl::UnavailableError("etcd has not answered");
    CatalogRecords records;
    // The same object for as long as `records` is the same.
    std::shared_ptr<ServingLease> lease = std::make_shared<ServingLease>();
  };

  // `change_signal` is notified when the snapshot changes. The references must outlive the object.
  // Destruction records in the state directory that the process no longer serves.
  NodeCatalog(const pb::NodeRecord& identity, std::filesystem::path state_directory,
              const Security& security, ObjectStore& store, WakeSignal& change_signal);

  CatalogSync& sync() { return sync_; }
  const CatalogDirectory& directory() const { return directory_; }

  // Merges what the watch of etcd has delivered. After an error, the node must not register.
  absl::Status MergeEtcdCatalog(const Catalog& catalog);

  // Adds this process's claim to its id's vote to `record`. Fails if another process has the id in
  // `catalog`, which must have been merged. The node must then neither register nor call its peers.
  absl::Status AddVoteClaim(const Catalog& catalog, pb::NodeRecord& record) const;
  // See ProcessSuccession::ObserveFullEtcd.
  bool ObserveFullEtcd();
  // Lets the process vote although etcd has no space for `record`.
  void SkipRegistration(const pb::NodeRecord& record);

  // Sends this process's `record` to the peers while etcd's `catalog` shows an unrecorded restart.
  void AnnounceRecord(const Catalog& catalog, const pb::NodeRecord& record);
  // Adds the records that peers have sent in that way to `catalog`, where `etcd_catalog` lacks
  // them.
  Catalog AddUnregisteredPeers(const Catalog& etcd_catalog, Catalog catalog) const;
  // CatalogSync::SetPeers, with the addresses that those records have had, also before a restart.
  void SetPeers(Catalog catalog);

  Snapshot GetSnapshot() const;

  // To be called once the serving threads have been sent a view of `snapshot`. Revokes the lease of
  // the previous one. A background thread then saves the records and reports them as applied.
  void MarkInstalled(const Snapshot& snapshot);

  // Returns why the installed records are not in the state directory, if the last attempt failed.
  absl::Status GetSaveStatus() const;

  // Reads `ref` from the disk, the store or a peer, and keeps a copy on the disk.
  absl::StatusOr<std::shared_ptr<const Denylist>> LoadDenylist(const pb::ObjectRef& ref);

 private:
  void ObserveReplica(const CatalogReplica& replica);
  void ReadStoreWhenNeeded(const std::stop_token& stop_token);
  void SaveProcess(pb::NodeRecord& saved_process, bool has_stopped);
  void SavePeers(pb::ClusterRecord& saved_peers);
  void SaveInstalledRecords(const std::stop_token& stop_token);

  const pb::NodeRecord& identity_;
  const CatalogDirectory directory_;
  ObjectStore& store_;
  WakeSignal& change_signal_;
  WakeSignal install_signal_;

  mutable std::mutex mutex_;
  Snapshot latest_;
  uint64_t latest_generation_ = UINT64_MAX;
  Snapshot installed_;
  absl::Status save_status_;
  // The latest ProcessSuccession::CreateRecord and role.
  pb::NodeRecord process_;
  bool lacks_vote_ = false;
  NodeRecordMap unregistered_peers_;
  // Has only `node_processes`: the incarnation of each member for which an unregistered successor
  // votes, with that successor's address.
  pb::ClusterRecord announced_peers_ = directory_.ReadPeers().value_or(pb::ClusterRecord());

  CatalogSync sync_;
  std::jthread store_thread_;
  std::jthread disk_thread_;
};

}  // namespace flashvec
