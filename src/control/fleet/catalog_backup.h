// Keeps a copy of every index record in the object store, and restores etcd from the copies.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include <absl/status/status.h>
#include <absl/synchronization/notification.h>

#include "control/fleet/catalog_editor.h"
#include "storage/objects/object_store.h"
#include "util/clock.h"

namespace flashvec {

// A background thread first restores each index whose backup is ahead of etcd, then marks the
// catalog initialized, and from then on saves every changed record. Thread-safe.
class CatalogBackup {
 public:
  // A backup may lack the last changes before etcd was lost, which clients may have seen. A restore
  // therefore advances the epoch, the denylist revision and the version number by this much.
  static constexpr uint64_t kRestoreGap = 1000;

  // The arguments must outlive the object.
  CatalogBackup(CatalogEditor& editor, ObjectStore& store);

  // Waits a few seconds for the restore; until then, etcd may lack versions that are being served.
  absl::Status WaitForRestore();

  // For what must also work while the store is down. Returns whether the restore is complete, once
  // it is, or its first attempt has failed, or the object is a few seconds old.
  bool WaitForFirstAttempt();

  // Returns once `index`, or a later record of that index, is durable in the store.
  absl::Status SaveIndex(const pb::IndexRecord& index);

 private:
  void RunUntilStopped(const std::stop_token& stop_token);
  absl::Status RestoreCatalog();
  absl::Status SaveChanges(const std::stop_token& stop_token);

  CatalogEditor& editor_;
  ObjectStore& store_;

  const TimePoint start_time_ = Clock::now();
  absl::Notification first_attempt_ended_;
  absl::Notification restored_;

  std::mutex save_mutex_;
  // By index name: the change_count of the last record saved.
  std::map<std::string, uint64_t> saved_change_counts_;
  // The catalog revision up to which the thread has saved every index.
  EtcdRevision saved_revision_ = 0;

  std::jthread thread_;
};

}  // namespace flashvec
