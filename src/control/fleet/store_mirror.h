// Keeps the object store's copy of the catalog as new as the leader's replica.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <stop_token>
#include <thread>

#include <absl/status/status.h>

#include "catalog/replication/catalog_sync.h"

namespace flashvec {

// A background thread merges the stored catalog into the replica, at first and after an error, and
// writes every change of the established replica. Thread-safe.
class StoreMirror {
 public:
  // The arguments must outlive the object.
  StoreMirror(CatalogSync& sync, ObjectStore& store);

  // Returns OK once the store has been read and holds `version`, or UNAVAILABLE at `deadline`.
  absl::Status WaitUntilStored(const CatalogVersion& version, TimePoint deadline,
                               const std::stop_token& stop_token);

  bool HasStored(const CatalogVersion& version);

  // CheckStoredIndexes, which must precede every deletion of the objects of `records`. Blocks.
  absl::Status CheckIndexes(const CatalogRecords& records);
  // That error, from its discovery until the store has accepted the whole catalog again.
  absl::Status GetRestoreError();

  // The store's owner, or 0 before the first write. A store without one gets a new id.
  uint64_t GetClusterId() const { return cluster_id_; }
  // The result of the last access to the store.
  absl::Status GetLastStatus();

 private:
  absl::Status ClaimStore();
  absl::Status WriteCatalog(const CatalogRecords& records, bool should_repair);
  absl::Status MirrorNextChange(const std::stop_token& stop_token);

  CatalogSync& sync_;
  ObjectStore& store_;

  std::atomic<uint64_t> cluster_id_ = 0;
  // Only for the thread. A search for lost objects takes time in the number of indexes, so it
  // follows the changes once they pause, or at this time.
  std::optional<TimePoint> repair_time_;

  std::mutex mutex_;
  SteadyConditionVariable version_stored_;
  // Only the thread changes these. Empty until the store has been read.
  std::optional<CatalogVersion> stored_version_;
  absl::Status last_status_;
  // Also set by CheckIndexes.
  absl::Status restore_error_;

  std::jthread thread_;
};

}  // namespace flashvec
