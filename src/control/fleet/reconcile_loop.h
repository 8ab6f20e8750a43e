#pragma once

#include <thread>

#include <absl/status/status.h>

#include "control/fleet/catalog_leader.h"
#include "control/fleet/reconciler.h"

namespace flashvec {

// A thread that runs a Reconciler after every change of the catalog, and at least once a second,
// and writes the records that it changes. It works while the object store is down.
class ReconcileLoop {
 public:
  // `etcd` and `leader` must outlive the object.
  ReconcileLoop(const FleetOptions& options, EtcdClient& etcd, CatalogLeader& leader);

 private:
  absl::Status ReconcileNextChange(const std::stop_token& stop_token);
  absl::Status ReconcileCatalog(Catalog catalog, TimePoint now);
  // Like CatalogEditor::WriteIndex, but denials since `entry` are no conflict.
  absl::StatusOr<IndexEntry> WriteIndex(const IndexEntry& entry, const pb::IndexRecord& index);
  absl::Status SampleLoad(TimePoint now);

  EtcdClient& etcd_;
  CatalogLeader& leader_;
  CatalogEditor& editor_ = leader_.editor();
  Reconciler reconciler_;
  // The input of the last pass, and whether that pass has written all of its changes.
  Catalog reconciled_catalog_;
  bool is_pass_complete_ = false;
  TimePoint next_sample_time_;
  std::jthread thread_;
};

}  // namespace flashvec
