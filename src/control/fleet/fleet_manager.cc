#include "control/fleet/fleet_manager.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "control/fleet/catalog_backup.h"
#include "control/fleet/catalog_editor.h"
#include "control/fleet/cluster_status.h"
#include "control/fleet/denylist_updater.h"
#include "control/fleet/node_admin.h"
#include "control/fleet/publication.h"
#include "control/fleet/reconcile_loop.h"
#include "control/fleet/served_space.h"
#include "storage/objects/version_files.h"
#include "util/name.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using IndexEdit = absl::FunctionRef<absl::Status(pb::IndexRecord&)>;

bool IsBehindNodes(const Catalog& catalog) {
  for (const auto& [node_id, node] : catalog.nodes) {
    for (const auto& [name, epoch] : node->epochs()) {
      const pb::IndexRecord* index = catalog.FindIndex(name);
      if (index == nullptr || index->epoch() < epoch) return true;
    }
  }
  return false;
}

class EtcdFleetManager final : public FleetManager {
 public:
  EtcdFleetManager(const FleetOptions& options, EtcdClient& etcd, LeaderFence fence,
                   ObjectStore& store)
      : options_(options),
        store_(store),
        editor_(etcd, std::move(fence)),
        backup_(editor_, store),
        denylist_updater_(editor_, backup_, store),
        reconcile_loop_(options, etcd, editor_, backup_) {}

  void Stop() override { editor_.Stop(); }

  absl::StatusOr<uint64_t> ReserveVersion(std::string_view index, uint32_t shard_count) override {
    RETURN_IF_ERROR(ValidateName("index", index));
    RETURN_IF_ERROR(backup_.WaitForRestore());
    const auto reserve = [&](pb::IndexRecord& record) {
      record.set_last_reserved_version(record.last_reserved_version() + 1);
      return CheckRecordCapacity(record, shard_count);
    };
    ASSIGN_OR_RETURN(const auto entry, editor_.EditIndex(index, reserve, /*may_create=*/true));
    return entry->last_reserved_version();
  }

  absl::Status CheckBuildMayResume(std::string_view index, uint64_t version) override {
    RETURN_IF_ERROR(backup_.WaitForRestore());
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    const pb::IndexRecord* record = catalog.FindIndex(index);
    if (record == nullptr || version > record->last_restored_version()) return absl::OkStatus();
    return absl::FailedPreconditionError(
        "etcd returned to a snapshot in which this build was unfinished; repeat the build unless "
        "the index has its version");
  }

  absl::Status InvalidateSnapshots(std::string_view index) override {
    RETURN_IF_ERROR(backup_.WaitForRestore());
    const auto count_change = [](pb::IndexRecord& record) {
      record.set_change_count(record.change_count() + 1);
      return absl::OkStatus();
    };
    // A dropped index counts as missing, but keeps its record.
    ASSIGN_OR_RETURN(const auto entry, editor_.EditIndex(index, count_change, /*may_create=*/true));
    return backup_.SaveIndex(*entry);
  }

  absl::StatusOr<ShardSizes> ChooseShardSizes() override {
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    return ComputeShardSizes(options_, catalog);
  }

  absl::StatusOr<DenylistRevision> GetDenylist(std::string_view index) override {
    RETURN_IF_ERROR(backup_.WaitForRestore());
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    ASSIGN_OR_RETURN(const pb::IndexRecord* record, GetExistingIndex(catalog, index));
    return DenylistRevision{record->denylist_revision(), record->denylist()};
  }

  absl::Status RegisterVersion(const pb::ObjectRef& manifest_ref, VersionOrigin origin) override {
    RETURN_IF_ERROR(backup_.WaitForRestore());
    ASSIGN_OR_RETURN(const pb::VersionManifest manifest, ReadManifest(store_, manifest_ref));
    RETURN_IF_ERROR(ValidateModelTag(manifest.model_tag()));
    pb::VersionRecord version = CreateVersionRecord(manifest, manifest_ref);
    version.set_recalibrated_version(origin.recalibrated_version);
    version.set_rebuilt_version(origin.rebuilt_version);
    ASSIGN_OR_RETURN(const auto entry,
                     editor_.EditIndex(manifest.index(), [&](pb::IndexRecord& record) {
                       return AddVersion(record, manifest.version(), version);
                     }));
    return backup_.SaveIndex(*entry);
  }

  absl::Status PublishAutomatically(const v1::PublishRequest& request,
                                    std::stop_token stop_token) override {
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    ASSIGN_OR_RETURN(const auto space, CompareWithServedSpace(store_, catalog, request));
    const auto edit = [&](pb::IndexRecord& record) {
      return RequestAutomaticPublication(record, request.version(),
                                         {request.allow_shrink(), space});
    };
    return RunPublication(request.index(), request.version(), edit, stop_token).status();
  }

  absl::StatusOr<std::vector<pb::ObjectRef>> ListRetainedManifests() override {
    RETURN_IF_ERROR(backup_.WaitForRestore());
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    std::vector<pb::ObjectRef> manifests;
    for (const auto& [name, index] : catalog.indexes) {
      // A restore must not bring back a version whose objects the caller then deletes.
      RETURN_IF_ERROR(backup_.SaveIndex(*index));
      for (const auto& [version, record] : index->versions()) {
        manifests.push_back(GetManifestRef(record));
      }
    }
    return manifests;
  }

  absl::StatusOr<v1::ClusterStatus> GetClusterStatus() override {
    RETURN_IF_ERROR(CheckCatalogIsCurrent());
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    return DescribeCluster(catalog);
  }

  absl::StatusOr<v1::IndexInfo> GetIndex(std::string_view index) override {
    RETURN_IF_ERROR(CheckCatalogIsCurrent());
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    ASSIGN_OR_RETURN(const pb::IndexRecord* record, GetExistingIndex(catalog, index));
    return DescribeIndex(*record, catalog);
  }

  absl::StatusOr<v1::IndexInfo> Publish(const v1::PublishRequest& request,
                                        std::stop_token stop_token) override {
    RETURN_IF_ERROR(backup_.WaitForRestore());
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    ASSIGN_OR_RETURN(const auto space, CompareWithServedSpace(store_, catalog, request));
    const auto edit = [&](pb::IndexRecord& record) {
      return RequestPublication(record, request, space);
    };
    if (request.mode() == v1::PUBLISH_MODE_UNLOAD)
      return RunCommand("unload", request.index(), edit);
    return RunPublication(request.index(), request.version(), edit, stop_token);
  }

  absl::StatusOr<v1::IndexInfo> Rollback(const v1::RollbackRequest& request) override {
    RETURN_IF_ERROR(CheckCatalogIsCurrent());
    RETURN_IF_ERROR(ValidateModelTag(request.model_tag()));
    return RunCommand("rollback", request.index(), [&](pb::IndexRecord& record) {
      return RollBackVersion(record, request.model_tag());
    });
  }

  absl::StatusOr<v1::IndexInfo> Release(const v1::ReleaseRequest& request) override {
    RETURN_IF_ERROR(backup_.WaitForRestore());
    return RunCommand("release", request.index(), [&](pb::IndexRecord& record) {
      ReleaseHold(record, request);
      return absl::OkStatus();
    });
  }

  absl::StatusOr<v1::IndexInfo> Unpublish(const v1::UnpublishRequest& request) override {
    RETURN_IF_ERROR(backup_.WaitForRestore());
    RETURN_IF_ERROR(ValidateModelTag(request.model_tag()));
    return RunCommand("unpublish", request.index(), [&](pb::IndexRecord& record) {
      return request.delete_versions() ? DeleteTag(record, request.model_tag())
                                       : UnpublishTag(record, request.model_tag());
    });
  }

  absl::StatusOr<v1::IndexInfo> DropIndex(std::string_view index) override {
    RETURN_IF_ERROR(backup_.WaitForRestore());
    ASSIGN_OR_RETURN(const auto entry, editor_.EditIndex(index, [](pb::IndexRecord& record) {
      ClearIndex(record);
      return absl::OkStatus();
    }));
    spdlog::info("drop of index {}: epoch {}", index, entry->epoch());
    if (backup_.SaveIndex(*entry).ok()) {
      denylist_updater_.DeleteRevisionsBefore(index, entry->denylist_revision());
    }
    return WaitForEpoch(entry);
  }

  absl::StatusOr<v1::IndexInfo> UpdateDenylist(const v1::UpdateDenylistRequest& request) override {
    ASSIGN_OR_RETURN(const auto entry, denylist_updater_.UpdateDenylist(request));
    return WaitForEpoch(entry);
  }

  absl::StatusOr<v1::NodeInfo> DrainNode(const v1::DrainNodeRequest& request) override {
    return SetNodeDraining(editor_, request);
  }

  absl::Status RemoveNode(std::string_view node_id) override {
    return DeleteNode(editor_, node_id);
  }

 private:
  // For the calls that work while the store is down. Without the backup, only the nodes can show
  // that etcd has returned to an old snapshot.
  absl::Status CheckCatalogIsCurrent() {
    if (backup_.WaitForFirstAttempt()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const Catalog catalog, editor_.Read());
    if (!IsBehindNodes(catalog)) return absl::OkStatus();
    return absl::UnavailableError(
        "etcd is behind the nodes, and the controller cannot read the catalog backup in the object "
        "store");
  }

  absl::StatusOr<v1::IndexInfo> RunCommand(std::string_view command, std::string_view index,
                                           IndexEdit edit) {
    ASSIGN_OR_RETURN(const auto entry, editor_.EditIndex(index, edit));
    spdlog::info("{} of index {}: epoch {}", command, index, entry->epoch());
    return WaitForEpoch(entry);
  }

  absl::StatusOr<v1::IndexInfo> RunPublication(std::string_view index, uint64_t version,
                                               IndexEdit request,
                                               const std::stop_token& stop_token) {
    RETURN_IF_ERROR(backup_.WaitForRestore());
    ASSIGN_OR_RETURN(const auto requested, editor_.EditIndex(index, request));
    const auto has_ended = [&](const Catalog& copy) {
      const pb::IndexRecord* record = copy.FindIndex(index);
      return record != nullptr && record->change_count() >= requested->change_count() &&
             !IsPending(*record, version);
    };
    ASSIGN_OR_RETURN(const Catalog catalog,
                     editor_.WaitUntil(has_ended, TimePoint::max(), stop_token));
    const CatalogEntry<pb::IndexRecord>& entry = catalog.indexes.find(index)->second;
    RETURN_IF_ERROR(GetPublicationResult(*entry, version));
    return WaitForEpoch(entry);
  }

  // Lets the nodes apply `index`, so that a client which starts after the command sees its effect.
  // The change is already committed, so nothing here can fail.
  v1::IndexInfo WaitForEpoch(const CatalogEntry<pb::IndexRecord>& index) {
    const Catalog catalog =
        editor_.WaitForNodes(index.mod_revision, [&](const pb::NodeRecord& node) {
          const auto epoch = node.epochs().find(index->name());
          return epoch != node.epochs().end() && epoch->second >= index->epoch();
        });
    return DescribeIndex(*index, catalog);
  }

  const FleetOptions options_;
  ObjectStore& store_;
  CatalogEditor editor_;
  CatalogBackup backup_;
  DenylistUpdater denylist_updater_;
  ReconcileLoop reconcile_loop_;
};

}  // namespace

std::shared_ptr<FleetManager> FleetManager::Start(const FleetOptions& options, EtcdClient& etcd,
                                                  LeaderFence fence, ObjectStore& store) {
  return std::make_shared<EtcdFleetManager>(options, etcd, std::move(fence), store);
}

}  // namespace flashvec
