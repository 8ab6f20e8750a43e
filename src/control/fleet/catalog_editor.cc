#include "control/fleet/catalog_editor.h"

#include <algorithm>
#include <functional>
#include <utility>

#include <absl/strings/str_format.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "catalog/records.h"
#include "util/name.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kRecoveryTimeout = kEstablishmentGracePeriod + std::chrono::seconds(2);

// MessageDifferencer is too slow for a comparison of every index after each change.
std::string SerializeDeterministically(const google::protobuf::Message& message) {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream output(&stream);
    output.SetSerializationDeterministic(true);
    message.SerializeToCodedStream(&output);
  }
  return bytes;
}

absl::Status CreateMissingIndexError(std::string_view name) {
  return absl::NotFoundError(absl::StrFormat("index \"%s\" does not exist", name));
}

}  // namespace

absl::Status CreateTermEndedError() {
  return absl::UnavailableError("this controller is no longer the leader");
}

// Any number of changes may have followed a backup, also under an earlier restore of it, but fewer
// than one each millisecond, and fewer than one build each second.
void AdvanceCountersPastBackup(const pb::ClusterRecord& cluster, pb::IndexRecord& index) {
  const uint64_t unix_ms = cluster.restore_unix_ms();
  const bool is_dropped = IsDropped(index);
  index.set_last_reserved_version(std::max(index.last_reserved_version(), unix_ms / 1000));
  index.set_last_restored_version(index.last_reserved_version());
  if (is_dropped) index.set_last_dropped_version(index.last_reserved_version());
  index.set_epoch(std::max(index.epoch(), unix_ms));
  index.set_denylist_revision(std::max(index.denylist_revision(), unix_ms));
  // An index takes over 1,000 writes a second, but under a million.
  index.set_min_revision(std::max(index.min_revision(), unix_ms * 1000));
}

CatalogEditor::CatalogEditor(EtcdClient& etcd, LeaderFence fence, CatalogSync& sync)
    : etcd_(etcd),
      fence_(std::move(fence)),
      sync_(sync),
      evicted_requests_(etcd),
      watcher_(WatchCatalog(etcd, std::bind_front(&CatalogEditor::AcceptWatchedCatalog, this))) {}

void CatalogEditor::AcceptWatchedCatalog(const Catalog& catalog) {
  // Only this thread writes the records of `catalog_`.
  if (!CheckForRegression(catalog_, catalog).ok()) return;
  MergeIntoReplica(catalog);
  sync_.SetPeers(catalog);
  const std::lock_guard lock(mutex_);
  catalog_.silent_nodes = std::exchange(catalog_, catalog).silent_nodes;
  state_changed_.NotifyAll();
}

NodeIdSet CatalogEditor::ListSilentNodes(const Catalog& catalog) const {
  return sync_.Read([&](const CatalogReplica& replica, LeaseTime now) {
    NodeIdSet node_ids;
    for (const auto& [node_id, node] : catalog.nodes) {
      if (replica.IsSilent(node_id, now) ||
          replica.GetPeerReport(node_id).incarnation != node->incarnation()) {
        node_ids.insert(node_id);
      }
    }
    return node_ids;
  });
}

void CatalogEditor::UpdateSilentNodes() {
  Catalog copy;
  std::unique_lock lock(mutex_);
  copy.nodes = catalog_.nodes;
  lock.unlock();
  NodeIdSet node_ids = ListSilentNodes(copy);
  lock.lock();
  if (node_ids == catalog_.silent_nodes) return;
  catalog_.silent_nodes = std::move(node_ids);
  state_changed_.NotifyAll();
}

void CatalogEditor::MergeIntoReplica(const CatalogRecords& records) {
  // Another cluster's records can appear only with a replaced etcd, which ends the term.
  sync_.Update(
      [&](CatalogReplica& replica, LeaseTime) { replica.MergeEtcdRecords(records).IgnoreError(); });
}

// Revisions do not reveal every snapshot: one from before etcd was emptied can have a higher one.
absl::Status CatalogEditor::CheckForRegression(const CatalogRecords& earlier,
                                               const CatalogRecords& later) {
  if (!etcd_.HasRegressedSince(fence_)) {
    if (CoversVersion(GetCatalogVersion(later), GetCatalogVersion(earlier))) {
      return absl::OkStatus();
    }
    etcd_.ReportRegression();
  }
  Stop();
  return CreateTermEndedError();
}

void CatalogEditor::Stop() {
  stop_source_.request_stop();
  const std::lock_guard lock(mutex_);
  state_changed_.NotifyAll();
}

void CatalogEditor::SetTerm(uint64_t term) {
  const std::lock_guard lock(mutex_);
  term_ = term;
}

uint64_t CatalogEditor::GetTerm() const {
  const std::lock_guard lock(mutex_);
  return term_;
}

void CatalogEditor::SetRecoveryStatus(absl::Status status) {
  const std::lock_guard lock(mutex_);
  recovery_status_ = std::move(status);
  state_changed_.NotifyAll();
}

absl::StatusOr<Catalog> CatalogEditor::ReadUnchecked() {
  ASSIGN_OR_RETURN(Catalog catalog, ReadCatalog(etcd_));
  MergeIntoReplica(catalog);
  catalog.silent_nodes = ListSilentNodes(catalog);
  return catalog;
}

absl::Status CatalogEditor::WaitForRecovery(TimePoint start_time) {
  std::unique_lock lock(mutex_);
  state_changed_.WaitUntil(lock, GetStopToken(), start_time + kRecoveryTimeout,
                           [this] { return recovery_status_.ok(); });
  return stop_source_.stop_requested() ? CreateTermEndedError() : recovery_status_;
}

absl::StatusOr<Catalog> CatalogEditor::Read() {
  RETURN_IF_ERROR(WaitForRecovery(start_time_));
  const CatalogRecords known_records = sync_.GetRecords();
  ASSIGN_OR_RETURN(Catalog catalog, ReadUnchecked());
  RETURN_IF_ERROR(CheckForRegression(known_records, catalog));
  return catalog;
}

absl::StatusOr<CatalogRecords> CatalogEditor::ReadIndex(std::string_view name) {
  RETURN_IF_ERROR(ValidateName("index", name));
  RETURN_IF_ERROR(WaitForRecovery(start_time_));
  const CatalogRecords known_records = sync_.Read([&](const CatalogReplica& replica, LeaseTime) {
    const auto [begin, end] = replica.records().indexes.equal_range(name);
    return CatalogRecords{replica.records().cluster, {begin, end}};
  });
  ASSIGN_OR_RETURN(CatalogRecords records, ReadIndexRecords(etcd_, name));
  MergeIntoReplica(records);
  RETURN_IF_ERROR(CheckForRegression(known_records, records));
  return records;
}

absl::StatusOr<Catalog> CatalogEditor::WaitUntil(absl::FunctionRef<bool(const Catalog&)> condition,
                                                 TimePoint deadline,
                                                 const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const bool is_satisfied = state_changed_.WaitUntil(lock, stop_token, deadline, [&] {
    return stop_source_.stop_requested() || (recovery_status_.ok() && condition(catalog_));
  });
  if (stop_source_.stop_requested()) return CreateTermEndedError();
  if (is_satisfied) return catalog_;
  if (stop_token.stop_requested()) return absl::CancelledError("the wait was cancelled");
  return absl::DeadlineExceededError("the catalog did not change in time");
}

Catalog CatalogEditor::GetWatchedCopy() const {
  const std::lock_guard lock(mutex_);
  return catalog_;
}

absl::StatusOr<EtcdRevision> CatalogEditor::Commit(EtcdTransaction transaction) {
  absl::StatusOr<EtcdRevision> revision = etcd_.Commit(transaction.IfLeader(fence_));
  if (absl::IsPermissionDenied(revision.status())) return CreateTermEndedError();
  return revision;
}

template <typename Record>
absl::StatusOr<CatalogEntry<Record>> CatalogEditor::WriteRecord(const std::string& key,
                                                                const CatalogEntry<Record>& entry,
                                                                Record record,
                                                                EtcdTransaction conditions) {
  if (SerializeDeterministically(*entry) == SerializeDeterministically(record)) return entry;
  if (record.cluster_id() == 0) {
    record.set_cluster_id(
        sync_.Read([](const CatalogReplica& replica, LeaseTime) { return replica.cluster_id(); }));
  }
  {
    const std::lock_guard lock(mutex_);
    uint64_t& change_count = last_change_counts_[key];
    change_count = std::max(change_count, record.change_count()) + 1;
    record.set_change_count(change_count);
    record.set_term(term_);
  }
  ASSIGN_OR_RETURN(
      const EtcdRevision revision,
      Commit(
          conditions.IfModRevision(key, entry.mod_revision).Put(key, record.SerializeAsString())));
  return CatalogEntry<Record>{std::make_shared<Record>(std::move(record)), revision};
}

absl::StatusOr<IndexEntry> CatalogEditor::WriteIndex(const IndexEntry& entry,
                                                     pb::IndexRecord record) {
  const std::string key = GetIndexKey(record.name());
  EtcdTransaction transaction;
  RETURN_IF_ERROR(evicted_requests_.AddWrites(record.name(), entry->request_log(),
                                              record.request_log(), transaction));
  ASSIGN_OR_RETURN(IndexEntry result,
                   WriteRecord(key, entry, std::move(record), std::move(transaction)));
  if (result.record != entry.record) MergeIntoReplica({.indexes = {{result->name(), result}}});
  return result;
}

absl::Status CatalogEditor::WriteCluster(const CatalogEntry<pb::ClusterRecord>& entry,
                                         pb::ClusterRecord record, EtcdTransaction conditions) {
  RETURN_IF_ERROR(
      evicted_requests_.AddWrites("", entry->request_log(), record.request_log(), conditions));
  ASSIGN_OR_RETURN(const auto result,
                   WriteRecord(kClusterKey, entry, std::move(record), std::move(conditions)));
  MergeIntoReplica({.cluster = result});
  return absl::OkStatus();
}

absl::StatusOr<IndexEntry> CatalogEditor::EditIndex(std::string_view name, IndexEdit edit,
                                                    bool may_create) {
  while (true) {
    ASSIGN_OR_RETURN(CatalogRecords catalog, ReadIndex(name));
    if (!may_create) RETURN_IF_ERROR(GetExistingIndex(catalog, name).status());
    const bool is_new = !catalog.indexes.contains(name);
    const IndexEntry& entry = catalog.indexes[std::string(name)];
    pb::IndexRecord record = *entry;
    if (is_new) AdvanceCountersPastBackup(*catalog.cluster, record);
    record.set_name(name);
    record.set_term(GetTerm());
    RETURN_IF_ERROR(edit(record));
    auto result = WriteIndex(entry, std::move(record));
    if (!absl::IsAborted(result.status())) return result;
  }
}

absl::Status CatalogEditor::EditCluster(absl::FunctionRef<absl::Status(pb::ClusterRecord&)> edit) {
  while (true) {
    ASSIGN_OR_RETURN(const Catalog catalog, Read());
    pb::ClusterRecord record = *catalog.cluster;
    RETURN_IF_ERROR(edit(record));
    absl::Status status = WriteCluster(catalog.cluster, std::move(record));
    if (!absl::IsAborted(status)) return status;
  }
}

absl::StatusOr<bool> CatalogEditor::IsRequestRecorded(const pb::IndexRecord& index,
                                                      const RequestKey& request) {
  return evicted_requests_.IsRecorded(index.name(), index.request_log(), request);
}

absl::StatusOr<bool> CatalogEditor::IsRequestRecorded(const pb::ClusterRecord& cluster,
                                                      const RequestKey& request) {
  return evicted_requests_.IsRecorded("", cluster.request_log(), request);
}

absl::Status CatalogEditor::EditClusterOnce(
    const RequestKey& request, absl::FunctionRef<absl::Status(pb::ClusterRecord&)> edit) {
  return EditCluster([&](pb::ClusterRecord& record) -> absl::Status {
    ASSIGN_OR_RETURN(const bool is_recorded, IsRequestRecorded(record, request));
    if (is_recorded) return absl::OkStatus();
    return request.ExecuteOnce(record, [&] { return edit(record); });
  });
}

absl::StatusOr<IndexEntry> CatalogEditor::EditIndexOnce(std::string_view name,
                                                        const RequestKey& request, IndexEdit edit) {
  const auto edit_once = [&](pb::IndexRecord& record) -> absl::Status {
    ASSIGN_OR_RETURN(const bool is_recorded, IsRequestRecorded(record, request));
    if (is_recorded) return absl::OkStatus();
    return request.ExecuteOnce(
        record, [&] { return IsDropped(record) ? CreateMissingIndexError(name) : edit(record); });
  };
  // The request log outlives a drop.
  return EditIndex(name, edit_once, /*may_create=*/true);
}

absl::StatusOr<const pb::IndexRecord*> GetExistingIndex(const CatalogRecords& catalog,
                                                        std::string_view name) {
  RETURN_IF_ERROR(ValidateName("index", name));
  const auto entry = catalog.indexes.find(name);
  if (entry != catalog.indexes.end() && !IsDropped(*entry->second)) return &*entry->second;
  return CreateMissingIndexError(name);
}

}  // namespace flashvec
