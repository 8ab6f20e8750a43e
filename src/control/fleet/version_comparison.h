// Compares a version with the one whose callers it would take over. Errors are those of `store`.
#pragma once

#include <cstdint>

#include <absl/status/statusor.h>

#include "control/fleet/publication.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Compares the row counts, the embedding spaces and the schemas, unless `request` allows their
// change.
absl::StatusOr<VersionComparison> CompareWithReplacedVersion(ObjectStore& store,
                                                             const pb::IndexRecord& index,
                                                             const v1::PublishRequest& request);

// Compares only the schemas, because the purpose of `request` is a change of the model.
absl::StatusOr<VersionComparison> CompareWithDefaultVersion(
    ObjectStore& store, const pb::IndexRecord& index, const v1::SetDefaultTagRequest& request);

}  // namespace flashvec
