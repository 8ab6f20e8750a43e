#include "control/fleet/store_adoption.h"

#include <algorithm>
#include <map>
#include <utility>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "build/space/space_change.h"
#include "catalog/build_catalog.h"
#include "catalog/denylist_record.h"
#include "catalog/records.h"
#include "catalog/replication/catalog_store.h"
#include "catalog/version_lineage.h"
#include "control/fleet/build_log.h"
#include "control/fleet/missing_upserts.h"
#include "control/fleet/publication.h"
#include "control/fleet/request_log.h"
#include "storage/objects/version_files.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::chrono::seconds kNodeRetryTimeout(10);

bool IsLoadedOnAnyNode(const pb::VersionRecord& version, const Catalog& catalog) {
  return std::ranges::any_of(catalog.nodes, [&](const auto& node) {
    return catalog.IsNodeRunning(node.first) &&
           HasLoadedItem(*node.second, version.summary().manifest_checksum());
  });
}

// The newest of `candidates` that is the served version of `model_tag` in `source`, or differs from
// it only by compactions. 0 if there is none.
uint64_t FindEquivalentVersion(const pb::IndexRecord& source, const std::string& model_tag,
                               const std::set<uint64_t>& candidates) {
  const uint64_t served_version = FindCurrentVersion(source, model_tag);
  if (served_version == 0 || candidates.contains(served_version)) return served_version;
  uint64_t result = 0;
  for (const uint64_t version : candidates) {
    if (source.versions().contains(version) &&
        GetOriginalVersion(source, version) == GetOriginalVersion(source, served_version)) {
      result = version;
    }
  }
  return result;
}

// Whether only the versions from before a drop of `index` remain.
bool NeedsDropUndone(const pb::IndexRecord& index, const std::set<uint64_t>& intact_versions) {
  return !intact_versions.empty() && *intact_versions.rbegin() <= index.last_dropped_version();
}

bool HasDeniedIds(const pb::IndexRecord& index) {
  return GetDenylistObject(index).size() != 0 || !index.recent_denied_ids().empty();
}

// The denials between the backup and the drop are lost, so the index is not served. An index that
// was created again keeps its denylist; see MergeBackupDenylist.
absl::Status UndoDrop(const pb::IndexRecord& stored, pb::IndexRecord& index) {
  const pb::IndexRecord dropped = std::exchange(index, stored);
  index.set_term(dropped.term());
  index.set_change_count(dropped.change_count());
  index.set_epoch(dropped.epoch() + 1);
  index.set_last_reserved_version(dropped.last_reserved_version());
  index.set_denylist_revision(dropped.denylist_revision() + 1);
  index.set_min_revision(dropped.min_revision());
  *index.mutable_request_log() = dropped.request_log();
  *index.mutable_build_log() = dropped.build_log();
  index.clear_staged_denylist();
  index.clear_placements();
  if (HasDeniedIds(dropped)) {
    SetDeniedIds(CopyDenylistObject(dropped), dropped.recent_denied_ids(), index);
  }
  if (dropped.has_writes()) MarkIndexAsWritten(index);
  while (!index.tags().empty()) {
    RETURN_IF_ERROR(UnpublishTag(index, std::string(index.tags().begin()->first)));
  }
  return absl::OkStatus();
}

void AddStoredVersions(const pb::IndexRecord& stored, const std::set<uint64_t>& intact_versions,
                       pb::IndexRecord& index) {
  for (const auto& [version, record] : stored.versions()) {
    if (version <= index.last_dropped_version() || !intact_versions.contains(version)) continue;
    index.mutable_versions()->try_emplace(version, record);
    // The log is that of the backup.
    index.set_trimmed_revision(std::min(index.trimmed_revision(), stored.trimmed_revision()));
  }
  // The versions of a deleted tag would otherwise expire.
  for (auto& [model_tag, tag] : *index.mutable_unpublished_tags()) {
    if (index.tags().contains(model_tag) || intact_versions.contains(tag.last_served_version())) {
      continue;
    }
    const uint64_t version = FindEquivalentVersion(stored, model_tag, intact_versions);
    tag.set_last_served_version(index.versions().contains(version) ? version : 0);
  }
}

void UnloadLostVersions(const std::string& model_tag, const std::set<uint64_t>& intact_versions,
                        pb::IndexRecord& index) {
  pb::TagRecord& tag = index.mutable_tags()->at(model_tag);
  if (!intact_versions.contains(tag.previous_version())) tag.clear_previous_version();
  if (!intact_versions.contains(tag.canary_version())) tag.clear_canary_version();
  if (!intact_versions.contains(tag.displaced_canary_version())) {
    tag.clear_displaced_canary_version();
  }
  if (tag.pending_version() != 0 && !intact_versions.contains(tag.pending_version())) {
    RefusePublication(index, tag.pending_version(),
                      absl::FailedPreconditionError("the restored store lacks it"));
  }
}

// Whether `stored` lists an export of `model_tag` whose space id `index` may have given to another
// space. The build log has no model tag for a build of release 0.5.0, or of a tag that was deleted.
bool HasReusableSpaceId(const pb::IndexRecord& stored, const pb::IndexRecord& index,
                        const std::string& model_tag) {
  return std::any_of(stored.versions().begin(), stored.versions().end(), [&](const auto& entry) {
    const pb::BuildLogEntry* build = FindBuildLogEntry(index, GetInputVersion(entry.second));
    return entry.second.summary().model_tag() == model_tag &&
           (build == nullptr || !build->has_model_tag());
  });
}

// Returns the input versions that the recorded comparisons place in the space of `record`.
std::set<uint64_t> ListComparedInputs(const pb::IndexRecord& stored, const pb::IndexRecord& index,
                                      const pb::VersionRecord& record) {
  std::vector<const pb::VersionRecord*> records;
  std::map<uint64_t, uint64_t> inputs_by_build;
  for (const pb::IndexRecord* source : {&stored, &index}) {
    for (const auto& [version, each] : source->versions()) {
      records.push_back(&each);
      inputs_by_build[each.summary().build_version()] = GetInputVersion(each);
    }
  }
  std::set<uint64_t> inputs = {GetInputVersion(record)};
  for (size_t input_count = 0; std::exchange(input_count, inputs.size()) != inputs.size();) {
    for (const pb::VersionRecord* each : records) {
      const uint64_t build = each->same_space_build_version();
      if (build == 0) continue;
      const uint64_t other_input = inputs_by_build.try_emplace(build, build).first->second;
      if (inputs.contains(other_input) || inputs.contains(GetInputVersion(*each))) {
        inputs.insert({other_input, GetInputVersion(*each)});
      }
    }
  }
  return inputs;
}

// Whether `earlier` and `later` may be in different spaces although they have the same space id.
// Release 0.5.0 gives every space the id 0, and so do the first builds of a tag.
bool MayHaveChangedSpace(const pb::IndexRecord& stored, const pb::IndexRecord& index,
                         const pb::VersionRecord& earlier, const pb::VersionRecord& later) {
  if (later.space_id() != 0) return false;
  if (HasReusableSpaceId(stored, index, later.summary().model_tag())) {
    return !ListComparedInputs(stored, index, later).contains(GetInputVersion(earlier));
  }
  return std::any_of(index.versions().begin(), index.versions().end(), [&](const auto& entry) {
    const pb::VersionRecord& record = entry.second;
    return SharesUpserts(record, later) && record.same_space_build_version() == 0 &&
           record.was_publication_requested() && !record.has_refusal() &&
           GetInputVersion(record) > GetInputVersion(earlier) &&
           GetInputVersion(record) <= GetInputVersion(later);
  });
}

// Whether the last rollback of `tag` has withdrawn `version`, or the version that it compacts.
bool IsRolledBack(const pb::IndexRecord& index, const pb::TagRecord& tag, uint64_t version) {
  if (!tag.is_rolled_back() || tag.previous_version() == 0) return false;
  const uint64_t input = GetInputVersion(index.versions().at(tag.previous_version()));
  if (input != GetInputVersion(index.versions().at(tag.current_version()))) {
    return GetInputVersion(index.versions().at(version)) == input;
  }
  return GetOriginalVersion(index, version) == GetOriginalVersion(index, tag.previous_version());
}

// Returns the id hash of the last rollback of any tag, or 0.
uint64_t FindLastRollback(const pb::IndexRecord& index) {
  const auto& entries = index.request_log().entries();
  const auto entry = entries.find(RequestKey(v1::RollbackRequest()).GetCommandName());
  return entry == entries.end() || entry->second.id_hashes().empty()
             ? 0
             : *entry->second.id_hashes().rbegin();
}

// Returns the newest of `candidates` that is, apart from compactions, the nearest ancestor of
// `version` among them, or 0.
uint64_t FindAncestor(const pb::IndexRecord& index, uint64_t version,
                      const std::set<uint64_t>& candidates) {
  for (version = GetOriginalVersion(index, version); version != 0;) {
    const auto is_equivalent = [&](uint64_t candidate) {
      return GetOriginalVersion(index, candidate) == version &&
             !IsUnfinishedCompaction(index.versions().at(candidate));
    };
    const auto newest = std::find_if(candidates.rbegin(), candidates.rend(), is_equivalent);
    if (newest != candidates.rend()) return *newest;
    const auto record = index.versions().find(version);
    if (record == index.versions().end() || record->second.original_version() >= version) break;
    version = record->second.original_version();
  }
  return 0;
}

// Returns the one of `candidates` that is closest to the lost served version of `tag`, or 0: an
// ancestor, another with its export, one with that of the standby, or the one that `stored` serves.
uint64_t FindReplacement(const pb::IndexRecord& stored, const pb::TagRecord& tag,
                         std::set<uint64_t> candidates, const pb::IndexRecord& index) {
  const pb::VersionRecord& lost = index.versions().at(tag.current_version());
  std::erase_if(candidates, [&](uint64_t version) {
    if (!index.versions().contains(version)) return true;
    const pb::VersionRecord& record = index.versions().at(version);
    // The operator has returned from a later export to that of the lost version.
    return record.summary().base_revision() < index.trimmed_revision() ||
           GetInputVersion(record) > GetInputVersion(lost) || IsRolledBack(index, tag, version) ||
           !SharesUpserts(record, lost) || record.summary().metric() != lost.summary().metric();
  });
  const std::string& model_tag = lost.summary().model_tag();
  if (const uint64_t version = FindEquivalentVersion(index, model_tag, candidates)) return version;
  if (const uint64_t version = FindAncestor(index, tag.current_version(), candidates)) {
    return version;
  }
  const uint64_t stored_version = FindEquivalentVersion(stored, model_tag, candidates);
  for (const uint64_t loaded_version : {tag.current_version(), tag.previous_version()}) {
    if (loaded_version == 0) continue;
    const auto has_same_export = [&](uint64_t version) {
      const pb::VersionRecord& record = index.versions().at(version);
      return !IsUnfinishedCompaction(record) &&
             GetInputVersion(record) == GetInputVersion(index.versions().at(loaded_version));
    };
    if (stored_version != 0 && has_same_export(stored_version)) return stored_version;
    const auto newest = std::find_if(candidates.rbegin(), candidates.rend(), has_same_export);
    if (newest != candidates.rend()) return *newest;
  }
  return stored_version;
}

// Returns the sentence that describes the change. `tag` is the record from before the adoption.
absl::StatusOr<std::string> ReplaceLostVersion(const pb::IndexRecord& stored,
                                               const pb::TagRecord& tag,
                                               const std::set<uint64_t>& intact_versions,
                                               const Catalog& catalog, pb::IndexRecord& index) {
  const uint64_t lost_version = tag.current_version();
  const pb::VersionRecord& lost = index.versions().at(lost_version);
  const std::string model_tag = lost.summary().model_tag();
  const std::string loss =
      absl::StrFormat("The store lacks version %d of index %s", lost_version, index.name());
  std::set<uint64_t> candidates = intact_versions;
  std::erase_if(candidates, [&](uint64_t candidate) {
    return index.versions().contains(candidate) &&
           MayHaveChangedSpace(stored, index, index.versions().at(candidate), lost);
  });
  uint64_t version = FindReplacement(stored, tag, candidates, index);
  std::string reason;
  if (const uint64_t skipped_version = FindReplacement(stored, tag, intact_versions, index)) {
    reason = absl::StrFormat(" No record shows that version %d is in its embedding space.",
                             skipped_version);
  }
  const auto is_export_loaded = [&](uint64_t loaded_version) {
    return loaded_version != 0 && GetInputVersion(index.versions().at(loaded_version)) ==
                                      GetInputVersion(index.versions().at(version));
  };
  if (version != 0 && FindLastRollback(stored) != FindLastRollback(index) &&
      !is_export_loaded(lost_version) && !is_export_loaded(tag.previous_version())) {
    reason = absl::StrFormat(" A rollback since the backup may have withdrawn version %d.",
                             std::exchange(version, 0));
  }
  MarkVersionAsDamaged(index, lost_version, version);
  if (version != 0) {
    v1::PublishRequest request;
    request.set_version(version);
    request.set_allow_shrink(true);
    request.set_allow_missing_upserts(true);
    RETURN_IF_ERROR(RequestPublication(index, request));
    return absl::StrFormat("%s, which version %d replaces.", loss, version);
  }
  if (IsLoadedOnAnyNode(index.versions().at(lost_version), catalog)) {
    return loss +
           ", which only running nodes can serve; build it again, or publish another version." +
           reason;
  }
  RETURN_IF_ERROR(UnpublishTag(index, model_tag));
  // The next build cannot be compared with a missing version.
  index.mutable_unpublished_tags()->at(model_tag).clear_last_served_version();
  return loss + ", so its model tag is unpublished; publish another version, or build it again." +
         reason;
}

void EraseLostVersions(const std::set<uint64_t>& intact_versions, pb::IndexRecord& index) {
  const std::vector<uint64_t> loaded_versions = ListLoadedVersions(index);
  auto& versions = *index.mutable_versions();
  for (auto entry = versions.begin(); entry != versions.end();) {
    const bool is_kept = intact_versions.contains(entry->first) ||
                         std::ranges::count(loaded_versions, entry->first) != 0;
    entry = is_kept ? std::next(entry) : versions.erase(entry);
  }
}

// Also those that only `stored` lists.
absl::StatusOr<std::set<uint64_t>> ListIntactVersions(ObjectStore& store,
                                                      const pb::IndexRecord& stored,
                                                      const pb::IndexRecord& index) {
  auto versions = index.versions();
  versions.insert(stored.versions().begin(), stored.versions().end());
  std::set<uint64_t> intact_versions;
  for (const auto& [version, record] : versions) {
    ASSIGN_OR_RETURN(const bool has_objects, HasAllObjects(store, record));
    if (has_objects) intact_versions.insert(version);
  }
  return intact_versions;
}

// A publication would be refused for such an error, although the node's next attempt succeeds.
bool ReportsNoLogError(const Catalog& catalog) {
  return std::ranges::none_of(catalog.nodes, [&](const auto& node) {
    return catalog.IsNodeRunning(node.first) &&
           std::ranges::any_of(node.second->failures(), [](const pb::LoadFailure& failure) {
             return absl::StrContains(failure.error().message(), "the write log of index");
           });
  });
}

// Whether `index` was created again since `backup`, and the store has a version of it too.
absl::StatusOr<bool> IsBackupSuperseded(ObjectStore& store, const pb::IndexRecord& backup,
                                        const pb::IndexRecord& index) {
  if (backup.last_dropped_version() == index.last_dropped_version()) return false;
  ASSIGN_OR_RETURN(const auto intact_versions, ListIntactVersions(store, index, index));
  return !intact_versions.empty();
}

// The record of a backup that can be adopted, and otherwise `index`: a record that merely lags must
// not undo a drop, and the log of a dropped index must not precede that of its successor.
absl::StatusOr<pb::IndexRecord> ReadBackupRecord(ObjectStore& store, const pb::IndexRecord& index) {
  ASSIGN_OR_RETURN(const auto backup, FindRestoredBackup(store, index));
  if (!backup) return index;
  ASSIGN_OR_RETURN(const bool is_superseded, IsBackupSuperseded(store, *backup, index));
  return is_superseded ? index : *backup;
}

// If the backup will replace an index that was created again, denies its ids in that index.
absl::Status MergeBackupDenylist(CatalogLeader& leader, ObjectStore& store,
                                 DenylistUpdater& denylist_updater, const pb::IndexRecord& index) {
  if (!HasDeniedIds(index) || index.last_dropped_version() == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const pb::IndexRecord backup, ReadBackupRecord(store, index));
  ASSIGN_OR_RETURN(const auto intact_versions, ListIntactVersions(store, backup, index));
  if (!NeedsDropUndone(index, intact_versions)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string bytes,
                   leader.sync().ReadDenylist(store, GetDenylistObject(backup)));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, ParseDeniedIds(bytes));
  v1::UpdateDenylistRequest request;
  request.set_index(index.name());
  request.mutable_deny_ids()->Add(ids.begin(), ids.end());
  request.mutable_deny_ids()->MergeFrom(backup.recent_denied_ids());
  return denylist_updater.UpdateDenylist(request, RequestKey(request)).status();
}

// Returns the result of the publications that replace the lost versions of `index`.
absl::Status WaitForReplacements(CatalogEditor& editor, const pb::IndexRecord& index) {
  for (const auto& [model_tag, tag] : index.tags()) {
    const uint64_t version = tag.pending_version();
    if (version == 0 || tag.current_version() == 0 ||
        !index.versions().at(tag.current_version()).is_damaged()) {
      continue;
    }
    const auto has_ended = [&](const Catalog& copy) {
      const pb::IndexRecord* record = copy.FindIndex(index.name());
      return record != nullptr && GetRecordVersion(*record) >= GetRecordVersion(index) &&
             !IsPending(*record, version);
    };
    ASSIGN_OR_RETURN(const Catalog catalog, editor.WaitUntil(has_ended, TimePoint::max()));
    RETURN_IF_ERROR(GetPublicationResult(*catalog.FindIndex(index.name()), version));
  }
  return absl::OkStatus();
}

// Whether `backup` will undo a drop, and was copied over a store that has a later state of `index`.
absl::StatusOr<bool> MayHaveSuccessorWrites(ObjectStore& store, const pb::IndexRecord& backup,
                                            const pb::IndexRecord& index) {
  if (backup.last_dropped_version() == index.last_dropped_version()) return false;
  ASSIGN_OR_RETURN(const auto intact_versions, ListIntactVersions(store, backup, index));
  ASSIGN_OR_RETURN(StoredCatalog stored, ReadStoredCatalog(store));
  return NeedsDropUndone(index, intact_versions) &&
         stored.records.indexes[index.name()]->last_dropped_version() >
             backup.last_dropped_version();
}

absl::Status RepairLogs(CatalogEditor& editor, ObjectStore& store,
                        FleetManager::LogRepair repair_log, v1::AdoptStoreResponse& response) {
  ASSIGN_OR_RETURN(const Catalog catalog, editor.Read());
  for (const auto& [name, index] : catalog.indexes) {
    ASSIGN_OR_RETURN(const pb::IndexRecord backup, ReadBackupRecord(store, *index));
    ASSIGN_OR_RETURN(const auto restored, FindRestoredBackup(store, *index));
    if (restored && restored->last_dropped_version() != backup.last_dropped_version()) {
      response.add_changes(absl::StrFormat(
          "Index %s was created again after the backup, whose versions are given up; to get them "
          "instead, drop it and restore the backup again.",
          name));
    }
    ASSIGN_OR_RETURN(const bool may_have_successor, MayHaveSuccessorWrites(store, backup, *index));
    ASSIGN_OR_RETURN(const v1::RepairLogResponse repair, repair_log(backup, may_have_successor));
    for (const v1::RevisionRange& range : repair.lost_ranges()) {
      response.add_changes(absl::StrFormat("Index %s has lost the writes of revisions %d to %d.",
                                           name, range.first_revision(), range.last_revision()));
    }
  }
  editor.WaitUntil(ReportsNoLogError, Clock::now() + kNodeRetryTimeout).IgnoreError();
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<bool> HasAllObjects(ObjectStore& store, const pb::VersionRecord& version) {
  const absl::StatusOr<pb::VersionManifest> manifest = ReadManifest(store, GetManifestRef(version));
  if (IsMissingOrDamaged(manifest.status())) return false;
  RETURN_IF_ERROR(manifest.status());
  std::set<std::string_view> listed_prefixes;
  std::set<std::string> listed_keys;
  const std::vector<std::string> keys = ListVersionKeys(*manifest);
  for (const std::string& key : keys) {
    if (listed_prefixes.insert(GetObjectPrefix(key)).second) {
      ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, store.List(GetObjectPrefix(key)));
      for (ObjectInfo& object : objects) listed_keys.insert(std::move(object.key));
    }
    if (!listed_keys.contains(key)) return false;
  }
  return true;
}

bool IsReportedAsDamaged(const pb::IndexRecord& index, uint64_t version, const Catalog& catalog) {
  const pb::VersionRecord& record = index.versions().at(version);
  // An error of the write log has the same code and item.
  const auto names_object =
      [prefix = absl::StrCat("builds/", index.name(), "/")](const pb::ErrorRecord& error) {
        return absl::StrContains(error.message(), prefix) &&
               !absl::IsUnavailable(FromErrorRecord(error));
      };
  const auto is_damage = [&](const pb::LoadFailure& failure) {
    return (failure.item_id() == record.summary().manifest_checksum() ||
            std::ranges::count(record.shards(), failure.item_id(), &pb::ShardRecord::id) != 0) &&
           names_object(failure.error());
  };
  return names_object(record.load_refusal()) ||
         std::ranges::any_of(catalog.nodes, [&](const auto& node) {
           return catalog.IsNodeRunning(node.first) &&
                  std::ranges::any_of(node.second->failures(), is_damage);
         });
}

bool IsVersionDamaged(ObjectStore& store, const pb::IndexRecord& index, uint64_t version,
                      const Catalog& catalog) {
  const pb::VersionRecord& record = index.versions().at(version);
  return IsReportedAsDamaged(index, version, catalog) ||
         (!IsLoadedOnAnyNode(record, catalog) && !HasAllObjects(store, record).value_or(true));
}

std::vector<std::string> ListDamageWarnings(const Catalog& catalog) {
  std::vector<std::string> warnings;
  for (const auto& [name, index] : catalog.indexes) {
    for (const auto& [model_tag, tag] : index->tags()) {
      const uint64_t version = tag.current_version();
      if (version == 0 || !IsReportedAsDamaged(*index, version, catalog)) continue;
      warnings.push_back(absl::StrFormat(
          "an object of the served version %d of index %s is missing or damaged; restore it, "
          "`flashvec publish` another version, or after the restore of a backup run `flashvec "
          "adopt-store`",
          version, name));
    }
  }
  return warnings;
}

void MarkVersionAsDamaged(pb::IndexRecord& index, uint64_t damaged_version,
                          uint64_t intact_version) {
  auto& versions = *index.mutable_versions();
  if (const auto damaged = versions.find(damaged_version); damaged != versions.end()) {
    damaged->second.set_is_damaged(true);
    damaged->second.clear_has_replaced_compacted_version();
  }
  if (const auto intact = versions.find(intact_version); intact != versions.end()) {
    intact->second.clear_was_compacted();
  }
}

absl::StatusOr<std::vector<std::string>> AdoptStoredIndex(const pb::IndexRecord& stored,
                                                          const std::set<uint64_t>& intact_versions,
                                                          const Catalog& catalog,
                                                          pb::IndexRecord& index) {
  std::vector<std::string> changes;
  if (NeedsDropUndone(index, intact_versions)) {
    RETURN_IF_ERROR(UndoDrop(stored, index));
    changes.push_back(absl::StrFormat(
        "Index %s was dropped after the backup, and is stored again but not served; repeat its "
        "denials since the backup, and then publish a version.",
        index.name()));
  }
  AddStoredVersions(stored, intact_versions, index);
  std::set<std::string> model_tags;
  for (const auto& [model_tag, tag] : index.tags()) model_tags.insert(model_tag);
  for (const std::string& model_tag : model_tags) {
    const pb::TagRecord tag = index.tags().at(model_tag);
    UnloadLostVersions(model_tag, intact_versions, index);
    if (tag.current_version() == 0 || intact_versions.contains(tag.current_version())) continue;
    ASSIGN_OR_RETURN(changes.emplace_back(),
                     ReplaceLostVersion(stored, tag, intact_versions, catalog, index));
  }
  EraseLostVersions(intact_versions, index);
  index.clear_stored_versions();
  return changes;
}

absl::StatusOr<v1::AdoptStoreResponse> AdoptStore(CatalogLeader& leader, ObjectStore& store,
                                                  DenylistUpdater& denylist_updater,
                                                  FleetManager::LogRepair repair_log) {
  CatalogEditor& editor = leader.editor();
  RETURN_IF_ERROR(leader.CheckWriteQuorum().status());
  v1::AdoptStoreResponse response;
  RETURN_IF_ERROR(RepairLogs(editor, store, repair_log, response));
  // The nodes' state may be a backup too, which the leader cannot detect.
  RETURN_IF_ERROR(editor.EditCluster([](pb::ClusterRecord& cluster) {
    cluster.set_restore_unix_ms(
        std::max<uint64_t>(cluster.restore_unix_ms(), absl::ToUnixMillis(absl::Now())));
    return absl::OkStatus();
  }));
  ASSIGN_OR_RETURN(const Catalog catalog, editor.Read());
  std::vector<IndexEntry> adopted_indexes;
  for (const auto& [name, entry] : catalog.indexes) {
    RETURN_IF_ERROR(MergeBackupDenylist(leader, store, denylist_updater, *entry));
    std::vector<std::string> changes;
    const auto adopt = [&](pb::IndexRecord& index) -> absl::Status {
      ASSIGN_OR_RETURN(const pb::IndexRecord backup, ReadBackupRecord(store, index));
      ASSIGN_OR_RETURN(const auto intact_versions, ListIntactVersions(store, backup, index));
      ASSIGN_OR_RETURN(changes, AdoptStoredIndex(backup, intact_versions, catalog, index));
      AdvanceCountersPastBackup(*catalog.cluster, index);
      return absl::OkStatus();
    };
    ASSIGN_OR_RETURN(adopted_indexes.emplace_back(),
                     editor.EditIndex(name, adopt, /*may_create=*/true));
    for (std::string& change : changes) {
      spdlog::warn("{}", change);
      response.add_changes(std::move(change));
    }
  }
  RETURN_IF_ERROR(leader.StoreIndexes().status());
  // Until then, another restore would not be detected.
  for (const IndexEntry& index : adopted_indexes) leader.RecordStoredVersions(*index);
  absl::Status status;
  for (const IndexEntry& index : adopted_indexes) {
    status.Update(WaitForReplacements(editor, *index));
  }
  RETURN_IF_ERROR(leader.AcknowledgeChanges());
  RETURN_IF_ERROR(
      AddContext(status, "the store is adopted, but an index needs `flashvec publish`"));
  return response;
}

}  // namespace flashvec
