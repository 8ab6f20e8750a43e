#include "catalog/replication/catalog_version.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "catalog/record_migration.h"

namespace flashvec {
namespace {

template <typename Record>
bool MergeEntry(const CatalogEntry<Record>& update, CatalogEntry<Record>& entry) {
  if (update.record == entry.record || GetRecordVersion(*update) <= GetRecordVersion(*entry)) {
    return false;
  }
  entry = update;
  return true;
}

}  // namespace

CatalogVersion GetCatalogVersion(const CatalogRecords& records) {
  CatalogVersion version = {{kClusterRecordName, GetRecordVersion(*records.cluster)}};
  for (const auto& [name, index] : records.indexes) {
    version.emplace_hint(version.end(), name, GetRecordVersion(*index));
  }
  return version;
}

RecordVersion FindRecordVersion(const CatalogVersion& version, const std::string& name) {
  const auto entry = version.find(name);
  return entry == version.end() ? RecordVersion() : entry->second;
}

bool CoversVersion(const CatalogVersion& version, const CatalogVersion& other) {
  if (&version == &other) return true;
  auto entry = version.begin();
  return std::ranges::all_of(other, [&](const auto& other_entry) {
    // The names are usually the same.
    if (entry == version.end() || entry->first != other_entry.first) {
      entry = version.find(other_entry.first);
    }
    if (entry == version.end()) return other_entry.second == RecordVersion();
    return entry++->second >= other_entry.second;
  });
}

uint64_t GetClusterId(const CatalogRecords& records) {
  uint64_t cluster_id = records.cluster->cluster_id();
  for (const auto& [name, index] : records.indexes) {
    if (cluster_id != 0) break;
    cluster_id = index->cluster_id();
  }
  return cluster_id;
}

bool MergeRecords(const CatalogRecords& update, CatalogRecords& records) {
  bool has_changed = MergeEntry(update.cluster, records.cluster);
  const size_t index_count = records.indexes.size();
  auto entry = records.indexes.begin();
  for (const auto& [name, index] : update.indexes) {
    entry = records.indexes.try_emplace(entry, name, index);
    has_changed |= MergeEntry(index, entry++->second);
  }
  return has_changed || records.indexes.size() != index_count;
}

pb::CatalogRecords EncodeRecords(const CatalogRecords& records,
                                 const CatalogVersion& base_version) {
  pb::CatalogRecords message;
  if (GetRecordVersion(*records.cluster) > FindRecordVersion(base_version, kClusterRecordName)) {
    *message.mutable_cluster() = *records.cluster;
  }
  for (const auto& [name, index] : records.indexes) {
    if (GetRecordVersion(*index) > FindRecordVersion(base_version, name)) {
      *message.add_indexes() = *index;
    }
  }
  return message;
}

CatalogRecords DecodeRecords(const pb::CatalogRecords& message) {
  CatalogRecords records;
  records.cluster.record = std::make_shared<pb::ClusterRecord>(message.cluster());
  for (const pb::IndexRecord& index : message.indexes()) {
    auto record = std::make_shared<pb::IndexRecord>(index);
    MigrateIndexRecord(*record);
    records.indexes[index.name()].record = std::move(record);
  }
  return records;
}

uint64_t ChooseNextTerm(const CatalogVersion& version, uint32_t random_bits, uint32_t min_count) {
  uint64_t last_term = 0;
  for (const auto& [name, record] : version) last_term = std::max(last_term, record.term);
  return std::max<uint64_t>((last_term >> 32) + 1, min_count) << 32 | random_bits;
}

}  // namespace flashvec
