// The leading controller's authority over what is served and where: versions, publication,
// placement, denylists and the replication of the catalog. See docs/guides/operations.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "control/fleet/fleet_options.h"
#include "control/fleet/shard_sizes.h"
#include "control/fleet/write_report.h"
#include "control/fleet/write_retention.h"
#include "flashvec/internal/catalog.pb.h"
#include "flashvec/internal/manifest.pb.h"
#include "flashvec/v1/admin_service.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

class CatalogLeader;
class CommitMutexes;

// The version whose drift a new version corrects, if any; see pb::VersionRecord. Its automatic
// publication can replace only that version, and leaves the rollback version in place.
struct VersionOrigin {
  uint64_t recalibrated_version = 0;
  uint64_t rebuilt_version = 0;
  uint64_t rebuilt_shard_id = 0;
  uint64_t compacted_version = 0;
  uint64_t original_version = 0;
  // These two are those of pb::BuildRecord.
  uint64_t base_build_version = 0;
  bool is_catch_up = false;
};

// The consecutive revisions of a denylist from `first_revision` to `last_revision`.
struct DenylistHistory {
  uint64_t first_revision = 0;
  uint64_t last_revision = 0;
  // By each revision after the first that has removed ids: those ids.
  std::map<uint64_t, std::vector<uint64_t>> allowed_ids;
};

struct DenylistRevision {
  uint64_t revision = 0;
  // For CopyDenylist. The object is deleted two revisions later.
  pb::ObjectRef ref;
  std::vector<uint64_t> recent_ids;
  // Ends with `revision`.
  DenylistHistory history;
};

// Exists for one term of leadership. Thread-safe. Any method returns UNAVAILABLE if etcd or the
// store is unreachable or the term has ended, and may then be repeated, also on the next leader.
// It owns the etcd keys under "serving/" and "load/", and the objects under "catalog/".
class FleetManager {
 public:
  using LogRepair = absl::FunctionRef<absl::StatusOr<v1::RepairLogResponse>(
      const pb::IndexRecord& backup, bool may_have_successor)>;

  // Does no I/O. The references must outlive the result.
  static std::shared_ptr<FleetManager> Start(const FleetOptions& options, EtcdClient& etcd,
                                             LeaderFence fence, ObjectStore& store,
                                             const Security& security);
  virtual ~FleetManager() = default;

  // Ends background work and makes waiting calls return UNAVAILABLE.
  virtual void Stop() = 0;

  // For the write logs, which keep their own fields of the catalog.
  virtual CatalogLeader& GetCatalogLeader() = 0;
  virtual std::shared_ptr<CommitMutexes> GetCommitMutexes() = 0;

  // Creates `index` if needed, and returns a number above all that it has had. INVALID_ARGUMENT
  // if `index` fails ValidateName, and RESOURCE_EXHAUSTED if its record has no capacity for a
  // version of `shard_count` shards. Adds `build`, with that number, to the index's build log.
  // UNAVAILABLE if the index was dropped since the caller read `last_dropped_version`.
  virtual absl::StatusOr<uint64_t> ReserveVersion(std::string_view index, uint32_t shard_count,
                                                  pb::BuildLogEntry build,
                                                  uint64_t last_dropped_version) = 0;

  // Returns the manifest of `version` if it is registered. Otherwise CANCELLED if the build was
  // cancelled, and FAILED_PRECONDITION if `index` was restored after `version` was reserved: the
  // build's record is then from an old etcd snapshot, and the build may have failed since.
  virtual absl::StatusOr<std::optional<pb::ObjectRef>> CheckBuildMayResume(std::string_view index,
                                                                           uint64_t version) = 0;

  // Puts the stored record of `index` ahead of every earlier etcd snapshot, so that no build
  // resumes from one of them.
  virtual absl::Status InvalidateSnapshots(std::string_view index) = 0;

  // Changes the record of `index` for a build that has failed or was cancelled, so that it does not
  // resume from an etcd snapshot. Succeeds without the store.
  virtual absl::Status RecordBuildFailure(std::string_view index, uint64_t version,
                                          bool is_cancelled) = 0;

  // Also for a dropped index. The record of an unknown index has only its name.
  virtual absl::StatusOr<pb::IndexRecord> ReadIndexRecord(std::string_view index) = 0;

  // Returns OK once no query is answered without the changes that have been read so far.
  virtual absl::Status AcknowledgeChanges() = 0;

  virtual absl::StatusOr<ShardSizes> ChooseShardSizes(std::string_view index,
                                                      std::string_view model_tag) = 0;

  // Restores the denylist's object from a node if the store has lost it.
  virtual absl::StatusOr<DenylistRevision> GetDenylist(std::string_view index) = 0;

  // Restores the lost denylist objects of all indexes, and deletes those that a drop has left.
  virtual absl::Status MaintainDenylistObjects() = 0;

  // Records a finished version, whose index and number are in `manifest`, as stored.
  virtual absl::Status RegisterVersion(const pb::VersionManifest& manifest,
                                       const pb::ObjectRef& manifest_ref, VersionOrigin origin) = 0;

  // Publishes a registered version and waits until it is served. A version is published
  // automatically at most once, so a repeated call cannot undo a rollback. Errors:
  //   FAILED_PRECONDITION  refused: publication is held, a newer build is published, there is no
  //                        node, or the nodes cannot load it; the version stays stored
  //   RESOURCE_EXHAUSTED   refused: too little drive space
  //   UNKNOWN              the version is current in etcd, but too few nodes have applied that
  //   CANCELLED            `stop_token` was triggered; loading continues
  virtual absl::Status PublishAutomatically(const v1::PublishRequest& request,
                                            std::stop_token stop_token) = 0;

  // The object prefixes of the logged builds that started before etcd last lost data.
  virtual absl::StatusOr<std::vector<std::string>> ListPrefixesBeforeRestore() = 0;

  // The manifests of all registered versions that have not expired.
  virtual absl::StatusOr<std::vector<pb::ObjectRef>> ListRetainedManifests() = 0;

  // See CatalogLeader.
  virtual absl::Status CheckStoreIsCurrent(std::string_view index) = 0;

  // The records with IndexRecord.has_writes, also of dropped indexes. They may lag etcd briefly.
  virtual std::vector<std::shared_ptr<const pb::IndexRecord>> ListIndexesWithWrites() = 0;

  // Returns a revision up to which the log of `index` may be trimmed: no version with a lower base
  // revision can be loaded again. `usage` is that of the index after `last_dropped_version`.
  virtual absl::StatusOr<uint64_t> ReleaseWrites(std::string_view index,
                                                 uint64_t last_dropped_version,
                                                 const LogUsage& usage) = 0;

  // Replaces what GetClusterStatus and GetIndex show about writes.
  virtual void ReportWrites(WriteReport report) = 0;

  // Replaces the warnings of GetClusterStatus about versions that miss their recall target.
  virtual void ReportRecallWarnings(std::vector<std::string> warnings) = 0;

  // The methods of AdminService; see proto/flashvec/v1/admin_service.proto.
  virtual absl::StatusOr<v1::ClusterStatus> GetClusterStatus() = 0;
  virtual absl::StatusOr<v1::IndexInfo> GetIndex(std::string_view index) = 0;
  virtual absl::StatusOr<v1::IndexInfo> Publish(const v1::PublishRequest& request,
                                                std::stop_token stop_token) = 0;
  virtual absl::StatusOr<v1::IndexInfo> Rollback(const v1::RollbackRequest& request) = 0;
  virtual absl::StatusOr<v1::IndexInfo> Release(const v1::ReleaseRequest& request) = 0;
  virtual absl::StatusOr<v1::IndexInfo> Unpublish(const v1::UnpublishRequest& request) = 0;
  virtual absl::StatusOr<v1::IndexInfo> SetDefaultTag(const v1::SetDefaultTagRequest& request) = 0;
  virtual absl::StatusOr<v1::IndexInfo> SetDriveQuota(const v1::SetDriveQuotaRequest& request) = 0;
  virtual absl::StatusOr<v1::IndexInfo> DropIndex(const v1::DropIndexRequest& request) = 0;
  virtual absl::StatusOr<v1::IndexInfo> UpdateDenylist(
      const v1::UpdateDenylistRequest& request) = 0;
  virtual absl::StatusOr<v1::AdoptStoreResponse> AdoptStore(LogRepair repair_log) = 0;
  virtual absl::StatusOr<v1::NodeInfo> DrainNode(const v1::DrainNodeRequest& request) = 0;
  virtual absl::Status RemoveNode(const v1::RemoveNodeRequest& request) = 0;
};

}  // namespace flashvec
