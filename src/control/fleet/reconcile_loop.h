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
  absl::Status SampleLoad(TimePoint now);

  EtcdClient& etcd_;
  CatalogLeader& leader_;
  CatalogEditor& editor_ = leader_.editor();
  Reconciler reconciler_;
  EtcdRevision reconciled_revision_ = 0;
  TimePoint next_sample_time_;
  std::jthread thread_;
};

}  // namespace flashvec
