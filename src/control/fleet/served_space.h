#pragma once

#include <optional>

#include <absl/status/statusor.h>

#include "control/fleet/publication.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Compares request.version() with the version that it would replace in `catalog`. Returns nullopt
// if `request` needs no comparison. A missing or damaged object causes a refusal; other
// errors are those of `store`.
absl::StatusOr<std::optional<SpaceComparison>> CompareWithServedSpace(
    ObjectStore& store, const Catalog& catalog, const v1::PublishRequest& request);

// Makes the comparisons that decide whether `request` moves the requests without a tag.
absl::StatusOr<SpaceMatches> CompareWithFormerSpaces(ObjectStore& store, const Catalog& catalog,
                                                     const v1::PublishRequest& request);

// Returns OK only if the two versions of `change` exist and are found to share an embedding space.
absl::Status CheckSameSpace(ObjectStore& store, const pb::IndexRecord& index,
                            const DefaultVersionChange& change);

}  // namespace flashvec
