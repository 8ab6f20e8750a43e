// Reconciles an index record with an object store that lacks some of its versions, as a restored
// backup does; see docs/guides/operations.md.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "catalog/catalog.h"
#include "control/fleet/catalog_leader.h"
#include "control/fleet/denylist_updater.h"
#include "control/fleet/fleet_manager.h"
#include "flashvec/v1/admin_service.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Whether `store` has the intact manifest of `version`, and an object for each key in it. Blocks.
absl::StatusOr<bool> HasAllObjects(ObjectStore& store, const pb::VersionRecord& version);

// Whether a node, or the last attempt to load `version`, has found one of its objects missing or
// damaged.
bool IsReportedAsDamaged(const pb::IndexRecord& index, uint64_t version, const Catalog& catalog);
// The same, but also asks `store` unless a node has loaded the version. Blocks.
bool IsVersionDamaged(ObjectStore& store, const pb::IndexRecord& index, uint64_t version,
                      const Catalog& catalog);
// One for each served version for which IsReportedAsDamaged holds.
std::vector<std::string> ListDamageWarnings(const Catalog& catalog);

// Prepares the publication of `intact_version` instead of `damaged_version`, which may be its
// compaction.
void MarkVersionAsDamaged(pb::IndexRecord& index, uint64_t damaged_version,
                          uint64_t intact_version);

// Makes `index` list and serve the `intact_versions` of itself and of `stored`, the store's record.
// Returns a sentence for each change of what is served.
absl::StatusOr<std::vector<std::string>> AdoptStoredIndex(const pb::IndexRecord& stored,
                                                          const std::set<uint64_t>& intact_versions,
                                                          const Catalog& catalog,
                                                          pb::IndexRecord& index);

// See AdminService.
absl::StatusOr<v1::AdoptStoreResponse> AdoptStore(CatalogLeader& leader, ObjectStore& store,
                                                  DenylistUpdater& denylist_updater,
                                                  FleetManager::LogRepair repair_log);

}  // namespace flashvec
