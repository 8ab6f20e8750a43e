// Changes denylists. A million ids exceed etcd's request size limit, so the index record has
// only the most recent ones, and a reference to an immutable object in the store with the others.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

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
  DenylistUpdater(CatalogLeader& leader, ObjectStore& store);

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
  // logged. After a deletion, objects that reappear may be those of a backup, and stay.
  void DeleteOldRevisions(const pb::IndexRecord& index);

 private:
  using SharedIds = std::shared_ptr<const std::vector<uint64_t>>;

  struct IndexState {
    void SetStoredIds(const pb::ObjectRef& ref, std::vector<uint64_t> ids) {
      stored_checksum = ref.checksum();
      stored_ids = std::make_shared<std::vector<uint64_t>>(std::move(ids));
    }

    // Held while an object is written and staged. Acquired before `record_mutex`.
    std::mutex object_mutex;
    // Held from a read of the denied ids until their change. Guards the members below.
    std::mutex record_mutex;
    // The contents of the object that was last read or written.
    uint64_t stored_checksum = 0;
    SharedIds stored_ids;
  };

  // Returns nullopt, having changed nothing, if the update needs `may_write_object`.
  absl::StatusOr<std::optional<IndexEntry>> TryUpdate(const v1::UpdateDenylistRequest& request,
                                                      const RequestKey& key, IndexState& state,
                                                      bool may_write_object);
  absl::StatusOr<SharedIds> ReadStoredIds(const pb::IndexRecord& index, IndexState& state);
  // Keeps a long series of denials from filling etcd.
  void WaitForWriteBudget(size_t record_bytes);
  void RunMerges(const std::stop_token& stop_token);
  absl::Status MergeRecentIds(const std::string& name);
  absl::StatusOr<pb::ObjectRef> StageDenylist(const pb::IndexRecord& index,
                                              std::span<const uint64_t> ids);
  IndexState& GetIndexState(const std::string& index);
  absl::Status WaitUntilLoaded(const IndexEntry& staged);

  CatalogLeader& leader_;
  CatalogEditor& editor_ = leader_.editor();
  CatalogSync& sync_ = leader_.sync();
  ObjectStore& store_;

  // Guards the members below, and is never held during I/O.
  std::mutex mutex_;
  // By node id: when a wait for the node last timed out.
  std::map<std::string, TimePoint> straggler_times_;
  // These are by index.
  std::map<std::string, IndexState> index_states_;
  std::map<std::string, DenylistHistory> histories_;
  // When the records written so far would have been written at the sustained rate.
  TimePoint budget_time_;
  // Index names.
  std::deque<std::string> pending_merges_;
  SteadyConditionVariable merge_requested_;

  std::jthread merge_thread_;
};

}  // namespace flashvec
