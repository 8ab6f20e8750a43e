// Changes denylists. A million ids exceed etcd's request size limit, so the index record has
// only the most recent ones, and a reference to an immutable object in the store with the others.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include <absl/status/statusor.h>

#include "catalog/denylist.h"
#include "control/fleet/catalog_leader.h"
#include "control/fleet/fleet_manager.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Thread-safe; the updates of an index run one at a time.
class DenylistUpdater {
 public:
  // The arguments must outlive the object.
  DenylistUpdater(CatalogLeader& leader, ObjectStore& store)
      : editor_(leader.editor()), sync_(leader.sync()), store_(store) {}

  // Returns the updated record, which is not yet acknowledged. A node refuses queries while it
  // lacks the object of its epoch, so the result is FAILED_PRECONDITION, and nothing is changed,
  // unless a write quorum has loaded a new one first.
  absl::StatusOr<IndexEntry> UpdateDenylist(const v1::UpdateDenylistRequest& request,
                                            const RequestKey& key);

  // Returns the known revisions up to that of `index`. Does not wait for an update.
  DenylistHistory GetHistory(const pb::IndexRecord& index);

  // Rewrites the object of `ref` from a node's copy if it is missing or damaged.
  absl::Status RepairRevision(const pb::ObjectRef& ref);

  // Deletes the objects that `index`, which must be acknowledged, has replaced. Failures are
  // logged.
  void DeleteOldRevisions(const pb::IndexRecord& index);

 private:
  absl::StatusOr<pb::ObjectRef> StageDenylist(const pb::IndexRecord& index,
                                              std::span<const uint64_t> ids);
  std::mutex& GetIndexMutex(const std::string& index);
  absl::Status WaitUntilLoaded(const IndexEntry& staged);

  CatalogEditor& editor_;
  CatalogSync& sync_;
  ObjectStore& store_;

  // Guards the maps below, and is never held during a wait.
  std::mutex mutex_;
  // By node id: when a wait for the node last timed out.
  std::map<std::string, TimePoint> straggler_times_;
  // These two are by index.
  std::map<std::string, std::mutex> index_mutexes_;
  std::map<std::string, DenylistHistory> histories_;
};

}  // namespace flashvec
