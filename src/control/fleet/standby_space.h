// Lets a publication use the drive space of the optional replicas of rollback versions. Versions
// that are or may become served keep theirs, since their throughput depends on them.
#pragma once

#include <cstdint>
#include <span>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "catalog/catalog.h"
#include "control/fleet/placement.h"

namespace flashvec {

// Reduces each shard that only the `previous_version` of a tag has to `replica_count` replicas,
// preferring ready ones and then distinct zones. Then calls `place_version`, which may edit
// `indexes` and `nodes`, and returns each removed replica that still fits to its node. After an
// error of `place_version`, which must have changed nothing, `indexes` and `nodes` are unchanged.
absl::Status PlaceInStandbySpace(const Catalog& catalog, uint32_t replica_count,
                                 std::span<pb::IndexRecord> indexes, PlacementNodes& nodes,
                                 absl::FunctionRef<absl::Status()> place_version);

}  // namespace flashvec
