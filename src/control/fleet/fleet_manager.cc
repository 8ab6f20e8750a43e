#include "control/fleet/fleet_manager.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "catalog/build_catalog.h"
#include "catalog/denylist_record.h"
#include "catalog/records.h"
#include "catalog/version_lineage.h"
#include "control/fleet/background_calls.h"
#include "control/fleet/build_log.h"
#include "control/fleet/catalog_leader.h"
#include "control/fleet/cluster_status.h"
#include "control/fleet/denylist_updater.h"
#include "control/fleet/drive_quota.h"
#include "control/fleet/guarded_switch.h"
#include "control/fleet/missing_upserts.h"
#include "control/fleet/node_admin.h"
#include "control/fleet/publication.h"
#include "control/fleet/reconcile_loop.h"
#include "control/fleet/store_adoption.h"
#include "control/fleet/version_comparison.h"
#include "storage/objects/version_files.h"
#include "util/name.h"
#include "util/status_macros.h"
#include "writelog/pending_schemas.h"

namespace flashvec {
namespace {

// `drop` succeeds without the object store.
constexpr std::chrono::seconds kCleanupTimeout(5);
// `rollback --allow-missing-upserts` needs no object store.
constexpr std::chrono::seconds kUpsertCountTimeout(5);

v1::PublishRequest ResolveVersion(const pb::IndexRecord& index, v1::PublishRequest request) {
  request.set_version(FollowCompactions(index, request.version()));
  return request;
}

bool IsSwitch(const v1::PublishRequest& request) {
  return request.mode() != v1::PUBLISH_MODE_LOAD && request.mode() != v1::PUBLISH_MODE_UNLOAD;
}

class EtcdFleetManager final : public FleetManager {
 public:
  EtcdFleetManager(const FleetOptions& options, EtcdClient& etcd, LeaderFence fence,
                   ObjectStore& store, const Security& security)
      : options_(options),
        store_(store),
        leader_(etcd, std::move(fence), store, security, options.node_replacement_delay),
        denylist_updater_(leader_, store),
        reconcile_loop_(options, etcd, leader_) {}

  void Stop() override { editor_.Stop(); }

  CatalogLeader& GetCatalogLeader() override { return leader_; }

  std::shared_ptr<CommitMutexes> GetCommitMutexes() override { return commit_mutexes_; }

  absl::StatusOr<uint64_t> ReserveVersion(std::string_view index, uint32_t shard_count,
                                          pb::BuildLogEntry build,
                                          uint64_t last_dropped_version) override {
    RETURN_IF_ERROR(ValidateName("index", index));
    RETURN_IF_ERROR(leader_.StoreIndex(index).status());
    if (!editor_.GetWatchedCopy().CheckNodesReadFormat(kFormatVersion).ok()) {
      ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
      RETURN_IF_ERROR(catalog.CheckNodesReadFormat(kFormatVersion));
    }
    const bool begins_space = build.space_id() == kNewSpaceId;
    const auto reserve = [&](pb::IndexRecord& record) {
      if (!record.build_log().empty() && record.last_dropped_version() != last_dropped_version) {
        return absl::UnavailableError(absl::StrCat("index ", index, " was dropped"));
      }
      record.set_last_reserved_version(record.last_reserved_version() + 1);
      build.set_version(record.last_reserved_version());
      if (begins_space) build.set_space_id(build.version());
      AppendBuildLogEntry(record, build);
      return CheckRecordCapacity(record, shard_count);
    };
    ASSIGN_OR_RETURN(const auto entry, editor_.EditIndex(index, reserve, /*may_create=*/true));
    RETURN_IF_ERROR(leader_.StoreIndex(index).status());
    // Nodes then accept the new tag or attributes. A write that is refused earlier is not lost.
    if (build.has_model_tag() && ServesAnyTag(*entry) &&
        (FindCurrentVersion(*entry, build.model_tag()) == 0 || !build.added_attributes().empty())) {
      leader_.AcknowledgeChanges().IgnoreError();
    }
    return entry->last_reserved_version();
  }

  absl::StatusOr<std::optional<pb::ObjectRef>> CheckBuildMayResume(std::string_view index,
                                                                   uint64_t version) override {
    ASSIGN_OR_RETURN(const IndexEntry record, leader_.StoreIndex(index));
    if (record->versions().contains(version)) return GetManifestRef(record->versions().at(version));
    const pb::BuildLogEntry* build = FindBuildLogEntry(*record, version);
    if (build != nullptr && build->state() == pb::BuildLogEntry::STATE_CANCELLED) {
      return CreateBuildCancelledError();
    }
    if (version > record->last_restored_version()) return std::nullopt;
    return absl::FailedPreconditionError(
        "etcd returned to a snapshot in which this build was unfinished, and the index does not "
        "have its version; repeat the build");
  }

  absl::Status InvalidateSnapshots(std::string_view index) override {
    const auto count_change = [](pb::IndexRecord& record) {
      record.set_change_count(record.change_count() + 1);
      return absl::OkStatus();
    };
    // A dropped index counts as missing, but keeps its record.
    RETURN_IF_ERROR(editor_.EditIndex(index, count_change, /*may_create=*/true).status());
    return leader_.StoreIndex(index).status();
  }

  absl::Status RecordBuildFailure(std::string_view index, uint64_t version,
                                  bool is_cancelled) override {
    const auto record_failure = [&](pb::IndexRecord& record) {
      record.set_change_count(record.change_count() + 1);
      if (is_cancelled) AdvanceBuildState(record, version, pb::BuildLogEntry::STATE_CANCELLED);
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(editor_.EditIndex(index, record_failure, /*may_create=*/true).status());
    // The store may be why the build failed. The nodes receive the record meanwhile.
    leader_.StoreIndex(index).IgnoreError();
    return absl::OkStatus();
  }

  absl::StatusOr<pb::IndexRecord> ReadIndexRecord(std::string_view index) override {
    ASSIGN_OR_RETURN(CatalogRecords catalog, editor_.ReadIndex(index));
    pb::IndexRecord record = *catalog.indexes[std::string(index)];
    record.set_name(index);
    return record;
  }

  absl::Status AcknowledgeChanges() override { return leader_.AcknowledgeChanges(); }

  absl::StatusOr<ShardSizes> ChooseShardSizes(std::string_view index,
                                              std::string_view model_tag) override {
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    return ComputeShardSizes(options_, catalog, index, model_tag);
  }

  absl::StatusOr<DenylistRevision> GetDenylist(std::string_view index) override {
    ASSIGN_OR_RETURN(const CatalogRecords catalog, editor_.ReadIndex(index));
    ASSIGN_OR_RETURN(const pb::IndexRecord* record, GetExistingIndex(catalog, index));
    // The caller's read of the object reports the error.
    denylist_updater_.RepairRevision(GetDenylistObject(*record)).IgnoreError();
    return DenylistRevision{
        record->denylist_revision(),
        GetDenylistObject(*record),
        {record->recent_denied_ids().begin(), record->recent_denied_ids().end()},
        denylist_updater_.GetHistory(*record)};
  }

  absl::Status MaintainDenylistObjects() override {
    ASSIGN_OR_RETURN(const Catalog catalog, leader_.StoreIndexes());
    absl::Status status;
    for (const auto& [name, index] : catalog.indexes) {
      if (HasDenylistObject(*index)) {
        status.Update(denylist_updater_.RepairRevision(GetDenylistObject(*index)));
      } else if (index->last_dropped_version() != 0 && !index->has_staged_denylist() &&
                 index->recent_denied_ids().empty()) {
        denylist_updater_.DeleteOldRevisions(*index);
      }
    }
    return status;
  }

  absl::Status RegisterVersion(const pb::VersionManifest& manifest,
                               const pb::ObjectRef& manifest_ref, VersionOrigin origin) override {
    RETURN_IF_ERROR(ValidateModelTag(manifest.model_tag()));
    pb::VersionRecord version = CreateVersionRecord(manifest, manifest_ref);
    version.set_recalibrated_version(origin.recalibrated_version);
    version.set_rebuilt_version(origin.rebuilt_version);
    version.set_rebuilt_shard_id(origin.rebuilt_shard_id);
    version.set_compacted_version(origin.compacted_version);
    version.set_original_version(origin.original_version);
    version.mutable_summary()->set_build_version(origin.base_build_version);
    const auto add_version = [&](pb::IndexRecord& record) -> absl::Status {
      RETURN_IF_ERROR(AddVersion(record, manifest.version(), version));
      if (origin.is_catch_up) ReplaceStoredVersion(record, manifest.version());
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(editor_.EditIndex(manifest.index(), add_version).status());
    ASSIGN_OR_RETURN(const IndexEntry entry, leader_.StoreIndex(manifest.index()));
    leader_.RecordStoredVersions(*entry);
    return absl::OkStatus();
  }

  absl::Status PublishAutomatically(const v1::PublishRequest& request,
                                    std::stop_token stop_token) override {
    ASSIGN_OR_RETURN(const CatalogRecords catalog, editor_.ReadIndex(request.index()));
    ASSIGN_OR_RETURN(const pb::IndexRecord* index, GetExistingIndex(catalog, request.index()));
    // A store error must not become the result of a publication that an earlier call has started.
    const auto version = index->versions().find(request.version());
    PublicationChecks checks = {request.allow_shrink(), request.allow_space_change(),
                                VersionComparison()};
    GuardedSwitch guarded_switch = CreateGuardedSwitch();
    const bool is_checked = version != index->versions().end() &&
                            !version->second.was_publication_requested() &&
                            !IsDerivedVersion(version->second);
    if (is_checked) {
      ASSIGN_OR_RETURN(checks.comparison,
                       CheckPublication(*index, ResolveVersion(*index, request), guarded_switch));
    }
    const auto edit = [&](pb::IndexRecord& record) -> absl::Status {
      RETURN_IF_ERROR(RequestAutomaticPublication(record, request.version(), checks));
      if (is_checked) guarded_switch.SetGuard(record, FollowCompactions(record, request.version()));
      return absl::OkStatus();
    };
    ASSIGN_OR_RETURN(const IndexEntry entry, guarded_switch.CommitEdit([&] {
      return editor_.EditIndex(request.index(), edit);
    }));
    return FinishPublication(*entry, ResolveVersion(*entry, request), stop_token).status();
  }

  absl::StatusOr<std::vector<std::string>> ListPrefixesBeforeRestore() override {
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    std::vector<std::string> prefixes;
    for (const auto& [name, index] : catalog.indexes) {
      for (const pb::BuildLogEntry& build : index->build_log()) {
        if (build.version() > index->last_restored_version()) break;
        prefixes.push_back(FormatObjectPrefix(name, build.version(), build.object_prefix_id()));
      }
    }
    return prefixes;
  }

  absl::StatusOr<std::vector<pb::ObjectRef>> ListRetainedManifests() override {
    RETURN_IF_ERROR(leader_.CheckStoreIsCurrent());
    // A restore must not bring back a version whose objects the caller then deletes.
    ASSIGN_OR_RETURN(const Catalog catalog, leader_.ReadDurableIndexes());
    std::vector<pb::ObjectRef> manifests;
    for (const auto& [name, index] : catalog.indexes) {
      leader_.RecordStoredVersions(*index);
      for (const auto& [version, record] : index->versions()) {
        manifests.push_back(GetManifestRef(record));
      }
    }
    return manifests;
  }

  absl::Status CheckStoreIsCurrent(std::string_view index) override {
    return leader_.CheckStoreIsCurrent(index);
  }

  std::vector<std::shared_ptr<const pb::IndexRecord>> ListIndexesWithWrites() override {
    const Catalog catalog = editor_.GetWatchedCopy();
    std::vector<std::shared_ptr<const pb::IndexRecord>> indexes;
    for (const auto& [name, index] : catalog.indexes) {
      if (index->has_writes()) indexes.push_back(index.record);
    }
    return indexes;
  }

  absl::StatusOr<uint64_t> ReleaseWrites(std::string_view index, uint64_t last_dropped_version,
                                         const LogUsage& usage) override {
    RETURN_IF_ERROR(leader_.CheckStoreIsCurrent(index));
    const auto release = [&](pb::IndexRecord& record) {
      if (record.last_dropped_version() != last_dropped_version) return absl::OkStatus();
      const uint64_t trimmed_revision = record.trimmed_revision();
      AdvanceTrimmedRevision(options_, usage, record);
      return record.trimmed_revision() > trimmed_revision ? CheckServedVersionsAreStored(record)
                                                          : absl::OkStatus();
    };
    ASSIGN_OR_RETURN(const IndexEntry entry, editor_.EditIndex(index, release));
    // A restore must not bring back a version whose writes the caller then deletes.
    RETURN_IF_ERROR(leader_.ReadDurableIndexes().status());
    return entry->trimmed_revision();
  }

  void ReportWrites(WriteReport report) override {
    const std::lock_guard lock(report_mutex_);
    write_report_ = std::move(report);
  }

  void ReportRecallWarnings(std::vector<std::string> warnings) override {
    const std::lock_guard lock(report_mutex_);
    recall_warnings_ = std::move(warnings);
  }

  absl::StatusOr<v1::ClusterStatus> GetClusterStatus() override {
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    v1::ClusterStatus cluster = DescribeCluster(catalog);
    for (std::string& warning : ListDamageWarnings(catalog)) {
      cluster.add_warnings(std::move(warning));
    }
    if (const absl::Status error = leader_.GetRestoreError(); !error.ok()) {
      cluster.add_store_errors(error.message());
    }
    const std::lock_guard lock(report_mutex_);
    write_report_.AddToCluster(cluster);
    for (const std::string& warning : recall_warnings_) cluster.add_warnings(warning);
    return cluster;
  }

  absl::StatusOr<v1::IndexInfo> GetIndex(std::string_view index) override {
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    ASSIGN_OR_RETURN(const pb::IndexRecord* record, GetExistingIndex(catalog, index));
    v1::IndexInfo info = DescribeIndex(*record, catalog);
    const std::lock_guard lock(report_mutex_);
    write_report_.AddToIndex(info);
    return info;
  }

  absl::StatusOr<v1::IndexInfo> Publish(const v1::PublishRequest& sent_request,
                                        std::stop_token stop_token) override {
    const RequestKey key(sent_request);
    v1::PublishRequest request = sent_request;
    ASSIGN_OR_RETURN(const pb::IndexRecord index, ReadIndexRecord(request.index()));
    const uint64_t compaction = FollowCompactions(index, request.version());
    const bool is_compaction_damaged =
        compaction != request.version() && index.versions().contains(request.version()) &&
        request.mode() != v1::PUBLISH_MODE_UNLOAD &&
        IsVersionDamaged(store_, index, compaction, editor_.GetWatchedCopy());
    if (!is_compaction_damaged) {
      request.set_version(compaction);
    } else if (FindCurrentVersion(index, index.versions().at(compaction).summary().model_tag()) ==
               compaction) {
      // The two have the same rows, which cannot be counted without the damaged version.
      request.set_allow_shrink(true);
    }
    const auto request_publication = [&](const Catalog& catalog) -> absl::StatusOr<IndexEntry> {
      GuardedSwitch guarded_switch = CreateGuardedSwitch();
      ASSIGN_OR_RETURN(
          const VersionComparison comparison,
          CheckPublication(*catalog.indexes.at(request.index()), request, guarded_switch));
      const auto edit = [&](pb::IndexRecord& record) -> absl::Status {
        if (is_compaction_damaged) MarkVersionAsDamaged(record, compaction, request.version());
        RETURN_IF_ERROR(RequestPublication(record, request, comparison));
        if (IsSwitch(request)) {
          guarded_switch.SetGuard(record, FollowCompactions(record, request.version()));
        }
        return absl::OkStatus();
      };
      return guarded_switch.CommitEdit(
          [&] { return editor_.EditIndexOnce(request.index(), key, edit); });
    };
    ASSIGN_OR_RETURN(const IndexEntry entry,
                     CommitRequest(request.index(), key, request_publication));
    if (request.mode() == v1::PUBLISH_MODE_UNLOAD) return AcknowledgeIndex(*entry);
    return FinishPublication(*entry, ResolveVersion(*entry, request), stop_token);
  }

  absl::StatusOr<v1::IndexInfo> Rollback(const v1::RollbackRequest& request) override {
    RETURN_IF_ERROR(ValidateModelTag(request.model_tag()));
    const RequestKey key(request);
    const auto roll_back = [&](const Catalog& catalog) -> absl::StatusOr<IndexEntry> {
      GuardedSwitch guarded_switch = CreateGuardedSwitch();
      ASSIGN_OR_RETURN(const uint64_t version, CheckRollback(request, catalog, guarded_switch));
      const auto edit = [&](pb::IndexRecord& record) -> absl::Status {
        RETURN_IF_ERROR(RollBackVersion(record, request.model_tag(), catalog));
        guarded_switch.SetGuard(record, FollowCompactions(record, version));
        return absl::OkStatus();
      };
      return guarded_switch.CommitEdit(
          [&] { return editor_.EditIndexOnce(request.index(), key, edit); });
    };
    ASSIGN_OR_RETURN(const IndexEntry entry, CommitRequest(request.index(), key, roll_back));
    return AcknowledgeIndex(*entry);
  }

  absl::StatusOr<v1::IndexInfo> Release(const v1::ReleaseRequest& request) override {
    return RunCommand(request, [&](pb::IndexRecord& record, const Catalog&) {
      ReleaseHold(record, request);
      return absl::OkStatus();
    });
  }

  absl::StatusOr<v1::IndexInfo> Unpublish(const v1::UnpublishRequest& request) override {
    RETURN_IF_ERROR(ValidateModelTag(request.model_tag()));
    const auto unpublish = [&](pb::IndexRecord& record, const Catalog&) {
      return request.delete_versions() ? DeleteTag(record, request.model_tag())
                                       : UnpublishTag(record, request.model_tag());
    };
    ASSIGN_OR_RETURN(const IndexEntry entry, CommitEdit(request, unpublish));
    ASSIGN_OR_RETURN(v1::IndexInfo info, AcknowledgeIndex(*entry));
    leader_.RecordStoredVersions(*entry);
    return info;
  }

  absl::StatusOr<v1::IndexInfo> SetDefaultTag(const v1::SetDefaultTagRequest& request) override {
    RETURN_IF_ERROR(ValidateModelTag(request.model_tag()));
    const RequestKey key(request);
    const auto change_tag = [&](const Catalog& catalog) -> absl::StatusOr<IndexEntry> {
      const pb::IndexRecord& index = *catalog.indexes.at(request.index());
      // The calls of a running `upsert` have no space fingerprint while a node has release 0.5.0.
      if (index.has_writes() && !IsDefaultTag(index, request.model_tag())) {
        RETURN_IF_ERROR(catalog.CheckNodesAreUpgraded("stop an upsert for the former default tag"));
      }
      ASSIGN_OR_RETURN(const auto comparison, CompareWithDefaultVersion(store_, index, request));
      const uint64_t version = FindCurrentVersion(index, request.model_tag());
      return editor_.EditIndexOnce(request.index(), key, [&](pb::IndexRecord& record) {
        return ChangeDefaultTag(record, request.model_tag(), version, comparison);
      });
    };
    ASSIGN_OR_RETURN(const IndexEntry entry, CommitRequest(request.index(), key, change_tag));
    return AcknowledgeIndex(*entry);
  }

  absl::StatusOr<v1::IndexInfo> SetDriveQuota(const v1::SetDriveQuotaRequest& request) override {
    const RequestKey key(request);
    const auto set_quota = [&]() -> absl::StatusOr<IndexEntry> {
      RETURN_IF_ERROR(leader_.CheckWriteQuorum().status());
      const std::lock_guard lock(quota_mutex_);
      ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
      const DriveQuotas quotas(catalog, ListExpectedNodes(options_, catalog),
                               options_.replica_count);
      return editor_.EditIndexOnce(request.index(), key, [&](pb::IndexRecord& record) {
        RETURN_IF_ERROR(quotas.CheckQuotaFits(record, request.quota_bytes()));
        record.set_drive_quota_bytes(request.quota_bytes());
        return absl::OkStatus();
      });
    };
    ASSIGN_OR_RETURN(const IndexEntry entry, CommitOnce(request.index(), key, set_quota));
    return AcknowledgeIndex(*entry);
  }

  absl::StatusOr<v1::IndexInfo> DropIndex(const v1::DropIndexRequest& request) override {
    ASSIGN_OR_RETURN(const IndexEntry entry,
                     CommitEdit(request, [](pb::IndexRecord& record, const Catalog&) {
                       ClearIndex(record);
                       return absl::OkStatus();
                     }));
    ASSIGN_OR_RETURN(v1::IndexInfo info, AcknowledgeIndex(*entry));
    leader_.RecordStoredVersions(*entry);
    // A repeated request can find a new index, whose first object may be staged.
    if (entry->recent_denied_ids().empty()) DeleteOldDenylists(entry);
    return info;
  }

  absl::StatusOr<v1::IndexInfo> UpdateDenylist(const v1::UpdateDenylistRequest& request) override {
    const RequestKey key(request);
    ASSIGN_OR_RETURN(const IndexEntry entry,
                     CommitOnce(request.index(), key, [&]() -> absl::StatusOr<IndexEntry> {
                       RETURN_IF_ERROR(leader_.CheckWriteQuorum().status());
                       return denylist_updater_.UpdateDenylist(request, key);
                     }));
    ASSIGN_OR_RETURN(v1::IndexInfo info, AcknowledgeIndex(*entry));
    if (HasDenylistObject(*entry) && entry->recent_denied_ids().empty()) DeleteOldDenylists(entry);
    return info;
  }

  absl::StatusOr<v1::AdoptStoreResponse> AdoptStore(LogRepair repair_log) override {
    return flashvec::AdoptStore(leader_, store_, denylist_updater_, repair_log);
  }

  absl::StatusOr<v1::NodeInfo> DrainNode(const v1::DrainNodeRequest& request) override {
    return SetNodeDraining(leader_, request);
  }

  absl::Status RemoveNode(const v1::RemoveNodeRequest& request) override {
    return DeleteNode(leader_, request, lost_members_);
  }

 private:
  GuardedSwitch CreateGuardedSwitch() { return {store_, store_calls_, editor_, *commit_mutexes_}; }

  absl::StatusOr<VersionComparison> CheckPublication(const pb::IndexRecord& index,
                                                     const v1::PublishRequest& request,
                                                     GuardedSwitch& guarded_switch) {
    const auto guard = CreateWriteGuard(index, request.version(), /*is_rollback=*/false);
    if (guard && IsSwitch(request) && !request.allow_missing_upserts()) {
      RETURN_IF_ERROR(guarded_switch.BeginCheck(index, *guard));
    }
    ASSIGN_OR_RETURN(VersionComparison comparison,
                     CompareWithReplacedVersion(store_, index, request));
    if (!comparison.refusal.ok()) guarded_switch.CancelCheck();
    return comparison;
  }

  // Returns the version that the rollback would serve, or 0. Reads the store only if the two
  // versions of a written index may have other vectors or attributes.
  absl::StatusOr<uint64_t> CheckRollback(const v1::RollbackRequest& request, const Catalog& catalog,
                                         GuardedSwitch& guarded_switch) {
    ASSIGN_OR_RETURN(const pb::IndexRecord* index, GetExistingIndex(catalog, request.index()));
    pb::IndexRecord result = *index;
    // The edit reports an error, unless a concurrent attempt of the request has caused it.
    if (!RollBackVersion(result, request.model_tag(), catalog).ok()) return 0;
    for (const auto& [model_tag, tag] : index->tags()) {
      const uint64_t served_version = tag.current_version();
      const uint64_t version = FindCurrentVersion(result, model_tag);
      if (version == served_version) continue;
      const auto guard = CreateWriteGuard(*index, version, /*is_rollback=*/true);
      if (!guard || request.allow_missing_upserts()) return version;
      absl::Status status = guarded_switch.BeginCheck(*index, *guard);
      if (status.ok() && index->has_writes()) {
        status = store_calls_.CallWithTimeout(
            kUpsertCountTimeout, [this, record = *index, version, served_version] {
              return CheckRollbackHasUpserts(store_, record, version, served_version);
            });
      }
      if (status.ok()) return version;
      return absl::FailedPreconditionError(absl::StrFormat(
          "version %d cannot hold all writes of the served version %d, which has another embedding "
          "space, metric or attribute type, or lacks one of its attributes%s: %s; nothing was "
          "changed. Pass --allow-missing-upserts, and then write those rows again",
          version, served_version,
          absl::IsFailedPrecondition(status) ? "" : ", and they cannot be counted",
          status.message()));
    }
    return 0;
  }

  // The version that a missing one has replaced needs its writes in order to be served again.
  absl::Status CheckServedVersionsAreStored(const pb::IndexRecord& index) {
    for (const auto& [model_tag, tag] : index.tags()) {
      if (tag.current_version() == 0) continue;
      ASSIGN_OR_RETURN(const bool has_objects,
                       HasAllObjects(store_, index.versions().at(tag.current_version())));
      if (has_objects) continue;
      return absl::FailedPreconditionError(absl::StrFormat(
          "the store lacks objects of the served version %d", tag.current_version()));
    }
    return absl::OkStatus();
  }

  // Calls `commit` unless `request` has already changed `index`.
  absl::StatusOr<IndexEntry> CommitOnce(std::string_view index, const RequestKey& request,
                                        absl::FunctionRef<absl::StatusOr<IndexEntry>()> commit) {
    ASSIGN_OR_RETURN(CatalogRecords catalog, editor_.ReadIndex(index));
    ASSIGN_OR_RETURN(const bool is_repeated,
                     editor_.IsRequestRecorded(*catalog.indexes[std::string(index)], request));
    if (is_repeated) {
      return editor_.EditIndex(
          index, [](pb::IndexRecord&) { return absl::OkStatus(); }, /*may_create=*/true);
    }
    RETURN_IF_ERROR(GetExistingIndex(catalog, index).status());
    ASSIGN_OR_RETURN(IndexEntry entry, commit());
    spdlog::info("{} for index {}: epoch {}", request.type_name(), index, entry->epoch());
    return entry;
  }

  // The same for a `commit` that needs the result of ProbeMembers.
  absl::StatusOr<IndexEntry> CommitRequest(
      std::string_view index, const RequestKey& request,
      absl::FunctionRef<absl::StatusOr<IndexEntry>(const Catalog&)> commit) {
    return CommitOnce(index, request, [&]() -> absl::StatusOr<IndexEntry> {
      ASSIGN_OR_RETURN(const Catalog catalog, leader_.ProbeMembers());
      return commit(catalog);
    });
  }

  // For a command that is one `edit(record, catalog)` of its index.
  template <typename Request, typename Edit>
  absl::StatusOr<IndexEntry> CommitEdit(const Request& request, Edit edit) {
    const RequestKey key(request);
    return CommitRequest(request.index(), key, [&](const Catalog& catalog) {
      return editor_.EditIndexOnce(request.index(), key,
                                   [&](pb::IndexRecord& record) { return edit(record, catalog); });
    });
  }

  template <typename Request, typename Edit>
  absl::StatusOr<v1::IndexInfo> RunCommand(const Request& request, Edit edit) {
    ASSIGN_OR_RETURN(const IndexEntry entry, CommitEdit(request, edit));
    return AcknowledgeIndex(*entry);
  }

  void DeleteOldDenylists(const IndexEntry& index) {
    const auto delete_revisions = [this, index] {
      denylist_updater_.DeleteOldRevisions(*index);
      return absl::OkStatus();
    };
    store_calls_.CallWithTimeout(kCleanupTimeout, delete_revisions).IgnoreError();
  }

  // `requested` is a record to which `request` has been applied.
  absl::StatusOr<v1::IndexInfo> FinishPublication(const pb::IndexRecord& requested,
                                                  const v1::PublishRequest& request,
                                                  const std::stop_token& stop_token) {
    const auto has_ended = [&](const Catalog& copy) {
      const pb::IndexRecord* record = copy.FindIndex(requested.name());
      return record != nullptr && GetRecordVersion(*record) >= GetRecordVersion(requested) &&
             FindRequestResult(*record, request).has_value();
    };
    ASSIGN_OR_RETURN(const Catalog catalog,
                     editor_.WaitUntil(has_ended, TimePoint::max(), stop_token));
    const pb::IndexRecord& index = *catalog.FindIndex(requested.name());
    RETURN_IF_ERROR(FindRequestResult(index, request).value());
    return AcknowledgeIndex(index);
  }

  absl::StatusOr<v1::IndexInfo> AcknowledgeIndex(const pb::IndexRecord& index) {
    RETURN_IF_ERROR(leader_.AcknowledgeChanges());
    return DescribeIndex(index, editor_.GetWatchedCopy());
  }

  const FleetOptions options_;
  ObjectStore& store_;
  CatalogLeader leader_;
  CatalogEditor& editor_ = leader_.editor();
  DenylistUpdater denylist_updater_;
  ReconcileLoop reconcile_loop_;
  LostMembers lost_members_;
  // Keeps two quotas from reserving the same space.
  std::mutex quota_mutex_;
  std::mutex report_mutex_;
  WriteReport write_report_;
  std::vector<std::string> recall_warnings_;
  const std::shared_ptr<CommitMutexes> commit_mutexes_ = std::make_shared<CommitMutexes>();
  BackgroundCalls store_calls_;
};

}  // namespace

std::shared_ptr<FleetManager> FleetManager::Start(const FleetOptions& options, EtcdClient& etcd,
                                                  LeaderFence fence, ObjectStore& store,
                                                  const Security& security) {
  return std::make_shared<EtcdFleetManager>(options, etcd, std::move(fence), store, security);
}

}  // namespace flashvec
