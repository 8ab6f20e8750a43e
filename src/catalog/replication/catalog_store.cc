#include "catalog/replication/catalog_store.h"

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "catalog/denylist_record.h"
#include "catalog/record_migration.h"
#include "catalog/records.h"
#include "storage/objects/object_store.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::string_view kCatalogPrefix = "catalog";
constexpr std::string_view kClusterPrefix = "catalog/cluster";
constexpr std::string_view kIndexPrefix = "catalog/indexes";
// An operator can return to an older object by deleting a corrupt one.
constexpr size_t kKeptObjectCount = 3;
// A leader never leaves more objects of a record, even if its deletions fail.
constexpr size_t kMaxObjectCount = kKeptObjectCount + 1;

// The names of one record sort by version. Records before format 3 have no term.
std::string GetObjectName(RecordVersion version, std::string_view bytes) {
  const std::string name = absl::StrFormat("%020d-%016x", version.change_count, HashBytes(bytes));
  return version.term == 0 ? name : absl::StrFormat("%020d-%s", version.term, name);
}

// Returns nullopt for any other name, such as that of an unfinished write.
std::optional<RecordVersion> ParseObjectName(std::string_view name) {
  std::vector<std::string_view> fields = absl::StrSplit(name, '-');
  if (fields.size() == 2) fields.insert(fields.begin(), "0");
  RecordVersion version;
  uint64_t checksum = 0;
  if (fields.size() == 3 && absl::SimpleAtoi(fields[0], &version.term) &&
      absl::SimpleAtoi(fields[1], &version.change_count) &&
      absl::SimpleHexAtoi(fields[2], &checksum)) {
    return version;
  }
  return std::nullopt;
}

// Returns null unless the object `key` is intact and newer than `record_name` is in `catalog`.
template <typename Record>
absl::StatusOr<std::shared_ptr<Record>> ReadNewerRecord(ObjectStore& store, const std::string& key,
                                                        const std::string& record_name,
                                                        StoredCatalog& catalog) {
  const std::string name = key.substr(key.rfind('/') + 1);
  const std::optional<RecordVersion> version = ParseObjectName(name);
  const auto index = catalog.records.indexes.find(record_name);
  RecordVersion known_version;
  if (record_name == kClusterRecordName) {
    known_version = GetRecordVersion(*catalog.records.cluster);
  } else if (index != catalog.records.indexes.end()) {
    known_version = GetRecordVersion(*index->second);
  }
  // A controller of format 2 keeps the term in a later one's record, but omits it from the name.
  if (!version || (version->term != 0 && version <= known_version)) return nullptr;
  ASSIGN_OR_RETURN(const std::string bytes, store.Read(key));
  auto record = std::make_shared<Record>();
  if (record->ParseFromString(bytes) &&
      GetObjectName(GetRecordVersion(*record), bytes).ends_with(name)) {
    if constexpr (std::is_same_v<Record, pb::IndexRecord>) MigrateIndexRecord(*record);
    return GetRecordVersion(*record) > known_version ? record : nullptr;
  }
  if (version <= known_version) return nullptr;
  spdlog::warn("the catalog object {} is corrupt", key);
  catalog.corrupt_objects.push_back({key, {{record_name, version.value()}}});
  return nullptr;
}

std::optional<RecordVersion> ParseObjectVersion(const ObjectInfo& object) {
  return ParseObjectName(object.key.substr(object.key.rfind('/') + 1));
}

std::string GetIndexPrefix(std::string_view name) { return absl::StrCat(kIndexPrefix, "/", name); }

RecordVersion GetStoredVersion(const pb::IndexRecord& index) {
  return GetRecordVersion(index.stored_versions());
}

absl::Status ReadIndexes(ObjectStore& store, std::string_view prefix, StoredCatalog& catalog) {
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.List(prefix));
  for (const ObjectInfo& object : std::views::reverse(objects)) {
    const std::vector<std::string> components = absl::StrSplit(object.key, '/');
    if (components.size() != 4) continue;
    const std::string& name = components[2];
    ASSIGN_OR_RETURN(auto index,
                     ReadNewerRecord<pb::IndexRecord>(store, object.key, name, catalog));
    if (index != nullptr) catalog.records.indexes[name].record = std::move(index);
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> HasObject(ObjectStore& store, const pb::ObjectRef& ref) {
  const absl::Status status = store.Read(ref.key()).status();
  if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  return status.ok();
}

// Whether `store` has, or if not `is_present` lacks, a version that only `record` lists.
absl::StatusOr<bool> HasOwnVersion(ObjectStore& store, const pb::IndexRecord& record,
                                   const pb::IndexRecord& other, bool is_present) {
  for (const auto& [version, version_record] : record.versions()) {
    if (other.versions().contains(version)) continue;
    ASSIGN_OR_RETURN(const bool has_manifest, HasObject(store, GetManifestRef(version_record)));
    if (has_manifest == is_present) return true;
  }
  return false;
}

// For a store whose newest record of `index` is older than one that it has held. That is a backup
// if the store's versions are also those of that time.
absl::StatusOr<std::optional<pb::IndexRecord>> FindReplacingBackup(ObjectStore& store,
                                                                   const pb::IndexRecord& index) {
  StoredCatalog catalog;
  RETURN_IF_ERROR(ReadIndexes(store, GetIndexPrefix(index.name()), catalog));
  const pb::IndexRecord& stored = *catalog.records.indexes[index.name()];
  if (GetRecordVersion(stored) >= GetStoredVersion(index) || stored.versions().empty()) {
    return std::nullopt;
  }
  ASSIGN_OR_RETURN(const bool has_garbage,
                   HasOwnVersion(store, stored, index, /*is_present=*/true));
  if (has_garbage) return stored;
  ASSIGN_OR_RETURN(const bool lacks_version,
                   HasOwnVersion(store, index, stored, /*is_present=*/false));
  return lacks_version ? std::optional(stored) : std::nullopt;
}

using IndexRecords = std::vector<std::shared_ptr<pb::IndexRecord>>;

// Returns one of `records`, which are newest first, with a version that `store` has and `index`
// lacks. Prefers the newest whose manifests and denylist are all present.
absl::StatusOr<std::optional<pb::IndexRecord>> FindRecordWithGarbage(ObjectStore& store,
                                                                     const IndexRecords& records,
                                                                     const pb::IndexRecord& index) {
  std::optional<pb::IndexRecord> backup;
  for (const auto& stored : records) {
    if (GetRecordVersion(*stored) >= GetStoredVersion(index)) continue;
    ASSIGN_OR_RETURN(const bool has_garbage,
                     HasOwnVersion(store, *stored, index, /*is_present=*/true));
    if (!has_garbage) continue;
    ASSIGN_OR_RETURN(bool is_incomplete,
                     HasOwnVersion(store, *stored, index, /*is_present=*/false));
    if (!is_incomplete && HasDenylistObject(*stored)) {
      ASSIGN_OR_RETURN(const bool has_denylist, HasObject(store, GetDenylistObject(*stored)));
      is_incomplete = !has_denylist;
    }
    if (!is_incomplete) return *stored;
    if (!backup) backup = *stored;
  }
  return backup;
}

// For a store in which deleted `objects` of `index` have reappeared. They are a backup if a deleted
// version has too. The newest objects are the leader's own, and may list versions that await the
// garbage collection, so they are the last choice.
absl::StatusOr<std::optional<pb::IndexRecord>> FindAddedBackup(
    ObjectStore& store, const std::vector<ObjectInfo>& objects, const pb::IndexRecord& index) {
  IndexRecords records;
  for (const ObjectInfo& object : std::views::reverse(objects)) {
    StoredCatalog catalog;
    ASSIGN_OR_RETURN(auto stored,
                     ReadNewerRecord<pb::IndexRecord>(store, object.key, index.name(), catalog));
    if (stored != nullptr) records.push_back(std::move(stored));
  }
  if (records.size() > kMaxObjectCount) {
    // A recent backup shares objects with the leader.
    const size_t own_count = std::min(kKeptObjectCount, records.size() - kKeptObjectCount);
    IndexRecords added_records;
    for (const auto& stored : records | std::views::drop(own_count)) {
      // Only the objects after the first kMaxObjectCount are certain to be from the backup.
      if (stored->last_dropped_version() <= records[kMaxObjectCount]->last_dropped_version()) {
        added_records.push_back(stored);
      }
    }
    ASSIGN_OR_RETURN(auto backup, FindRecordWithGarbage(store, added_records, index));
    if (backup) return backup;
  }
  return FindRecordWithGarbage(store, records, index);
}

// FindRestoredBackup for the listed `objects` of `index`, which are read only if all are too old or
// there are too many.
absl::StatusOr<std::optional<pb::IndexRecord>> FindBackupAmong(
    ObjectStore& store, const std::vector<ObjectInfo>& objects, const pb::IndexRecord& index) {
  const auto is_too_old = [&](const ObjectInfo& object) {
    return ParseObjectVersion(object) < GetStoredVersion(index);
  };
  if (!objects.empty() && std::ranges::all_of(objects, is_too_old)) {
    return FindReplacingBackup(store, index);
  }
  const auto is_record = [](const ObjectInfo& object) {
    return ParseObjectVersion(object).has_value();
  };
  if (std::cmp_less_equal(std::ranges::count_if(objects, is_record), kMaxObjectCount)) {
    return std::nullopt;
  }
  return FindAddedBackup(store, objects, index);
}

// Adds the name of each index with a backup among `objects` to `restored_names`.
absl::Status ListRestoredIndexes(ObjectStore& store, const std::vector<ObjectInfo>& objects,
                                 const CatalogRecords& records,
                                 std::set<std::string>& restored_names) {
  std::map<std::string, std::vector<ObjectInfo>> objects_by_prefix;
  for (const ObjectInfo& object : objects) {
    objects_by_prefix[object.key.substr(0, object.key.rfind('/'))].push_back(object);
  }
  for (const auto& [name, index] : records.indexes) {
    ASSIGN_OR_RETURN(const auto backup,
                     FindBackupAmong(store, objects_by_prefix[GetIndexPrefix(name)], *index));
    if (backup) restored_names.insert(name);
  }
  return absl::OkStatus();
}

absl::Status CheckForRestoredIndexes(const std::set<std::string>& names) {
  if (names.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "the object store has returned to an earlier state of index ", absl::StrJoin(names, ", "),
      ", so their builds and writes are refused and no object of theirs is deleted; if a backup "
      "was "
      "restored, run `flashvec adopt-store`, and otherwise correct store.uri or its mount"));
}

// `objects` are those below `prefix`.
template <typename Record>
absl::Status WriteRecord(ObjectStore& store, std::string_view prefix, const Record& record,
                         std::vector<ObjectInfo> objects) {
  const std::string bytes = record.SerializeAsString();
  const std::string key = absl::StrCat(prefix, "/", GetObjectName(GetRecordVersion(record), bytes));
  std::erase_if(objects, [&](const ObjectInfo& object) { return object.key >= key; });
  size_t deleted_count = 0;
  const auto delete_oldest = [&](size_t kept_count) {
    for (; deleted_count + kept_count < objects.size(); ++deleted_count) {
      RETURN_IF_ERROR(store.Delete(objects[deleted_count].key));
    }
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(delete_oldest(kMaxObjectCount - 1));
  RETURN_IF_ERROR(store.Write(key, bytes));
  return delete_oldest(kKeptObjectCount - 1);
}

// Returns whether the store had `stored_version` of the record. Instead of replacing a restored
// backup, adds the name to `restored_names`.
absl::StatusOr<bool> WriteIndexRecord(ObjectStore& store, const pb::IndexRecord& index,
                                      RecordVersion stored_version,
                                      std::set<std::string>& restored_names) {
  const std::string prefix = GetIndexPrefix(index.name());
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.List(prefix));
  ASSIGN_OR_RETURN(const auto backup, FindBackupAmong(store, objects, index));
  if (backup) {
    restored_names.insert(index.name());
    return false;
  }
  RETURN_IF_ERROR(WriteRecord(store, prefix, index, objects));
  return std::ranges::count(objects, stored_version, ParseObjectVersion) != 0;
}

}  // namespace

absl::StatusOr<StoredCatalog> ReadStoredCatalog(ObjectStore& store) {
  StoredCatalog catalog;
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.List(kClusterPrefix));
  for (const ObjectInfo& object : std::views::reverse(objects)) {
    ASSIGN_OR_RETURN(auto cluster, ReadNewerRecord<pb::ClusterRecord>(store, object.key,
                                                                      kClusterRecordName, catalog));
    if (cluster != nullptr) catalog.records.cluster.record = std::move(cluster);
  }
  RETURN_IF_ERROR(ReadIndexes(store, kIndexPrefix, catalog));
  return catalog;
}

pb::StoredVersions DescribeStoredVersions(const pb::IndexRecord& index) {
  pb::StoredVersions description;
  description.set_term(index.term());
  description.set_change_count(index.change_count());
  // The order of a map is unspecified.
  uint64_t hash = index.last_dropped_version();
  for (const auto& [version, record] : index.versions()) hash += MixBits(version);
  description.set_versions_hash(hash);
  return description;
}

absl::StatusOr<std::optional<pb::IndexRecord>> FindRestoredBackup(ObjectStore& store,
                                                                  const pb::IndexRecord& index) {
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.List(GetIndexPrefix(index.name())));
  return FindBackupAmong(store, objects, index);
}

absl::Status CheckStoredIndexes(ObjectStore& store, const CatalogRecords& records) {
  if (records.indexes.empty()) return absl::OkStatus();
  const std::string prefix = records.indexes.size() == 1
                                 ? GetIndexPrefix(records.indexes.begin()->first)
                                 : std::string(kIndexPrefix);
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.List(prefix));
  std::set<std::string> restored_names;
  RETURN_IF_ERROR(ListRestoredIndexes(store, objects, records, restored_names));
  return CheckForRestoredIndexes(restored_names);
}

absl::Status WriteStoredCatalog(ObjectStore& store, const CatalogRecords& records,
                                const CatalogVersion& stored_version) {
  const pb::CatalogRecords changes = EncodeRecords(records, stored_version);
  if (changes.has_cluster()) return RepairStoredCatalog(store, records, stored_version);
  bool is_intact = true;
  std::set<std::string> restored_names;
  for (const pb::IndexRecord& index : changes.indexes()) {
    ASSIGN_OR_RETURN(const bool had_record,
                     WriteIndexRecord(store, index, FindRecordVersion(stored_version, index.name()),
                                      restored_names));
    is_intact &= had_record;
  }
  if (is_intact) return absl::OkStatus();
  return RepairStoredCatalog(store, records, GetCatalogVersion(records));
}

absl::Status RepairStoredCatalog(ObjectStore& store, const CatalogRecords& records,
                                 const CatalogVersion& stored_version) {
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.List(kCatalogPrefix));
  CatalogVersion listed_version;
  for (const ObjectInfo& object : objects) {
    const std::vector<std::string> components = absl::StrSplit(object.key, '/');
    const std::string name = components.size() == 4 ? components[2] : kClusterRecordName;
    const RecordVersion version = FindRecordVersion(stored_version, name);
    if (ParseObjectName(components.back()) == version) listed_version[name] = version;
  }
  const pb::CatalogRecords changes = EncodeRecords(records, listed_version);
  std::set<std::string> restored_names;
  RETURN_IF_ERROR(ListRestoredIndexes(store, objects, records, restored_names));
  for (const pb::IndexRecord& index : changes.indexes()) {
    RETURN_IF_ERROR(WriteIndexRecord(store, index, {}, restored_names).status());
  }
  // Last, so that a copy with a cluster id has every record from before its assignment.
  if (changes.has_cluster()) {
    ASSIGN_OR_RETURN(const auto cluster_objects, store.List(kClusterPrefix));
    RETURN_IF_ERROR(WriteRecord(store, kClusterPrefix, changes.cluster(), cluster_objects));
  }
  return CheckForRestoredIndexes(restored_names);
}

}  // namespace flashvec
