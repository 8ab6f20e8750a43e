// The leader's part of the catalog protocol (docs/internals/catalog.md): it recovers the catalog
// at the start of its term, keeps the member list, grants leases and acknowledges changes.
#pragma once

#include <stop_token>
#include <thread>

#include <absl/status/statusor.h>

#include "catalog/replication/leader_rules.h"
#include "control/fleet/catalog_editor.h"
#include "control/fleet/store_mirror.h"

namespace flashvec {

// Exists for one term. Thread-safe.
class CatalogLeader {
 public:
  // A client or a build may have seen an unacknowledged change that etcd has lost with its data.
  // Restoring an index therefore advances its epoch, denylist revision and version number by this.
  static constexpr uint64_t kRestoreGap = 1000;

  // A node that is down for `eviction_delay` stops being a member. The references must outlive the
  // object.
  CatalogLeader(EtcdClient& etcd, LeaderFence fence, ObjectStore& store, const Security& security,
                Duration eviction_delay);
  ~CatalogLeader() { editor_.Stop(); }

  CatalogEditor& editor() { return editor_; }
  CatalogSync& sync() { return sync_; }

  // To be called before a change. Returns the catalog, in which the members that do not answer now
  // are unavailable, or FAILED_PRECONDITION, naming them, if the others are no write quorum.
  absl::StatusOr<Catalog> ProbeMembers();
  // The same for a change that needs no catalog. Returns the members that do not answer.
  absl::StatusOr<NodeIdSet> CheckWriteQuorum();

  // To be called after a change. Returns OK once every earlier write of the editor is durable and
  // no node starts a query without it, or UNKNOWN, naming the nodes that prevent that.
  absl::Status AcknowledgeChanges();

  // For the changes that concern builds and no query. Returns the catalog once its index records
  // are also in the store, which makes them durable without the nodes.
  absl::StatusOr<Catalog> StoreIndexes();
  // The same for one index. The record of an unknown one is empty.
  absl::StatusOr<IndexEntry> StoreIndex(std::string_view name);
  // Like StoreIndexes, but acknowledged records suffice if the store refuses writes.
  absl::StatusOr<Catalog> ReadDurableIndexes();
  // Likewise for the cluster record.
  absl::Status StoreClusterRecord();

  // Must precede each deletion of the objects of index `name`, or of any if it is empty. Returns
  // FAILED_PRECONDITION while the store is a backup that has not been adopted.
  absl::Status CheckStoreIsCurrent(std::string_view name = "");
  // That error, as last found. Does no I/O.
  absl::Status GetRestoreError() { return mirror_.GetRestoreError(); }
  // Updates IndexRecord.stored_versions if the store holds `index`. Only the detection of a restore
  // depends on that, so errors are ignored.
  void RecordStoredVersions(const pb::IndexRecord& index);

 private:
  void RunTerm();
  absl::Status RecoverCatalog();
  absl::Status StartTerm();
  absl::Status RestoreIndexes();
  absl::Status UpdateMembers();
  absl::Status WriteAfterAcknowledgement(const Catalog& catalog, const pb::ClusterRecord& cluster);
  absl::Status UpdateDownDurations(const Catalog& catalog);
  void ConfirmLeadership();

  const Duration eviction_delay_;
  ObjectStore& store_;
  const pb::ProcessLocation location_;
  // Used only by `term_thread_`. `acknowledgement_` is that of the cluster record
  // `awaited_version_`.
  RecordVersion awaited_version_;
  Acknowledgement acknowledgement_{{}, 0};
  bool is_restoring_backup_ = false;
  TimePoint down_update_time_ = Clock::now();
  CatalogSync sync_;
  CatalogEditor editor_;
  const std::stop_token stop_token_ = editor_.GetStopToken();
  StoreMirror mirror_;
  PeriodicThread confirmation_thread_;
  PeriodicThread silence_thread_;
  std::jthread term_thread_;
};

}  // namespace flashvec
