#include "control/fleet/catalog_leader.h"

#include <algorithm>
#include <string>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "catalog/replication/catalog_store.h"
#include "catalog/replication/process_location.h"
#include "control/fleet/publication.h"
#include "storage/objects/object_store.h"
#include "util/random_id.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kPollInterval = milliseconds(25);
constexpr Duration kWatchTimeout = milliseconds(100);
constexpr Duration kRetryInterval = milliseconds(250);
// A probe waits this long for all members, and kProbeTimeout for a write quorum.
constexpr Duration kProbeStragglerTimeout = seconds(1);
constexpr Duration kProbeTimeout = seconds(4);
constexpr Duration kAcknowledgementTimeout = kFencingDelay + seconds(3);
// An acknowledgement that needs no copy in the store waits this long for one.
constexpr Duration kOptionalStoreTimeout = seconds(1);
constexpr Duration kStoreTimeout = seconds(10);
constexpr Duration kMaxDownUpdateInterval = seconds(5);

void AdvanceCounters(pb::IndexRecord& index) {
  constexpr uint64_t kGap = CatalogLeader::kRestoreGap;
  if (IsDropped(index)) index.set_last_dropped_version(index.last_dropped_version() + kGap);
  index.set_last_reserved_version(index.last_reserved_version() + kGap);
  index.set_last_restored_version(index.last_reserved_version());
  index.set_epoch(index.epoch() + kGap);
  index.set_denylist_revision(index.denylist_revision() + kGap);
}

uint64_t GetUnixMilliseconds() {
  return std::chrono::system_clock::now().time_since_epoch() / milliseconds(1);
}

// Whether no member has kept the catalog, in its process or its original state directory. etcd and
// the store may then both be backups.
bool HaveAllMembersLostTheCatalog(const CatalogReplica& replica, const Catalog& catalog) {
  const pb::ClusterRecord& cluster = *replica.records().cluster;
  const auto has_kept_catalog = [&](const std::string& node_id) {
    const PeerReport& report = replica.GetPeerReport(node_id);
    const pb::NodeRecord* node = catalog.FindNode(node_id);
    const uint64_t incarnation = GetMemberIncarnation(cluster, node_id);
    if (report.incarnation == 0) return false;
    if (report.incarnation == incarnation) return true;
    return report.has_disk_copy &&
           (incarnation == 0 || node == nullptr ||
            HaveSameDirectory(cluster.node_processes().at(node_id).location(), node->location()));
  };
  return !cluster.members().empty() && std::ranges::none_of(cluster.members(), has_kept_catalog);
}

// Whether `index` was last written before a backup was restored, and `store` has none of its
// versions. False if `store` is unavailable.
bool IsLostInRestore(const pb::IndexRecord& index, const pb::ClusterRecord& cluster,
                     ObjectStore& store) {
  const auto is_missing = [&](const auto& version) {
    return absl::IsNotFound(store.Read(GetManifestRef(version.second).key()).status());
  };
  // The upper half of a term is at least the Unix time of its start; see StartTerm. Within the
  // term of an adoption, only the epoch shows that; see AdvanceCountersPastBackup.
  return index.term() >> 32 < cluster.restore_unix_ms() / 1000 &&
         index.epoch() < cluster.restore_unix_ms() && !index.versions().empty() &&
         std::all_of(index.versions().begin(), index.versions().end(), is_missing) &&
         store.ReadClusterId().value_or(0) != 0;
}

void UnpublishAllTags(pb::IndexRecord& index) {
  while (!index.tags().empty()) {
    CHECK_OK(UnpublishTag(index, std::string(index.tags().begin()->first)));
  }
  // The next build cannot be compared with a missing version.
  for (auto& [model_tag, tag] : *index.mutable_unpublished_tags()) tag.clear_last_served_version();
}

// An evicted node stays in `down_seconds` until it is removed.
bool ListsNode(const pb::ClusterRecord& cluster, const std::string& node_id) {
  return ContainsNode(cluster.members(), node_id) || cluster.down_seconds().contains(node_id);
}

std::string FormatMembers(const pb::ClusterRecord& cluster) {
  return FormatNodeIds({cluster.members().begin(), cluster.members().end()});
}

}  // namespace

CatalogLeader::CatalogLeader(EtcdClient& etcd, LeaderFence fence, ObjectStore& store,
                             const Security& security, Duration eviction_delay)
    : eviction_delay_(eviction_delay),
      store_(store),
      location_(GetProcessLocation(FileDescriptor(-1))),
      sync_({kLeaderId, GenerateRandomId(), std::nullopt, GetLeaseTime()}, security,
            [&store](const CatalogReplica& replica) {
              store.RequireClusterId(replica.cluster_id());
            }),
      editor_(etcd, std::move(fence), sync_),
      mirror_(sync_, store),
      confirmation_thread_(kLeaderGrantPeriod / 4, [this] { ConfirmLeadership(); }),
      silence_thread_(kPollInterval, [this] { editor_.UpdateSilentNodes(); }),
      term_thread_([this] { RunTerm(); }) {}

void CatalogLeader::ConfirmLeadership() {
  const LeaseTime request_time = GetLeaseTime();
  if (stop_token_.stop_requested() || !editor_.Commit({}).ok()) return;
  sync_.Update(
      [&](CatalogReplica& replica, LeaseTime) { replica.ConfirmLeadership(request_time); });
}

void CatalogLeader::RunTerm() {
  absl::Status previous_status;
  while (true) {
    const absl::Status status = RecoverCatalog();
    editor_.UpdateSilentNodes();
    editor_.SetRecoveryStatus(status.ok() ? status : absl::UnavailableError(status.message()));
    if (status.ok()) break;
    if (!SleepUnlessStopped(kRetryInterval, stop_token_)) return;
    if (std::exchange(previous_status, status) != status) spdlog::warn("{}", status.message());
  }
  // A longer recovery has waited for an outage to end, which must not count as a node's down time.
  down_update_time_ = std::max(down_update_time_, Clock::now() - kEstablishmentGracePeriod);
  while (SleepUnlessStopped(kPollInterval, stop_token_)) {
    const absl::Status status = UpdateMembers();
    if (!status.ok() && !absl::IsAborted(status) &&
        SleepUnlessStopped(kRetryInterval, stop_token_) &&
        std::exchange(previous_status, status) != status) {
      spdlog::warn("cannot update the members: {}", status.message());
    }
  }
}

absl::Status CatalogLeader::RecoverCatalog() {
  absl::Status status;
  const auto is_established = [&](const CatalogReplica& replica, LeaseTime) {
    status = replica.establishment_status();
    return status.ok();
  };
  if (!sync_.WaitUntil(is_established, kSyncInterval, stop_token_)) {
    const absl::Status store_status = mirror_.GetLastStatus();
    if (absl::StrContains(status.message(), store_status.message())) return status;
    return absl::UnavailableError(absl::StrCat(status.message(), "; ", store_status.message()));
  }
  ConfirmLeadership();
  RETURN_IF_ERROR(StartTerm());

  NodeIdSet node_ids;
  const auto is_accepted = [&, term = editor_.GetTerm()](const CatalogReplica& replica, LeaseTime) {
    node_ids = ListMembersOutsideTerm(replica, term);
    return IsTermAccepted(replica, term);
  };
  if (!sync_.WaitUntil(is_accepted, kSyncInterval, stop_token_)) {
    return absl::UnavailableError("the new leader waits for the catalog to be saved on " +
                                  FormatNodeIds(node_ids));
  }
  return RestoreIndexes();
}

absl::Status CatalogLeader::StartTerm() {
  ASSIGN_OR_RETURN(const Catalog catalog, editor_.ReadUnchecked());
  auto [cluster, version] = sync_.Read([](const CatalogReplica& replica, LeaseTime) {
    return std::pair(replica.GetRemainingCluster(), replica.version());
  });
  for (const auto& [node_id, node] : catalog.nodes) {
    if (cluster.term() != 0 || node->cluster_id() == 0 || !catalog.IsNodeRunning(node_id)) continue;
    return absl::UnavailableError(absl::StrCat("etcd and store.uri are empty, but node ", node_id,
                                               " has the catalog of cluster ",
                                               FormatClusterId(node->cluster_id())));
  }
  is_restoring_backup_ |= sync_.Read([&](const CatalogReplica& replica, LeaseTime) {
    return HaveAllMembersLostTheCatalog(replica, catalog);
  });
  // Before format 3, the record had no version and was only in etcd.
  if (cluster.term() == 0) cluster = *catalog.cluster;
  // An etcd snapshot has the records of the nodes that were removed after it.
  const CatalogRecords records = sync_.GetRecords();
  for (const auto& [node_id, node] : catalog.nodes) {
    if (GetRecordVersion(*records.cluster) > GetRecordVersion(*catalog.cluster) &&
        ListsNode(*catalog.cluster, node_id) && !ListsNode(*records.cluster, node_id)) {
      RETURN_IF_ERROR(editor_.Commit(CreateNodeDeletion(node_id)).status());
    }
  }
  if (editor_.GetTerm() == 0 || cluster.term() != editor_.GetTerm()) {
    // After the restore of a backup, a node may return with any term that followed it.
    const auto min_count = static_cast<uint32_t>(GetUnixMilliseconds() / 1000);
    editor_.SetTerm(ChooseNextTerm(version, static_cast<uint32_t>(GenerateRandomId()), min_count));
  }
  cluster.set_term(editor_.GetTerm());
  if (is_restoring_backup_) {
    // A retry keeps the term, whose records must not appear to precede the restore.
    const uint64_t unix_ms = (cluster.term() >> 32) * 1000;
    cluster.set_restore_unix_ms(std::max(cluster.restore_unix_ms(), unix_ms));
  }
  return editor_.WriteCluster(catalog.cluster, std::move(cluster));
}

absl::Status CatalogLeader::RestoreIndexes() {
  const CatalogRecords records = sync_.GetRecords();
  ASSIGN_OR_RETURN(Catalog catalog, editor_.ReadUnchecked());
  for (const auto& [name, newest] : records.indexes) {
    const IndexEntry& entry = catalog.indexes[name];
    if (!is_restoring_backup_ && GetRecordVersion(*entry) >= GetRecordVersion(*newest)) continue;
    spdlog::warn("etcd has lost changes of index {}; restoring it at epoch {}", name,
                 newest->epoch());
    pb::IndexRecord index = *newest;
    AdvanceCounters(index);
    const bool is_lost = !is_restoring_backup_ && entry.mod_revision == 0 &&
                         IsLostInRestore(index, *records.cluster, store_);
    if (is_lost) {
      spdlog::warn("unpublishing index {}: the restored store has none of its versions", name);
      UnpublishAllTags(index);
    }
    if (is_restoring_backup_ || is_lost) AdvanceCountersPastBackup(*records.cluster, index);
    RETURN_IF_ERROR(editor_.WriteIndex(entry, std::move(index)).status());
  }
  return absl::OkStatus();
}

absl::Status CatalogLeader::UpdateMembers() {
  // After the timeout, either the watch lags, or a node has shown a record that etcd has lost and
  // Read ends the term.
  const SharedVersion version =
      sync_.Read([](const CatalogReplica& replica, LeaseTime) { return replica.shared_version(); });
  const auto has_version = [&](const Catalog& copy) {
    return CoversVersion(GetCatalogVersion(copy), *version);
  };
  absl::StatusOr<Catalog> watched_copy =
      editor_.WaitUntil(has_version, Clock::now() + kWatchTimeout);
  ASSIGN_OR_RETURN(Catalog catalog, watched_copy.ok() ? std::move(watched_copy) : editor_.Read());
  if (catalog.cluster->cluster_id() == 0 && mirror_.GetClusterId() != 0) {
    pb::ClusterRecord cluster = *catalog.cluster;
    cluster.set_cluster_id(mirror_.GetClusterId());
    spdlog::info("the cluster id is {}", FormatClusterId(cluster.cluster_id()));
    return editor_.WriteCluster(catalog.cluster, std::move(cluster));
  }
  const auto has_stopped = [&](const std::string& node_id) {
    return catalog.HasNodeShutDown(node_id) ||
           HasProcessExited(*catalog.FindNode(node_id), location_);
  };
  auto cluster = sync_.Read([&](const CatalogReplica& replica, LeaseTime now) {
    return PlanClusterChange(catalog, replica, eviction_delay_, has_stopped, now);
  });
  if (!cluster) {
    cluster = FinishClusterChange(*catalog.cluster);
    return cluster ? WriteAfterAcknowledgement(catalog, *cluster) : UpdateDownDurations(catalog);
  }
  EtcdTransaction conditions;
  for (const std::string& node_id : cluster->stopped_members()) {
    conditions.IfModRevision(GetNodeKey(node_id), catalog.nodes[node_id].mod_revision);
  }
  RETURN_IF_ERROR(editor_.WriteCluster(catalog.cluster, *cluster, std::move(conditions)));
  if (!std::ranges::equal(cluster->members(), catalog.cluster->members())) {
    spdlog::info("changing the members to {}", FormatMembers(*cluster));
  }
  return absl::OkStatus();
}

// Does not wait, because the acknowledgement may depend on a further change of the record. The
// write confirms the term.
absl::Status CatalogLeader::WriteAfterAcknowledgement(const Catalog& catalog,
                                                      const pb::ClusterRecord& cluster) {
  const RecordVersion version = GetRecordVersion(*catalog.cluster);
  if (std::exchange(awaited_version_, version) != version) {
    acknowledgement_ = Acknowledgement(GetCatalogVersion(catalog), editor_.GetTerm());
  }
  const auto is_complete = [&](const CatalogReplica& replica, LeaseTime now) {
    return acknowledgement_.CheckCompletion(replica, now);
  };
  if (!sync_.WaitUntil(is_complete, kPollInterval, stop_token_)) return absl::OkStatus();
  if (!catalog.cluster->stopped_members().empty()) RETURN_IF_ERROR(StoreClusterRecord());
  RETURN_IF_ERROR(editor_.WriteCluster(catalog.cluster, cluster));
  if (IsChangingMembers(*catalog.cluster)) {
    spdlog::info("the catalog is replicated on {}", FormatMembers(cluster));
  }
  return absl::OkStatus();
}

// The next leader continues from the recorded durations.
absl::Status CatalogLeader::UpdateDownDurations(const Catalog& catalog) {
  const Duration elapsed = Clock::now() - down_update_time_;
  if (elapsed < std::min(eviction_delay_ / 10, kMaxDownUpdateInterval)) return absl::OkStatus();
  down_update_time_ += elapsed;
  // As in the Reconciler, the delay does not run while no node is available.
  const bool has_available_node = std::ranges::any_of(
      catalog.nodes, [&](const auto& node) { return catalog.IsNodeAvailable(node.first); });
  pb::ClusterRecord cluster = *catalog.cluster;
  cluster.clear_down_seconds();
  for (const auto& [node_id, node] : catalog.nodes) {
    if (catalog.IsNodeAvailable(node_id)) continue;
    double& down_seconds = (*cluster.mutable_down_seconds())[node_id];
    if (!catalog.cluster->down_seconds().contains(node_id)) continue;
    down_seconds = catalog.cluster->down_seconds().at(node_id);
    if (has_available_node && FromSeconds(down_seconds) < eviction_delay_) {
      down_seconds += ToSeconds(elapsed);
    }
  }
  return editor_.WriteCluster(catalog.cluster, std::move(cluster));
}

absl::StatusOr<NodeIdSet> CatalogLeader::CheckWriteQuorum() {
  const LeaseTime start_time = GetLeaseTime();
  sync_.RequestSync();
  NodeIdSet missing_members;
  const auto have_members_answered = [&](const CatalogReplica& replica, LeaseTime now) {
    const auto has_answered = [&](const std::string& node_id) {
      return replica.GetPeerReport(node_id).echoed_time >= start_time && replica.IsVoter(node_id);
    };
    const auto is_silent = [&](const std::string& node_id) {
      return replica.IsSilent(node_id, now);
    };
    missing_members = ListMembersExcept(*replica.records().cluster, has_answered);
    return replica.HasPeerQuorum(*replica.records().cluster, Quorum::kWrite, has_answered) &&
           (now - start_time >= kProbeStragglerTimeout ||
            std::ranges::all_of(missing_members, is_silent));
  };
  if (sync_.WaitUntil(have_members_answered, kProbeTimeout, stop_token_)) return missing_members;
  ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
  std::string message =
      absl::StrCat("a change needs more than half of the nodes, but ",
                   FormatNodeIds(missing_members), " did not answer; nothing was changed");
  sync_.Read([&](const CatalogReplica& replica, LeaseTime) {
    for (const std::string& node_id : missing_members) {
      if (replica.GetPeerReport(node_id).role != pb::SyncMessage::ROLE_NONVOTING) continue;
      absl::StrAppend(&message, "; ", DescribeMissingVote(*catalog.cluster, node_id));
      return;
    }
    const NodeIdSet unfenced_members =
        ListMembersExcept(*catalog.cluster, [&](const std::string& node_id) {
          return missing_members.contains(node_id) ||
                 !replica.IsPeerUnfenced(node_id, *catalog.cluster);
        });
    message += DescribeUnfencedVotes(*catalog.cluster, unfenced_members);
  });
  return absl::FailedPreconditionError(message);
}

absl::StatusOr<Catalog> CatalogLeader::ProbeMembers() {
  ASSIGN_OR_RETURN(const NodeIdSet missing_members, CheckWriteQuorum());
  ASSIGN_OR_RETURN(Catalog catalog, editor_.Read());
  for (const std::string& node_id : missing_members) catalog.leased_nodes.erase(node_id);
  return catalog;
}

absl::Status CatalogLeader::AcknowledgeChanges() {
  const TimePoint start_time = Clock::now();
  const auto [cluster, version] = sync_.Read([](const CatalogReplica& replica, LeaseTime) {
    return std::pair(replica.records().cluster, replica.version());
  });
  Acknowledgement acknowledgement(version, editor_.GetTerm());
  const auto is_complete = [&](const CatalogReplica& replica, LeaseTime now) {
    return acknowledgement.CheckCompletion(replica, now);
  };
  const bool has_completed = sync_.WaitUntil(is_complete, kAcknowledgementTimeout, stop_token_);
  // A successor may have established the catalog before the write quorum had the changes.
  RETURN_IF_ERROR(editor_.Commit({}).status());
  if (stop_token_.stop_requested()) return CreateTermEndedError();
  if (!has_completed) {
    return sync_.Read([&](const CatalogReplica& replica, LeaseTime) {
      return absl::UnknownError(absl::StrCat(
          "the outcome is unknown: the change is in etcd, but ",
          FormatNodeIds(acknowledgement.ListLaggingMembers(replica)), " did not apply it",
          acknowledgement.IsDurable(replica) ? "" : ", and the object store has no copy"));
    });
  }
  // After a loss of etcd, a stopped member that restarts may reach only the store.
  if (cluster->members().empty() || !cluster->stopped_members().empty()) {
    return mirror_.WaitUntilStored(version, start_time + kStoreTimeout, stop_token_);
  }
  mirror_.WaitUntilStored(version, start_time + kOptionalStoreTimeout, stop_token_).IgnoreError();
  return absl::OkStatus();
}

absl::StatusOr<Catalog> CatalogLeader::StoreIndexes() {
  ASSIGN_OR_RETURN(Catalog catalog, editor_.Read());
  CatalogVersion version = GetCatalogVersion(catalog);
  version.erase(kClusterRecordName);
  RETURN_IF_ERROR(mirror_.WaitUntilStored(version, Clock::now() + kStoreTimeout, stop_token_));
  // This fails if the store, read only now, had a record that etcd has lost.
  RETURN_IF_ERROR(editor_.Read().status());
  return catalog;
}

absl::StatusOr<IndexEntry> CatalogLeader::StoreIndex(std::string_view name) {
  ASSIGN_OR_RETURN(CatalogRecords records, editor_.ReadIndex(name));
  CatalogVersion version = GetCatalogVersion(records);
  version.erase(kClusterRecordName);
  RETURN_IF_ERROR(mirror_.WaitUntilStored(version, Clock::now() + kStoreTimeout, stop_token_));
  RETURN_IF_ERROR(editor_.ReadIndex(name).status());
  return records.indexes[std::string(name)];
}

absl::StatusOr<Catalog> CatalogLeader::ReadDurableIndexes() {
  absl::StatusOr<Catalog> stored_catalog = StoreIndexes();
  // A full store accepts no record until garbage is collected, but must still be readable.
  if (!absl::IsUnavailable(stored_catalog.status()) || !store_.has_write_failed() ||
      !sync_.MergeStore(store_, stop_token_).ok()) {
    return stored_catalog;
  }
  ASSIGN_OR_RETURN(Catalog catalog, editor_.Read());
  RETURN_IF_ERROR(AcknowledgeChanges().ok() ? editor_.Read().status() : stored_catalog.status());
  return catalog;
}

absl::Status CatalogLeader::CheckStoreIsCurrent(std::string_view name) {
  if (name.empty()) {
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    return mirror_.CheckIndexes(catalog);
  }
  RETURN_IF_ERROR(editor_.WaitForRecovery());
  return mirror_.CheckIndexes(sync_.Read([&](const CatalogReplica& replica, LeaseTime) {
    const auto [begin, end] = replica.records().indexes.equal_range(name);
    return CatalogRecords{.indexes = {begin, end}};
  }));
}

void CatalogLeader::RecordStoredVersions(const pb::IndexRecord& index) {
  const pb::StoredVersions description = DescribeStoredVersions(index);
  if (description.versions_hash() == index.stored_versions().versions_hash() ||
      !mirror_.HasStored({{index.name(), GetRecordVersion(index)}})) {
    return;
  }
  const auto record_versions = [&](pb::IndexRecord& record) {
    if (GetRecordVersion(record.stored_versions()) < GetRecordVersion(description)) {
      *record.mutable_stored_versions() = description;
    }
    return absl::OkStatus();
  };
  editor_.EditIndex(index.name(), record_versions, /*may_create=*/true).IgnoreError();
}

absl::Status CatalogLeader::StoreClusterRecord() {
  return mirror_.WaitUntilStored(GetCatalogVersion({.cluster = sync_.GetRecords().cluster}),
                                 Clock::now() + kStoreTimeout, stop_token_);
}

}  // namespace flashvec
