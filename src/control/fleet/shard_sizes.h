#pragma once

#include <cstdint>
#include <string_view>

#include "catalog/catalog.h"
#include "control/fleet/fleet_options.h"
#include "control/fleet/placement.h"

namespace flashvec {

// The fields of BuildSpec with the same names.
struct ShardSizes {
  uint32_t shard_count = 1;
  uint32_t node_count = 0;
  uint32_t replica_count = 0;
  uint64_t max_overlapping_bytes = 0;
};

// The nodes that will probably serve a version that is built now, without their replicas.
PlacementNodes ListExpectedNodes(const FleetOptions& options, const Catalog& catalog);

// The sizes for the next version of `model_tag` in `index` that suit those nodes and the index's
// drive quota.
ShardSizes ComputeShardSizes(const FleetOptions& options, const Catalog& catalog,
                             std::string_view index = {}, std::string_view model_tag = {});

}  // namespace flashvec
