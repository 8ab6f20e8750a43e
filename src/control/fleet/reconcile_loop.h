#pragma once

#include <thread>

#include <absl/status/status.h>

#include "control/fleet/catalog_backup.h"
#include "control/fleet/catalog_editor.h"
#include "control/fleet/reconciler.h"

namespace flashvec {

// A thread that runs a Reconciler after every change of the catalog, and at least once a second,
// and writes the records that it changes. It needs only etcd, so it works while the object store
// is down.
class ReconcileLoop {
 public:
  // `etcd` and `editor` must outlive the object.
  ReconcileLoop(const FleetOptions& options, EtcdClient& etcd, CatalogEditor& editor,
                CatalogBackup& backup);

 private:
  absl::Status ReconcileNextChange(const std::stop_token& stop_token);
  absl::Status SampleLoad(TimePoint now);

  EtcdClient& etcd_;
  CatalogEditor& editor_;
  Reconciler reconciler_;
  EtcdRevision reconciled_revision_ = 0;
  TimePoint next_sample_time_;
  std::jthread thread_;
};

}  // namespace flashvec
