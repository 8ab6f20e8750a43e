// Keeps precise lists from taking the drive space that the publications of any index need; see
// journal/bug-precise-lists-block-publication.md. A copy is one replica of a version's lists,
// without the overlap of its shards.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "catalog/catalog.h"
#include "control/fleet/placement.h"

namespace flashvec {

// The largest copy that the next version of `model_tag` in `index` may have with precise lists,
// such that `capacity_bytes` hold two copies for every model tag of every index and one more of
// the largest. Spare space is divided with max-min fairness, so concurrent builds do not overcommit
// it. Returns nullopt if the other tags exceed `capacity_bytes` without precise lists.
std::optional<uint64_t> ComputeMaxPreciseCopyBytes(const Catalog& catalog, std::string_view index,
                                                   std::string_view model_tag,
                                                   uint64_t capacity_bytes);

// Returns `nodes` without the `assigned_bytes` of the versions in `indexes` with precise lists.
PlacementNodes SubtractPreciseVersions(std::span<const pb::IndexRecord> indexes,
                                       PlacementNodes nodes);

}  // namespace flashvec
