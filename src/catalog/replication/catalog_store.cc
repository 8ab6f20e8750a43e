#include "catalog/replication/catalog_store.h"

#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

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

// IsRestoredBackup for the listed `objects` of `index`, which are read only if all are too old.
absl::StatusOr<bool> AreRestoredBackup(ObjectStore& store, const std::vector<ObjectInfo>& objects,
                                       const pb::IndexRecord& index) {
  const auto is_too_old = [&](const ObjectInfo& object) {
    return ParseObjectVersion(object) < GetStoredVersion(index);
  };
  if (objects.empty() || !std::ranges::all_of(objects, is_too_old)) return false;
  ASSIGN_OR_RETURN(const pb::IndexRecord stored, ReadStoredIndex(store, index.name()));
  return IsRestoredBackup(store, stored, index);
}

absl::Status CheckForRestoredIndexes(const std::vector<std::string>& names) {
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
  RETURN_IF_ERROR(store.Write(key, bytes));

  std::erase_if(objects, [&](const ObjectInfo& object) { return object.key >= key; });
  for (size_t position = 0; position + kKeptObjectCount <= objects.size(); ++position) {
    RETURN_IF_ERROR(store.Delete(objects[position].key));
  }
  return absl::OkStatus();
}

// Returns whether the store had `stored_version` of the record. Instead of replacing a restored
// backup, adds the name to `restored_names`.
absl::StatusOr<bool> WriteIndexRecord(ObjectStore& store, const pb::IndexRecord& index,
                                      RecordVersion stored_version,
                                      std::vector<std::string>& restored_names) {
  const std::string prefix = GetIndexPrefix(index.name());
  ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, store.List(prefix));
  ASSIGN_OR_RETURN(const bool is_restored, AreRestoredBackup(store, objects, index));
  if (is_restored) {
    restored_names.push_back(index.name());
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

absl::StatusOr<pb::IndexRecord> ReadStoredIndex(ObjectStore& store, const std::string& name) {
  StoredCatalog catalog;
  RETURN_IF_ERROR(ReadIndexes(store, GetIndexPrefix(name), catalog));
  return *catalog.records.indexes[name];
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

absl::StatusOr<bool> IsRestoredBackup(ObjectStore& store, const pb::IndexRecord& stored,
                                      const pb::IndexRecord& index) {
  if (GetRecordVersion(stored) >= GetStoredVersion(index) || stored.versions().empty()) {
    return false;
  }
  auto versions = index.versions();
  versions.insert(stored.versions().begin(), stored.versions().end());
  for (const auto& [version, record] : versions) {
    const bool is_listed = stored.versions().contains(version);
    if (is_listed == index.versions().contains(version)) continue;
    const absl::Status status = store.Read(GetManifestRef(record).key()).status();
    if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
    if (status.ok() == is_listed) return true;
  }
  return false;
}

absl::Status CheckStoredIndexes(ObjectStore& store, const CatalogRecords& records) {
  if (records.indexes.empty()) return absl::OkStatus();
  const std::string prefix = records.indexes.size() == 1
                                 ? GetIndexPrefix(records.indexes.begin()->first)
                                 : std::string(kIndexPrefix);
  ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, store.List(prefix));
  std::map<std::string, std::vector<ObjectInfo>> objects_by_prefix;
  for (ObjectInfo& object : objects) {
    std::vector<ObjectInfo>& siblings =
        objects_by_prefix[object.key.substr(0, object.key.rfind('/'))];
    siblings.push_back(std::move(object));
  }
  std::vector<std::string> restored_names;
  for (const auto& [name, index] : records.indexes) {
    ASSIGN_OR_RETURN(const bool is_restored,
                     AreRestoredBackup(store, objects_by_prefix[GetIndexPrefix(name)], *index));
    if (is_restored) restored_names.push_back(name);
  }
  return CheckForRestoredIndexes(restored_names);
}

absl::Status WriteStoredCatalog(ObjectStore& store, const CatalogRecords& records,
                                const CatalogVersion& stored_version) {
  const pb::CatalogRecords changes = EncodeRecords(records, stored_version);
  if (changes.has_cluster()) return RepairStoredCatalog(store, records, stored_version);
  bool is_intact = true;
  std::vector<std::string> restored_names;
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
  std::vector<std::string> restored_names;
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
