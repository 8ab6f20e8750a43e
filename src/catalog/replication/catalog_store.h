// The object store's copy of the catalog:
//
//   catalog/cluster/TERM-CHANGE_COUNT-CHECKSUM        pb::ClusterRecord
//   catalog/indexes/NAME/TERM-CHANGE_COUNT-CHECKSUM   pb::IndexRecord
//
// Every version of a record has its own key, so a former leader's late write replaces nothing, and
// the key of a corrupt object still tells which version it held.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "catalog/replication/catalog_version.h"

namespace flashvec {

class ObjectStore;

struct StoredCatalog {
  struct CorruptObject {
    std::string key;
    CatalogVersion version;
  };

  // The newest intact object of each record.
  CatalogRecords records;
  // Those that are newer.
  std::vector<CorruptObject> corrupt_objects;
};

absl::StatusOr<StoredCatalog> ReadStoredCatalog(ObjectStore& store);

// For IndexRecord.stored_versions, once the store holds `index`.
pb::StoredVersions DescribeStoredVersions(const pb::IndexRecord& index);
// Returns the record of a backup that has replaced the contents of `store`, or was copied over
// them. The store may then have objects that `index` counts as garbage.
absl::StatusOr<std::optional<pb::IndexRecord>> FindRestoredBackup(ObjectStore& store,
                                                                  const pb::IndexRecord& index);
// Returns FAILED_PRECONDITION, with the operator's next step, if there is one for an index of
// `records`.
absl::Status CheckStoredIndexes(ObjectStore& store, const CatalogRecords& records);

// Writes the records that are newer than in `stored_version`, and deletes their oldest objects.
// Lists only those records, unless one is new, is the cluster's or was lost: it then repairs all.
// Leaves out the indexes that fail CheckStoredIndexes, and then returns that error.
absl::Status WriteStoredCatalog(ObjectStore& store, const CatalogRecords& records,
                                const CatalogVersion& stored_version);

// The same, but lists every record, and also writes those whose objects the store has lost.
absl::Status RepairStoredCatalog(ObjectStore& store, const CatalogRecords& records,
                                 const CatalogVersion& stored_version);

}  // namespace flashvec
