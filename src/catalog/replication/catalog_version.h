// Orders and merges copies of the catalog, without I/O.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>

#include "catalog/catalog.h"
#include "flashvec/internal/catalog_sync.pb.h"

namespace flashvec {

// Orders the states of one record. No two states have the same version.
struct RecordVersion {
  auto operator<=>(const RecordVersion&) const = default;

  uint64_t term = 0;
  uint64_t change_count = 0;
};

template <typename Record>
RecordVersion GetRecordVersion(const Record& record) {
  return {record.term(), record.change_count()};
}

// The version of each record, by index name or kClusterRecordName. A missing record has version 0.
using CatalogVersion = std::map<std::string, RecordVersion>;
inline constexpr char kClusterRecordName[] = "";

CatalogVersion GetCatalogVersion(const CatalogRecords& records);
RecordVersion FindRecordVersion(const CatalogVersion& version, const std::string& name);

// Whether every record is at least as new in `version` as in `other`.
bool CoversVersion(const CatalogVersion& version, const CatalogVersion& other);

// The cluster id in `records`, or 0 if all were written before the cluster had one.
uint64_t GetClusterId(const CatalogRecords& records);

// Replaces each record of `records` that is newer in `update`. Returns whether there was one.
bool MergeRecords(const CatalogRecords& update, CatalogRecords& records);

// Returns the records that are newer than in `base_version`.
pb::CatalogRecords EncodeRecords(const CatalogRecords& records,
                                 const CatalogVersion& base_version = {});
CatalogRecords DecodeRecords(const pb::CatalogRecords& message);

// Returns a term above all of `version`. `random_bits` distinguishes it from the term of a leader
// whose writes etcd has lost. The upper 32 bits count the terms, and are at least `min_count`.
uint64_t ChooseNextTerm(const CatalogVersion& version, uint32_t random_bits,
                        uint32_t min_count = 0);

}  // namespace flashvec
