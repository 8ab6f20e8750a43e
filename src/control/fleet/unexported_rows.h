// Finds the served rows that an export of unknown revision lacks although the log has an upsert of
// them. A build replays that log, but an upsert for another model tag gives it no vector.
#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/internal/catalog.pb.h"
#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Returns the ids that the version `served_ref` has and that of `manifest` lacks, among the latest
// that were upserted only for another tag before the build of `manifest`. Returns none if either
// version has no id index, or if the served one is damaged.
absl::StatusOr<std::vector<uint64_t>> FindUnexportedRows(ObjectStore& store,
                                                         const pb::IndexRecord& index,
                                                         const pb::VersionManifest& manifest,
                                                         const pb::ObjectRef& served_ref);

}  // namespace flashvec
