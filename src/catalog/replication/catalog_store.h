// The object store's copy of the catalog:
//
//   catalog/cluster/TERM-CHANGE_COUNT-CHECKSUM        pb::ClusterRecord
//   catalog/indexes/NAME/TERM-CHANGE_COUNT-CHECKSUM   pb::IndexRecord
//
// Every version of a record has its own key, so a former leader's late write replaces nothing, and
// the key of a corrupt object still tells which version it held.
#pragma once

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

// Writes the records that are newer than in `stored_version`, and deletes their oldest objects.
// Lists only those records, unless one is new, is the cluster's or was lost: it then repairs all.
absl::Status WriteStoredCatalog(ObjectStore& store, const CatalogRecords& records,
                                const CatalogVersion& stored_version);

// The same, but lists every record, and also writes those whose objects the store has lost.
absl::Status RepairStoredCatalog(ObjectStore& store, const CatalogRecords& records,
                                 const CatalogVersion& stored_version);

}  // namespace flashvec
