#include "control/fleet/publication.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "catalog/readiness.h"
#include "catalog/records.h"
#include "catalog/replication/membership.h"
#include "catalog/version_lineage.h"
#include "control/fleet/build_log.h"
#include "control/fleet/request_log.h"
#include "control/fleet/write_retention.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::Status CheckVersionExists(const pb::IndexRecord& index, uint64_t version) {
  if (index.versions().contains(version)) return absl::OkStatus();
  return absl::NotFoundError(
      absl::StrFormat("index \"%s\" has no version %d", index.name(), version));
}

const v1::VersionSummary& GetSummary(const pb::IndexRecord& index, uint64_t version) {
  return index.versions().at(version).summary();
}

// An empty record if the tag of `version` is not served.
const pb::TagRecord& GetTag(const pb::IndexRecord& index, uint64_t version) {
  const auto tag = index.tags().find(GetSummary(index, version).model_tag());
  return tag == index.tags().end() ? pb::TagRecord::default_instance() : tag->second;
}

pb::TagRecord& GetMutableTag(pb::IndexRecord& index, uint64_t version) {
  return (*index.mutable_tags())[GetSummary(index, version).model_tag()];
}

// 0 for the version 0.
uint64_t FindInputVersion(const pb::IndexRecord& index, uint64_t version) {
  return version == 0 ? 0 : GetInputVersion(index.versions().at(version));
}

// Whether the tag of `correction` serves the version that it started from, or a compaction of that.
bool ServesCorrectedVersion(const pb::IndexRecord& index, uint64_t correction) {
  const uint64_t served_version = GetTag(index, correction).current_version();
  return served_version != 0 && GetOriginalVersion(index, served_version) ==
                                    index.versions().at(correction).original_version();
}

// Whether `version` differs from the served version of its tag at most by a recalibration and by
// compactions.
bool RecalibratesServedVersion(const pb::IndexRecord& index, uint64_t version) {
  const uint64_t served_version = GetTag(index, version).current_version();
  if (GetSummary(index, served_version).build_version() ==
      GetSummary(index, version).build_version()) {
    return true;
  }
  const auto original = index.versions().find(GetOriginalVersion(index, version));
  return original != index.versions().end() && original->second.recalibrated_version() != 0 &&
         ServesCorrectedVersion(index, original->first);
}

// Whether the current version of its tag becomes the rollback version when `version` replaces it.
// A rollback must lead to other data if any is loaded, since bad data may have caused the drift.
bool DisplacesRollbackVersion(const pb::IndexRecord& index, uint64_t version) {
  const pb::TagRecord& tag = GetTag(index, version);
  if (tag.current_version() == 0 || RecalibratesServedVersion(index, version)) return false;
  const bool has_same_rows =
      FindInputVersion(index, version) == FindInputVersion(index, tag.current_version());
  const bool can_roll_back = tag.previous_version() != 0 && !tag.is_rolled_back();
  return !can_roll_back || !has_same_rows || tag.previous_version() == version;
}

void RecordRefusal(pb::IndexRecord& index, uint64_t version, const absl::Status& reason) {
  *index.mutable_versions()->at(version).mutable_refusal() = ToErrorRecord(AddContext(
      reason, absl::StrFormat("version %d of \"%s\" was not published", version, index.name())));
}

// The build of `version` then no longer publishes it, or any of its compactions.
void EndAutomaticPublication(pb::IndexRecord& index, uint64_t version) {
  index.mutable_versions()->at(version).set_was_publication_requested(true);
}

// `version` is that of a build, whose result is that of its latest compaction.
void RefuseAutomaticPublication(pb::IndexRecord& index, uint64_t version,
                                const absl::Status& reason) {
  EndAutomaticPublication(index, version);
  RecordRefusal(index, FollowCompactions(index, version), reason);
}

void ClearPendingVersion(pb::TagRecord& tag) {
  tag.clear_pending_version();
  tag.clear_is_pending_canary();
  tag.clear_is_pending_compaction();
  tag.clear_discards_previous_version();
  tag.clear_displaced_canary_version();
}

// Whether the pending `version` replaces the canary of its tag. A correction of drift does not.
bool DisplacesCanary(const pb::IndexRecord& index, uint64_t version) {
  const pb::TagRecord& tag = GetTag(index, version);
  if (tag.canary_version() == 0 || tag.canary_version() == version || tag.is_pending_compaction()) {
    return false;
  }
  return tag.is_pending_canary() ||
         FindInputVersion(index, version) != FindInputVersion(index, tag.current_version());
}

// Leaves displaced_canary_version to the next pending version, or to ReloadDisplacedCanary.
void EndPendingVersion(pb::IndexRecord& index, pb::TagRecord& tag, const absl::Status& reason) {
  const uint64_t version = tag.pending_version();
  if (version == 0) return;
  if (!tag.is_pending_canary()) RecordRefusal(index, version, reason);
  pb::VersionRecord& record = index.mutable_versions()->at(version);
  record.clear_waiting_requests();
  *record.mutable_load_refusal() = ToErrorRecord(AddContext(
      reason, absl::StrFormat("version %d of \"%s\" was not loaded", version, index.name())));
  const uint64_t canary_version = tag.displaced_canary_version();
  ClearPendingVersion(tag);
  tag.set_displaced_canary_version(canary_version);
}

void CancelPendingVersion(pb::IndexRecord& index, pb::TagRecord& tag, std::string_view reason) {
  EndPendingVersion(index, tag, absl::FailedPreconditionError(reason));
}

void ReloadDisplacedCanary(pb::TagRecord& tag) {
  if (tag.pending_version() != 0) return;
  const uint64_t canary_version = tag.displaced_canary_version();
  tag.clear_displaced_canary_version();
  if (canary_version == 0 || canary_version == tag.current_version()) return;
  tag.set_pending_version(canary_version);
  tag.set_is_pending_canary(true);
}

void SetDefaultTag(pb::IndexRecord& index, std::string_view model_tag) {
  index.set_default_tag_state(pb::IndexRecord::DEFAULT_TAG_STATE_SET);
  index.set_default_model_tag(model_tag);
}

// A compaction that has not replaced its version takes over the role of that if `is_compaction`.
void StartPublication(pb::IndexRecord& index, uint64_t version, bool is_compaction) {
  pb::TagRecord& tag = GetMutableTag(index, version);
  if (tag.pending_version() != version) {
    CancelPendingVersion(index, tag, absl::StrFormat("version %d superseded it", version));
  }
  if (tag.displaced_canary_version() == version) tag.clear_displaced_canary_version();
  tag.clear_is_pending_canary();
  tag.set_is_pending_compaction(is_compaction);
  EndAutomaticPublication(index, version);
  const uint64_t original_version = GetOriginalVersion(index, version);
  if (!is_compaction && index.versions().contains(original_version)) {
    EndAutomaticPublication(index, original_version);
  }
  pb::VersionRecord& record = index.mutable_versions()->at(version);
  record.clear_refusal();
  record.clear_load_refusal();
  if (tag.current_version() != version) tag.set_pending_version(version);
  ReloadDisplacedCanary(tag);
}

void AddWaitingRequest(pb::IndexRecord& index, uint64_t version, uint64_t id_hash) {
  index.mutable_versions()->at(version).add_waiting_requests(id_hash);
  auto& id_hashes = *index.mutable_request_log()->mutable_incomplete_publications();
  if (id_hashes.size() >= kRequestLogCapacity) id_hashes.erase(id_hashes.begin());
  id_hashes.Add(id_hash);
}

void CompleteWaitingRequests(pb::IndexRecord& index, uint64_t version) {
  pb::VersionRecord& record = index.mutable_versions()->at(version);
  for (const uint64_t id_hash : record.waiting_requests()) {
    auto& id_hashes = *index.mutable_request_log()->mutable_incomplete_publications();
    id_hashes.erase(std::remove(id_hashes.begin(), id_hashes.end(), id_hash), id_hashes.end());
  }
  record.clear_waiting_requests();
}

void EraseTagIfUnused(pb::IndexRecord& index, uint64_t version) {
  const pb::TagRecord& tag = GetTag(index, version);
  if (tag.current_version() != 0 || tag.pending_version() != 0 || tag.canary_version() != 0) return;
  index.mutable_tags()->erase(GetSummary(index, version).model_tag());
}

absl::Status LoadCanary(pb::IndexRecord& index, uint64_t version) {
  pb::TagRecord& tag = GetMutableTag(index, version);
  index.mutable_versions()->at(version).clear_load_refusal();
  if (tag.is_pending_compaction()) CancelPendingVersion(index, tag, "a canary superseded it");
  if (tag.current_version() == version || tag.pending_version() == version) return absl::OkStatus();
  if (tag.canary_version() == version &&
      (tag.pending_version() == 0 || !DisplacesCanary(index, tag.pending_version()))) {
    return absl::OkStatus();
  }
  if (tag.pending_version() != 0 && !tag.is_pending_canary()) {
    return absl::FailedPreconditionError(
        absl::StrFormat("version %d is being published; load version %d afterwards",
                        tag.pending_version(), version));
  }
  CancelPendingVersion(index, tag, absl::StrFormat("version %d superseded it", version));
  if (tag.canary_version() == version) return absl::OkStatus();
  if (tag.displaced_canary_version() == version) tag.clear_displaced_canary_version();
  tag.set_pending_version(version);
  tag.set_is_pending_canary(true);
  return absl::OkStatus();
}

absl::Status UnloadVersion(pb::IndexRecord& index, uint64_t version) {
  pb::TagRecord& tag = GetMutableTag(index, version);
  if (tag.displaced_canary_version() == version) tag.clear_displaced_canary_version();
  const bool is_pending = tag.pending_version() == version;
  if (is_pending) CancelPendingVersion(index, tag, "it was unloaded");
  if (tag.is_pending_compaction() &&
      index.versions().at(tag.pending_version()).compacted_version() == version) {
    CancelPendingVersion(index, tag, "the version that it compacts was unloaded");
  }
  ReloadDisplacedCanary(tag);
  if (tag.canary_version() == version) {
    tag.clear_canary_version();
    index.set_epoch(index.epoch() + 1);
  } else if (tag.current_version() == version) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "version %d of index \"%s\" is serving, and is not a canary", version, index.name()));
  } else if (!is_pending && tag.previous_version() == version) {
    tag.clear_previous_version();
    index.set_epoch(index.epoch() + 1);
  }
  // The build may not have requested its publication yet, as while a canary is loading.
  const uint64_t built_version = IsUnfinishedCompaction(index.versions().at(version))
                                     ? version
                                     : GetOriginalVersion(index, version);
  const pb::BuildLogEntry* build = FindBuildLogEntry(index, built_version);
  if (build != nullptr && build->should_publish() && index.versions().contains(built_version) &&
      !index.versions().at(built_version).was_publication_requested()) {
    RefuseAutomaticPublication(index, built_version,
                               absl::FailedPreconditionError("it was unloaded"));
  }
  EraseTagIfUnused(index, version);
  return absl::OkStatus();
}

absl::Status CreateStaleComparisonError() {
  return absl::UnavailableError("the served version changed while it was being compared");
}

absl::Status CheckVectorCount(const pb::IndexRecord& index, uint64_t version,
                              const std::optional<VersionComparison>& comparison) {
  const uint64_t current_version =
      FindCountedVersion(index, GetSummary(index, version).model_tag());
  if (current_version == 0) return absl::OkStatus();
  uint64_t vector_count = GetSummary(index, version).vector_count();
  uint64_t served_count = GetSummary(index, current_version).vector_count();
  if (comparison && comparison->counted_version != 0) {
    if (FollowCompactions(index, comparison->counted_version) != current_version) {
      return CreateStaleComparisonError();
    }
    vector_count = comparison->row_count;
    served_count = comparison->counted_row_count;
  }
  if (vector_count >= ComputeMinVectorCount(served_count)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "version %d has %d vectors, over %d%% fewer than the %d of the served version %d; pass "
      "--allow-shrink to publish it",
      version, vector_count, kMaxShrinkPercent, served_count, current_version));
}

void RecordSameSpace(pb::IndexRecord& index, uint64_t version,
                     const std::optional<VersionComparison>& comparison) {
  if (!comparison || !comparison->has_same_space ||
      !index.versions().contains(comparison->replaced_version)) {
    return;
  }
  index.mutable_versions()->at(version).set_same_space_build_version(
      GetSummary(index, comparison->replaced_version).build_version());
}

// The version that `correction` started from or, if that has expired, one with the same rows. Null
// if there is none.
const pb::VersionRecord* FindCorrectedVersion(const pb::IndexRecord& index,
                                              const pb::VersionRecord& correction) {
  uint64_t base_version = 0;
  for (const auto& [version, record] : index.versions()) {
    if (version == correction.recalibrated_version() ||
        record.summary().build_version() == correction.rebuilt_version() ||
        GetOriginalVersion(index, version) == correction.original_version()) {
      base_version = std::max(base_version, version);
    }
  }
  return base_version != 0 ? &index.versions().at(base_version) : nullptr;
}

// Returns VersionRecord.sharding_version for the new `record`, which corrects or compacts `base`.
uint64_t FindShardingVersion(const pb::IndexRecord& index, const pb::VersionRecord& record,
                             const pb::VersionRecord& base) {
  if (record.compacted_version() != 0) return base.sharding_version();
  const auto recalibrated = index.versions().find(record.recalibrated_version());
  if (recalibrated == index.versions().end() ||
      !std::ranges::equal(record.shards(), recalibrated->second.shards(), {}, &pb::ShardRecord::id,
                          &pb::ShardRecord::id)) {
    return 0;
  }
  return base.sharding_version() != 0 ? base.sharding_version() : record.original_version();
}

bool UndoesUnpublish(const pb::IndexRecord& index, uint64_t version) {
  const auto tag = index.unpublished_tags().find(GetSummary(index, version).model_tag());
  return tag != index.unpublished_tags().end() && tag->second.last_served_version() == version;
}

absl::Status CheckReplacement(const pb::IndexRecord& index, uint64_t version,
                              const PublicationChecks& checks) {
  // The size of a version that has been served is not that of a partial export.
  const bool was_served =
      GetTag(index, version).previous_version() == version || UndoesUnpublish(index, version);
  if (!checks.allow_shrink && !was_served) {
    RETURN_IF_ERROR(CheckVectorCount(index, version, checks.comparison));
  }
  if (!checks.comparison) return absl::OkStatus();
  const std::string& model_tag = GetSummary(index, version).model_tag();
  const uint64_t replaced_version = FindReplacedVersion(index, model_tag);
  if (FollowCompactions(index, checks.comparison->replaced_version) != replaced_version) {
    return CreateStaleComparisonError();
  }
  if (replaced_version == 0 && IsDefaultTag(index, model_tag) && ServesAnyTag(index) &&
      !checks.allow_space_change) {
    return absl::FailedPreconditionError(
        "the version that requests without a model tag last reached has been deleted, so its "
        "embedding space is unknown; run `flashvec set-default` first, or pass "
        "--allow-space-change");
  }
  return checks.comparison->refusal;
}

absl::Status CreateReplacedListsError(uint64_t base_version) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "it uses the lists of version %d, which another version replaces", base_version));
}

// Whether the served lists and shards are those from which the rebuild `version` started, apart
// from compactions.
bool ServesRebuiltShards(const pb::IndexRecord& index, uint64_t version) {
  if (ServesCorrectedVersion(index, version)) return true;
  const uint64_t served_version = GetTag(index, version).current_version();
  if (served_version == 0) return false;
  // A recalibration has come between the two.
  const pb::VersionRecord& rebuild = index.versions().at(version);
  const pb::VersionRecord& served = index.versions().at(served_version);
  const auto original = index.versions().find(rebuild.original_version());
  const uint64_t sharding_version =
      original != index.versions().end() && original->second.sharding_version() != 0
          ? original->second.sharding_version()
          : rebuild.original_version();
  if (sharding_version != 0 && served.sharding_version() == sharding_version) return true;
  if (served.summary().build_version() != rebuild.rebuilt_version()) {
    return served.compacted_version() != 0 &&
           served.rebuilt_version() == rebuild.rebuilt_version() &&
           served.rebuilt_shard_id() == rebuild.rebuilt_shard_id();
  }
  const auto& shards = served.shards();
  return rebuild.rebuilt_shard_id() == 0 ||
         std::ranges::count(shards, rebuild.rebuilt_shard_id(), &pb::ShardRecord::id) != 0;
}

// A compaction changes no row, so it may replace its version in any role, also during a hold. It
// waits for every other publication, and a later one supersedes it.
absl::Status CheckCompaction(const pb::IndexRecord& index, uint64_t version) {
  const pb::TagRecord& tag = GetTag(index, version);
  const uint64_t base = index.versions().at(version).compacted_version();
  if (base != tag.current_version() && base != tag.previous_version() &&
      base != tag.canary_version()) {
    return absl::FailedPreconditionError(
        absl::StrFormat("it compacts version %d, which is no longer loaded", base));
  }
  if (tag.pending_version() == 0) return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat("version %d is loading", tag.pending_version()));
}

// Whether a command that names `version` would otherwise change the role of its rows, although it
// only repeats the refused step of a compaction.
bool IsRepeatedCompaction(const pb::IndexRecord& index, uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  if (!IsUnfinishedCompaction(record)) return false;
  if (IsPending(index, version)) return GetTag(index, version).is_pending_compaction();
  if (record.was_publication_requested() && !record.has_refusal()) return false;
  // It may be the last intact copy of those rows.
  const auto base = index.versions().find(FollowCompactions(index, record.original_version()));
  return base != index.versions().end() && !base->second.is_damaged();
}

absl::Status RepeatCompaction(pb::IndexRecord& index, uint64_t version, v1::PublishMode mode) {
  const pb::VersionRecord& record = index.versions().at(version);
  const bool is_loading = IsPending(index, version);
  // A loading compaction needs no repetition, so success would claim a role that it does not get.
  const pb::TagRecord& tag = GetTag(index, version);
  const bool gets_requested_role =
      record.compacted_version() == tag.current_version() ||
      (mode == v1::PUBLISH_MODE_LOAD && record.compacted_version() == tag.canary_version());
  if (!is_loading || gets_requested_role) {
    absl::Status status = is_loading ? absl::OkStatus() : CheckCompaction(index, version);
    if (status.ok()) StartPublication(index, version, /*is_compaction=*/true);
    if (!absl::IsFailedPrecondition(status)) return status;
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "version %d of index \"%s\" is %s compaction of version %d; to serve or load the rows of "
      "build %d, name version %d",
      version, index.name(), is_loading ? "a loading" : "an obsolete", record.compacted_version(),
      GetInputVersion(record), FollowCompactions(index, record.original_version())));
}

void ReplaceCompactedVersion(pb::IndexRecord& index, uint64_t version) {
  const uint64_t base = index.versions().at(version).compacted_version();
  for (auto& [model_tag, tag] : *index.mutable_tags()) {
    if (tag.current_version() == base) tag.set_current_version(version);
    if (tag.previous_version() == base) tag.set_previous_version(version);
    if (tag.canary_version() == base) tag.set_canary_version(version);
    if (tag.displaced_canary_version() == base) tag.set_displaced_canary_version(version);
  }
  for (auto& [model_tag, tag] : *index.mutable_unpublished_tags()) {
    if (tag.last_served_version() == base) tag.set_last_served_version(version);
  }
  index.mutable_versions()->at(version).set_has_replaced_compacted_version(true);
  if (index.versions().contains(base)) index.mutable_versions()->at(base).set_was_compacted(true);
  AdvanceBuildState(index, version, pb::BuildLogEntry::STATE_PUBLISHED);
}

absl::Status CheckNotUnpublished(const pb::IndexRecord& index, std::string_view model_tag,
                                 uint64_t build_version) {
  const auto unpublished = index.unpublished_tags().find(model_tag);
  if (unpublished == index.unpublished_tags().end() ||
      build_version > unpublished->second.last_reserved_version()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      "its model tag was unpublished during the build; `flashvec publish` serves it again");
}

bool IsBeingReplaced(const pb::TagRecord& tag) {
  return tag.pending_version() != 0 && !tag.is_pending_canary() && !tag.is_pending_compaction();
}

// Whether the build from input files that `version` derives from may replace the served version
// without an operator's command.
absl::Status CheckBuildOrder(const pb::IndexRecord& index, uint64_t version) {
  const std::string& model_tag = GetSummary(index, version).model_tag();
  const uint64_t build_version = FindInputVersion(index, version);
  if (IsPublicationHeld(index, model_tag)) {
    return absl::FailedPreconditionError(
        "a rollback holds automatic publication until `flashvec release`; `flashvec publish` "
        "overrides it");
  }
  RETURN_IF_ERROR(CheckNotUnpublished(index, model_tag, build_version));
  const pb::TagRecord& tag = GetTag(index, version);
  uint64_t newest_build = tag.newest_build_version();
  if (IsBeingReplaced(tag)) {
    newest_build = std::max(newest_build, FindInputVersion(index, tag.pending_version()));
  }
  if (newest_build <= build_version) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("the later build of version %d was published first", newest_build));
}

// See PublishRequest.is_automatic. The build of `version` is not served.
absl::Status CheckAutomaticRequest(const pb::IndexRecord& index, uint64_t version) {
  RETURN_IF_ERROR(CheckBuildOrder(index, version));
  const pb::TagRecord& tag = GetTag(index, version);
  const uint64_t build_version = FindInputVersion(index, version);
  const pb::BuildLogEntry* build = FindBuildLogEntry(index, build_version);
  if (tag.newest_build_version() == build_version ||
      (build != nullptr && build->state() == pb::BuildLogEntry::STATE_PUBLISHED)) {
    return absl::FailedPreconditionError(
        "a rollback or another command has withdrawn it; `flashvec publish` serves it again");
  }
  const uint64_t canary_version =
      tag.is_pending_canary() ? tag.pending_version() : tag.canary_version();
  if (FindInputVersion(index, canary_version) <= build_version) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("a later build is loaded as canary %d", canary_version));
}

absl::Status CheckAutomaticPublication(const pb::IndexRecord& index, uint64_t version) {
  const pb::VersionRecord& record = index.versions().at(version);
  if (!IsDerivedVersion(record)) return CheckBuildOrder(index, version);
  // A correction changes no row, and the version that a rollback serves must keep its recall too.
  RETURN_IF_ERROR(CheckNotUnpublished(index, record.summary().model_tag(), version));
  const pb::TagRecord& tag = GetTag(index, version);
  const bool is_being_replaced = IsBeingReplaced(tag);
  // A correction leaves a canary in place, so its build retries until that has loaded.
  absl::Status correction_status =
      !tag.is_pending_canary()
          ? absl::OkStatus()
          : absl::UnavailableError(absl::StrFormat("canary %d is loading", tag.pending_version()));
  if (const uint64_t base = record.recalibrated_version(); base != 0) {
    if (ServesCorrectedVersion(index, version) && !is_being_replaced) return correction_status;
    return CreateReplacedListsError(base);
  }
  if (ServesRebuiltShards(index, version) && !is_being_replaced) return correction_status;
  return absl::FailedPreconditionError(absl::StrFormat(
      "it rebuilds version %d, which another version replaces", record.rebuilt_version()));
}

absl::Status CreateUnknownTagError(const pb::IndexRecord& index, std::string_view model_tag) {
  return absl::FailedPreconditionError(
      absl::StrFormat("index \"%s\" does not serve model_tag \"%s\"", index.name(), model_tag));
}

// Two versions share either all of their shards or none.
bool HasSharedShards(const pb::IndexRecord& index, uint64_t version) {
  return std::ranges::any_of(ListLoadedVersions(index), [&](uint64_t other_version) {
    return other_version != version &&
           std::ranges::equal(index.versions().at(version).shards(),
                              index.versions().at(other_version).shards(), {}, &pb::ShardRecord::id,
                              &pb::ShardRecord::id);
  });
}

// Returns whether a replica of the shard can serve it, or an error if all have failed to load it.
// If it `is_shared`, a node without the manifest has tried only the objects of another version.
absl::StatusOr<bool> CheckShardLoaded(const pb::IndexRecord& index, uint64_t version,
                                      uint64_t shard_id, const Catalog& catalog, bool is_shared) {
  const uint64_t manifest_id = GetManifestId(index, version);
  absl::Status failure;
  bool may_become_ready = false;
  for (const std::string& node_id : ListReplicaNodes(index.placements().at(shard_id))) {
    const pb::NodeRecord* node = catalog.FindNode(node_id);
    if (node == nullptr) continue;
    if (catalog.IsReplicaReady(node_id, index, manifest_id, shard_id)) return true;
    std::vector<uint64_t> item_ids = ListVersionItems(index, manifest_id);
    if (!is_shared || HasLoadedItem(*node, manifest_id)) item_ids.push_back(shard_id);
    const absl::Status node_failure = FindPersistentFailure(*node, item_ids);
    may_become_ready |= node_failure.ok();
    failure.Update(node_failure);
  }
  if (may_become_ready || failure.ok()) return false;
  failure = AddContext(failure, "no replica can load it");
  return absl::IsResourceExhausted(failure) ? failure
                                            : absl::FailedPreconditionError(failure.message());
}

// The nodes that are assigned the shards of `version` of which no available replica satisfies
// `is_usable`. Returns nullopt if there is no such shard.
std::optional<NodeIdSet> FindUnavailableReplicas(const pb::IndexRecord& index, uint64_t version,
                                                 const Catalog& catalog,
                                                 decltype(&CanServeShard) is_usable) {
  std::optional<NodeIdSet> node_ids;
  for (const pb::ShardRecord& shard : index.versions().at(version).shards()) {
    if (shard.list_bytes() == 0) continue;
    const pb::ShardPlacement& placement = index.placements().at(shard.id());
    const auto has_replica = [&](const std::string& id) {
      return catalog.IsNodeAvailable(id) &&
             is_usable(*catalog.FindNode(id), index, GetManifestId(index, version), shard.id());
    };
    if (std::ranges::any_of(ListReplicaNodes(placement), has_replica)) continue;
    if (!node_ids) node_ids.emplace();
    node_ids->insert(placement.nodes().begin(), placement.nodes().end());
  }
  return node_ids;
}

// Refuses a previous version that is less available than the current one. A missing shard is worse
// than stale writes, which a short outage of the log causes in every version.
absl::Status CheckPreviousVersionIsAvailable(const pb::IndexRecord& index, const pb::TagRecord& tag,
                                             const Catalog& catalog) {
  for (const auto is_usable : {&CanServeShard, &HoldsShard}) {
    const auto node_ids =
        FindUnavailableReplicas(index, tag.previous_version(), catalog, is_usable);
    if (!node_ids || FindUnavailableReplicas(index, tag.current_version(), catalog, is_usable)) {
      continue;
    }
    return absl::FailedPreconditionError(
        absl::StrFormat("version %d of index \"%s\" has a shard with no ready replica, on %s; "
                        "nothing was changed. `flashvec publish %s %d` loads it elsewhere first",
                        tag.previous_version(), index.name(), FormatNodeIds(*node_ids),
                        index.name(), tag.previous_version()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckRecordCapacity(const pb::IndexRecord& index, uint32_t shard_count) {
  // The rest of etcd's 1.5 MiB is for refusal messages, and for extra and retiring replicas.
  constexpr uint64_t kMaxRecordBytes = 1 << 20;
  // A ShardRecord and a placement on three nodes with the longest names.
  constexpr uint64_t kBytesPerShard = 256;
  const uint64_t record_bytes = index.ByteSizeLong() + shard_count * kBytesPerShard;
  if (record_bytes <= kMaxRecordBytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the catalog record of index \"%s\" has %d versions and would need %d bytes with %d more "
      "shards, but the limit is %d; use fewer shards, or delete unused model tags with `flashvec "
      "unpublish --delete-versions`",
      index.name(), index.versions_size(), record_bytes, shard_count, kMaxRecordBytes));
}

uint64_t GetInputVersion(const pb::VersionRecord& record) {
  if (record.summary().input_version() != 0) return record.summary().input_version();
  return record.rebuilt_version() != 0 ? record.rebuilt_version()
                                       : record.summary().build_version();
}

absl::Status AddVersion(pb::IndexRecord& index, uint64_t version, pb::VersionRecord record) {
  if (index.versions().contains(version)) return absl::OkStatus();
  if (version <= index.last_dropped_version() || version > index.last_reserved_version()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "version %d was not reserved since index \"%s\" was created", version, index.name()));
  }
  RETURN_IF_ERROR(CheckRecordCapacity(index, record.shards_size()));
  if (record.original_version() == 0) {
    // The record of a build that release 0.5.0 started lacks it.
    record.set_original_version(GetOriginalVersion(
        index, record.compacted_version() != 0
                   ? record.compacted_version()
                   : std::max(record.recalibrated_version(), record.rebuilt_version())));
  }
  const pb::VersionRecord* base = FindCorrectedVersion(index, record);
  uint64_t build_version = version;
  if (const uint64_t base_version = record.recalibrated_version(); base_version != 0) {
    build_version = index.versions().contains(base_version)
                        ? GetSummary(index, base_version).build_version()
                        : record.summary().build_version();
    if (base == nullptr || build_version == 0) return CreateReplacedListsError(base_version);
  }
  if (base == nullptr && record.compacted_version() != 0) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "it compacts version %d, which has been deleted", record.compacted_version()));
  }
  record.mutable_summary()->set_build_version(build_version);
  record.set_registration_change_count(index.change_count());
  if (base != nullptr) {
    record.set_registration_change_count(base->registration_change_count());
    record.set_sharding_version(FindShardingVersion(index, record, *base));
    record.set_same_space_build_version(base->same_space_build_version());
    // The alert on stale versions needs the age of the vectors.
    record.mutable_summary()->set_creation_unix_seconds(base->summary().creation_unix_seconds());
    record.mutable_summary()->set_input_version(GetInputVersion(*base));
  }
  (*index.mutable_versions())[version] = std::move(record);
  AdvanceBuildState(index, version, pb::BuildLogEntry::STATE_REGISTERED);
  return absl::OkStatus();
}

void ReplaceStoredVersion(pb::IndexRecord& index, uint64_t compaction) {
  const auto base = index.versions().find(index.versions().at(compaction).compacted_version());
  if (base != index.versions().end() && !base->second.was_compacted() &&
      std::ranges::count(ListLoadedVersions(index), base->first) == 0) {
    ReplaceCompactedVersion(index, compaction);
  }
}

uint64_t FindReplacedVersion(const pb::IndexRecord& index, std::string_view model_tag) {
  const uint64_t current_version = FindCurrentVersion(index, model_tag);
  if (current_version != 0 || !IsDefaultTag(index, model_tag)) return current_version;
  const auto tag = index.unpublished_tags().find(model_tag);
  if (tag == index.unpublished_tags().end()) return 0;
  const uint64_t last_version = tag->second.last_served_version();
  return index.versions().contains(last_version) ? last_version : 0;
}

uint64_t FindLastDefaultVersion(const pb::IndexRecord& index) {
  if (index.default_tag_state() != pb::IndexRecord::DEFAULT_TAG_STATE_SET) return 0;
  return FindReplacedVersion(index, index.default_model_tag());
}

uint64_t FindCountedVersion(const pb::IndexRecord& index, const std::string& model_tag) {
  const uint64_t version = FindCurrentVersion(index, model_tag);
  return version != 0 ? version : FindNewestServedVersion(index);
}

bool HaveSameKnownSpace(const pb::IndexRecord& index, uint64_t left, uint64_t right) {
  const auto refers_to = [&](uint64_t version, uint64_t other_version) {
    const pb::VersionRecord& record = index.versions().at(version);
    const uint64_t other_build = GetSummary(index, other_version).build_version();
    return other_build == record.rebuilt_version() ||
           other_build == record.same_space_build_version();
  };
  return GetInputVersion(index.versions().at(left)) ==
             GetInputVersion(index.versions().at(right)) ||
         refers_to(left, right) || refers_to(right, left);
}

absl::Status RequestAutomaticPublication(pb::IndexRecord& index, uint64_t version,
                                         const PublicationChecks& checks) {
  RETURN_IF_ERROR(CheckVersionExists(index, version));
  if (index.versions().at(version).was_publication_requested()) return absl::OkStatus();
  const pb::VersionRecord& record = index.versions().at(version);
  const bool is_compaction = record.compacted_version() != 0;
  const uint64_t loaded_version = FollowCompactions(index, version);
  absl::Status status = CheckWritesAreRetained(index, loaded_version,
                                               GetSummary(index, loaded_version).base_revision());
  status.Update(is_compaction ? CheckCompaction(index, version)
                              : CheckAutomaticPublication(index, version));
  // Any other differs from the version that it replaces only by writes, which callers already see.
  if (status.ok() && !IsDerivedVersion(record)) {
    status = CheckReplacement(index, loaded_version, checks);
  }
  if (absl::IsUnavailable(status)) return status;
  if (status.ok()) {
    StartPublication(index, loaded_version, is_compaction);
    RecordSameSpace(index, loaded_version, checks.comparison);
  } else {
    RefuseAutomaticPublication(index, version, status);
  }
  return absl::OkStatus();
}

absl::Status RequestPublication(pb::IndexRecord& index, const v1::PublishRequest& request,
                                const std::optional<VersionComparison>& comparison) {
  const uint64_t version = FollowCompactions(index, request.version());
  RETURN_IF_ERROR(CheckVersionExists(index, version));
  if (!v1::PublishMode_IsValid(request.mode())) {
    return absl::InvalidArgumentError(absl::StrCat("mode ", request.mode(), " is unknown"));
  }
  if (request.mode() == v1::PUBLISH_MODE_UNLOAD) return UnloadVersion(index, version);
  if (request.is_automatic()) {
    const uint64_t served_version = GetTag(index, version).current_version();
    if (FindInputVersion(index, served_version) == FindInputVersion(index, version)) {
      return absl::OkStatus();
    }
    RETURN_IF_ERROR(AddContext(
        CheckAutomaticRequest(index, version),
        absl::StrFormat("version %d of \"%s\" is not published", version, index.name())));
  }
  RETURN_IF_ERROR(
      CheckWritesAreRetained(index, version, GetSummary(index, version).base_revision()));
  if (std::ranges::count(ListLoadedVersions(index), version) == 0) {
    RETURN_IF_ERROR(CheckRecordCapacity(index, index.versions().at(version).shards_size()));
  }
  if (IsRepeatedCompaction(index, version)) {
    RETURN_IF_ERROR(RepeatCompaction(index, version, request.mode()));
  } else if (request.mode() == v1::PUBLISH_MODE_LOAD) {
    RETURN_IF_ERROR(LoadCanary(index, version));
  } else {
    RETURN_IF_ERROR(CheckReplacement(
        index, version, {request.allow_shrink(), request.allow_space_change(), comparison}));
    StartPublication(index, version, /*is_compaction=*/false);
  }
  RecordSameSpace(index, version, comparison);
  if (!IsPending(index, version)) return absl::OkStatus();
  if (request.discard_rollback_version()) {
    GetMutableTag(index, version).set_discards_previous_version(true);
  }
  if (!request.request_id().empty()) {
    AddWaitingRequest(index, version, HashBytes(request.request_id()));
  }
  return absl::OkStatus();
}

void UnloadDiscardedVersion(pb::IndexRecord& index, uint64_t version) {
  pb::TagRecord& tag = GetMutableTag(index, version);
  if (tag.discards_previous_version()) tag.clear_previous_version();
}

bool UnloadDisplacedCanary(pb::IndexRecord& index, uint64_t version) {
  if (!DisplacesCanary(index, version)) return false;
  pb::TagRecord& tag = GetMutableTag(index, version);
  tag.set_displaced_canary_version(tag.canary_version());
  tag.clear_canary_version();
  return true;
}

void CompletePublication(pb::IndexRecord& index, uint64_t version) {
  CompleteWaitingRequests(index, version);
  pb::TagRecord& tag = GetMutableTag(index, version);
  const bool is_canary = tag.is_pending_canary();
  const bool is_compaction = tag.is_pending_compaction();
  if (tag.canary_version() == version || DisplacesCanary(index, version)) {
    tag.clear_canary_version();
  }
  ClearPendingVersion(tag);
  index.set_epoch(index.epoch() + 1);
  if (is_canary) return tag.set_canary_version(version);
  if (is_compaction) return ReplaceCompactedVersion(index, version);
  const std::string& model_tag = GetSummary(index, version).model_tag();
  if (index.default_tag_state() == pb::IndexRecord::DEFAULT_TAG_STATE_UNSET) {
    SetDefaultTag(index, model_tag);
  }
  index.mutable_unpublished_tags()->erase(model_tag);
  index.mutable_versions()->at(version).clear_is_damaged();
  if (tag.current_version() != 0 && index.versions().at(tag.current_version()).is_damaged()) {
    if (tag.previous_version() == version) tag.clear_previous_version();
  } else if (DisplacesRollbackVersion(index, version)) {
    tag.set_previous_version(tag.current_version());
    tag.set_is_rolled_back(false);
  }
  tag.set_current_version(version);
  AdvanceBuildState(index, version, pb::BuildLogEntry::STATE_PUBLISHED);
  AdvanceBuildState(index, GetOriginalVersion(index, version), pb::BuildLogEntry::STATE_PUBLISHED);
  tag.set_newest_build_version(
      std::max(tag.newest_build_version(), FindInputVersion(index, version)));
}

void RefusePublication(pb::IndexRecord& index, uint64_t version, const absl::Status& reason) {
  pb::TagRecord& tag = GetMutableTag(index, version);
  std::string message(reason.message());
  if (tag.displaced_canary_version() != 0) {
    absl::StrAppend(&message, "; it needed the drive space of canary ",
                    tag.displaced_canary_version(), ", which is being loaded again");
  }
  EndPendingVersion(index, tag, {reason.code(), message});
  ReloadDisplacedCanary(tag);
  EraseTagIfUnused(index, version);
}

bool IsPending(const pb::IndexRecord& index, uint64_t version) {
  return index.versions().contains(version) && GetTag(index, version).pending_version() == version;
}

absl::Status GetPublicationResult(const pb::IndexRecord& index, uint64_t version) {
  RETURN_IF_ERROR(CheckVersionExists(index, version));
  return FromErrorRecord(index.versions().at(version).refusal());
}

std::optional<absl::Status> FindRequestResult(const pb::IndexRecord& index,
                                              const v1::PublishRequest& request) {
  const uint64_t version = request.version();
  absl::Status result = GetPublicationResult(index, version);
  if (request.mode() == v1::PUBLISH_MODE_LOAD && index.versions().contains(version)) {
    result = FromErrorRecord(index.versions().at(version).load_refusal());
  }
  if (request.request_id().empty()) {
    return result.ok() && IsPending(index, version) ? std::nullopt : std::optional(result);
  }
  const uint64_t id_hash = HashBytes(request.request_id());
  if (std::ranges::count(index.request_log().incomplete_publications(), id_hash) == 0) {
    return absl::OkStatus();
  }
  if (!result.ok()) return result;
  if (std::ranges::count(index.versions().at(version).waiting_requests(), id_hash) != 0) {
    return std::nullopt;
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("the publication of version %d of \"%s\" with this request_id was refused",
                      version, index.name()));
}

LoadingProgress GetLoadingProgress(const pb::IndexRecord& index, uint64_t version,
                                   const Catalog& catalog) {
  LoadingProgress progress{.has_every_shard = true, .has_every_node = true};
  size_t available_node_count = 0;
  bool has_loaded_shards = false;
  for (const auto& [node_id, node] : catalog.nodes) {
    if (!catalog.IsNodeAvailable(node_id)) continue;
    const std::vector<uint64_t> item_ids = ListRequiredItems(index, version, node_id);
    const absl::Status failure = FindPersistentFailure(*node, item_ids);
    ++available_node_count;
    if (AreItemsReady(*node, item_ids)) {
      has_loaded_shards |= !ListAssignedShardIds(index, version, node_id).empty();
      continue;
    }
    progress.has_every_node &= !failure.ok();
    progress.unfinished_nodes[node_id] = FindLoadFailure(*node, item_ids);
  }
  const auto has_failed = [](const auto& entry) { return !entry.second.ok(); };
  progress.has_finished_majority =
      2 * progress.unfinished_nodes.size() < available_node_count &&
      (has_loaded_shards || std::ranges::all_of(progress.unfinished_nodes, has_failed));
  const pb::TagRecord& tag = GetTag(index, version);
  progress.has_every_node |= version == tag.previous_version() || version == tag.canary_version();
  const bool has_shared_shards = HasSharedShards(index, version);
  const pb::VersionRecord& record = index.versions().at(version);
  for (const pb::ShardRecord& shard : record.shards()) {
    if (shard.list_bytes() == 0) continue;
    const absl::StatusOr<bool> is_loaded =
        CheckShardLoaded(index, version, shard.id(), catalog, has_shared_shards);
    if (!is_loaded.ok()) return {.failure = is_loaded.status()};
    progress.has_every_shard &= *is_loaded;
    if (!*is_loaded) progress.missing_shard_ids.push_back(shard.id());
  }
  return progress;
}

absl::Status RollBackVersion(pb::IndexRecord& index, std::string_view model_tag,
                             const Catalog& catalog) {
  auto& tags = *index.mutable_tags();
  const auto is_served = [](const auto& entry) { return entry.second.current_version() != 0; };
  const auto served_tag_count = std::count_if(tags.begin(), tags.end(), is_served);
  const auto entry = model_tag.empty() && served_tag_count == 1
                         ? std::find_if(tags.begin(), tags.end(), is_served)
                         : tags.find(model_tag);
  if (entry == tags.end()) return CreateUnknownTagError(index, model_tag);
  pb::TagRecord& tag = entry->second;
  if (tag.previous_version() == 0) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "index \"%s\" has no previous version to roll back to%s", index.name(),
        served_tag_count > 1 ? "; `flashvec unpublish --model-tag` withdraws a new tag" : ""));
  }
  // A second rollback must not bring back the version that the first one withdrew.
  if (tag.is_rolled_back()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "index \"%s\" is already rolled back from version %d to version %d; use `flashvec "
        "publish` to serve another version",
        index.name(), tag.previous_version(), tag.current_version()));
  }
  RETURN_IF_ERROR(CheckPreviousVersionIsAvailable(index, tag, catalog));
  CancelPendingVersion(index, tag, "a rollback cancelled it");
  const uint64_t withdrawn_version = tag.current_version();
  tag.set_current_version(tag.previous_version());
  tag.set_previous_version(withdrawn_version);
  tag.set_is_rolled_back(true);
  if (tag.canary_version() == tag.current_version()) tag.clear_canary_version();
  ReloadDisplacedCanary(tag);
  if (!IsPublicationHeld(index, entry->first)) index.add_held_model_tags(entry->first);
  index.set_epoch(index.epoch() + 1);
  return absl::OkStatus();
}

void ReleaseHold(pb::IndexRecord& index, const v1::ReleaseRequest& request) {
  std::set<std::string> held_tags;
  if (request.has_model_tag()) {
    held_tags.insert(index.held_model_tags().begin(), index.held_model_tags().end());
    for (const auto& [model_tag, tag] : index.tags()) {
      if (IsPublicationHeld(index, model_tag)) held_tags.insert(model_tag);
    }
    held_tags.erase(request.model_tag());
  }
  index.clear_is_publication_held();
  index.mutable_held_model_tags()->Assign(held_tags.begin(), held_tags.end());
}

absl::Status ChangeDefaultTag(pb::IndexRecord& index, std::string_view model_tag,
                              uint64_t compared_version, const VersionComparison& comparison) {
  const uint64_t version = FindCurrentVersion(index, model_tag);
  if (version == 0) return CreateUnknownTagError(index, model_tag);
  if (IsDefaultTag(index, model_tag)) return absl::OkStatus();
  if (FollowCompactions(index, compared_version) != version ||
      FollowCompactions(index, comparison.replaced_version) != FindLastDefaultVersion(index)) {
    return CreateStaleComparisonError();
  }
  RETURN_IF_ERROR(comparison.refusal);
  SetDefaultTag(index, model_tag);
  index.set_epoch(index.epoch() + 1);
  return absl::OkStatus();
}

absl::Status UnpublishTag(pb::IndexRecord& index, std::string_view model_tag) {
  const auto entry = index.mutable_tags()->find(model_tag);
  if (entry == index.mutable_tags()->end()) return CreateUnknownTagError(index, model_tag);
  CancelPendingVersion(index, entry->second, "its model tag was unpublished");
  pb::UnpublishedTag& unpublished = (*index.mutable_unpublished_tags())[model_tag];
  unpublished.set_last_reserved_version(index.last_reserved_version());
  if (const uint64_t version = entry->second.current_version(); version != 0) {
    unpublished.set_last_served_version(version);
  }
  index.mutable_tags()->erase(entry);
  index.set_epoch(index.epoch() + 1);
  return absl::OkStatus();
}

absl::Status DeleteTag(pb::IndexRecord& index, std::string_view model_tag) {
  if (index.tags().contains(model_tag)) RETURN_IF_ERROR(UnpublishTag(index, model_tag));
  std::vector<uint64_t> versions;
  for (const auto& [version, record] : index.versions()) {
    if (record.summary().model_tag() == model_tag) versions.push_back(version);
  }
  for (const uint64_t version : versions) index.mutable_versions()->erase(version);
  // These entries can outlive the UnpublishedTag, and must not pass their space id to a new build.
  bool has_build = false;
  for (pb::BuildLogEntry& build : *index.mutable_build_log()) {
    if (!build.has_model_tag() || build.model_tag() != model_tag) continue;
    has_build |= build.version() > index.last_dropped_version();
    build.clear_model_tag();
  }
  pb::UnpublishedTag& unpublished = (*index.mutable_unpublished_tags())[model_tag];
  unpublished.clear_last_served_version();
  unpublished.set_last_reserved_version(index.last_reserved_version());
  v1::ReleaseRequest release;
  release.set_model_tag(model_tag);
  ReleaseHold(index, release);
  if (!versions.empty() || has_build) return absl::OkStatus();
  return absl::NotFoundError(absl::StrFormat("index \"%s\" has no version with model_tag \"%s\"",
                                             index.name(), model_tag));
}

void ClearIndex(pb::IndexRecord& index) {
  index.set_last_dropped_version(index.last_reserved_version());
  index.set_epoch(index.epoch() + 1);
  index.set_denylist_revision(index.denylist_revision() + 1);
  ReleaseHold(index, {});
  index.clear_default_tag_state();
  index.clear_default_model_tag();
  index.clear_last_default_version();
  index.clear_unpublished_tags();
  index.clear_trimmed_revision();
  index.clear_expired_revision();
  index.clear_revision_times();
  index.clear_denylist();
  index.clear_base_denylist();
  index.clear_recent_denied_ids();
  index.clear_drive_quota_bytes();
  index.clear_staged_denylist();
  index.clear_tags();
  index.clear_versions();
  index.clear_placements();
}

}  // namespace flashvec
