// The leader's access to the catalog in etcd: fenced compare-and-swap writes, and a watched copy to
// wait on. Whatever it reads or writes also enters the leader's replica.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "catalog/catalog.h"
#include "catalog/etcd_client.h"
#include "catalog/replication/catalog_sync.h"
#include "control/fleet/completed_deletions.h"
#include "control/fleet/evicted_requests.h"
#include "control/fleet/request_log.h"
#include "util/clock.h"
#include "util/steady_condition_variable.h"

namespace flashvec {

using IndexEntry = CatalogEntry<pb::IndexRecord>;
using IndexEdit = absl::FunctionRef<absl::Status(pb::IndexRecord&)>;

// Thread-safe. UNAVAILABLE means that etcd is unreachable or that the term has ended.
class CatalogEditor {
 public:
  // `etcd` and `sync` must outlive the editor.
  CatalogEditor(EtcdClient& etcd, LeaderFence fence, CatalogSync& sync);

  // Makes all waiting calls, also later ones, return UNAVAILABLE. The editor also stops itself when
  // etcd lacks a record of the replica, because only a new term recovers the catalog.
  void Stop();
  std::stop_token GetStopToken() const { return stop_source_.get_token(); }

  // For the recovery: sets the term of all later writes.
  void SetTerm(uint64_t term);
  uint64_t GetTerm() const;
  // For the recovery: Read and the Edit methods fail with `status` until it is OK.
  void SetRecoveryStatus(absl::Status status);
  absl::StatusOr<Catalog> ReadUnchecked();
  // Returns the recovery status once it is OK, or a few seconds after `start_time`.
  absl::Status WaitForRecovery(TimePoint start_time = Clock::now());

  // A linearizable read. In the first seconds of a term it waits for the recovery.
  absl::StatusOr<Catalog> Read();
  // The same for the cluster record and index `name` alone, at a cost that is independent of the
  // other indexes and the nodes.
  absl::StatusOr<CatalogRecords> ReadIndex(std::string_view name);

  // Returns the watched copy once the catalog is recovered and the copy satisfies `condition`,
  // which runs under a mutex. Otherwise returns DEADLINE_EXCEEDED, or CANCELLED for `stop_token`.
  absl::StatusOr<Catalog> WaitUntil(absl::FunctionRef<bool(const Catalog&)> condition,
                                    TimePoint deadline, const std::stop_token& stop_token = {});
  Catalog GetWatchedCopy() const;

  // Updates Catalog::silent_nodes of the watched copy.
  void UpdateSilentNodes();

  // Returns ABORTED if a condition of `transaction` does not hold.
  absl::StatusOr<EtcdRevision> Commit(EtcdTransaction transaction);

  // These replace `entry` with `record`, unless they are equal, and return ABORTED if the key has
  // changed since `entry` was read.
  absl::StatusOr<IndexEntry> WriteIndex(const IndexEntry& entry, pb::IndexRecord record);
  absl::Status WriteCluster(const CatalogEntry<pb::ClusterRecord>& entry, pb::ClusterRecord record,
                            EtcdTransaction conditions = {});

  // These read a record, apply `edit` and write the result, starting again after a conflict. The
  // result has this term even if `edit` changes nothing, so that no write of a former leader can
  // replace it. They return NOT_FOUND for a missing or dropped index, unless `may_create` is set.
  absl::StatusOr<IndexEntry> EditIndex(std::string_view name, IndexEdit edit,
                                       bool may_create = false);
  absl::Status EditCluster(absl::FunctionRef<absl::Status(pb::ClusterRecord&)> edit);

  // See EvictedRequests::IsRecorded.
  absl::StatusOr<bool> IsRequestRecorded(const pb::IndexRecord& index, const RequestKey& request);
  absl::StatusOr<bool> IsRequestRecorded(const pb::ClusterRecord& cluster,
                                         const RequestKey& request);
  // Like EditCluster and EditIndex, but these skip `edit` if `request` has edited the record
  // before.
  absl::Status EditClusterOnce(const RequestKey& request,
                               absl::FunctionRef<absl::Status(pb::ClusterRecord&)> edit);
  absl::StatusOr<IndexEntry> EditIndexOnce(std::string_view name, const RequestKey& request,
                                           IndexEdit edit);

  CompletedDeletions& deletions() { return deletions_; }

 private:
  void AcceptWatchedCatalog(const Catalog& catalog);
  NodeIdSet ListSilentNodes(const Catalog& catalog) const;
  void MergeIntoReplica(const CatalogRecords& records);
  // Ends the term if etcd has lost data since it held `earlier`.
  absl::Status CheckForRegression(const CatalogRecords& earlier, const CatalogRecords& later);
  template <typename Record>
  absl::StatusOr<CatalogEntry<Record>> WriteRecord(const std::string& key,
                                                   const CatalogEntry<Record>& entry, Record record,
                                                   EtcdTransaction conditions = {});

  EtcdClient& etcd_;
  const LeaderFence fence_;
  CatalogSync& sync_;
  EvictedRequests evicted_requests_;
  CompletedDeletions deletions_{etcd_, fence_, sync_};
  const TimePoint start_time_ = Clock::now();
  std::stop_source stop_source_;

  mutable std::mutex mutex_;
  SteadyConditionVariable state_changed_;
  Catalog catalog_;
  absl::Status recovery_status_ = absl::UnavailableError("the controller is reading the catalog");
  uint64_t term_ = 0;
  // By etcd key. A write that has failed may have reached a node, so its count is not reused.
  std::map<std::string, uint64_t> last_change_counts_;

  std::unique_ptr<EtcdWatcher> watcher_;
};

absl::Status CreateTermEndedError();

// Raises the counters of `index` above all that were used before `cluster.restore_unix_ms`.
void AdvanceCountersPastBackup(const pb::ClusterRecord& cluster, pb::IndexRecord& index);

// Returns INVALID_ARGUMENT for an invalid `name`, and NOT_FOUND for a missing or dropped index.
absl::StatusOr<const pb::IndexRecord*> GetExistingIndex(const CatalogRecords& catalog,
                                                        std::string_view name);

}  // namespace flashvec
