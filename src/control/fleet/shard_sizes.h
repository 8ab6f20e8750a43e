#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "catalog/catalog.h"
#include "control/fleet/fleet_options.h"

namespace flashvec {

// The fields of BuildSpec with the same names.
struct ShardSizes {
  uint32_t shard_count = 1;
  uint32_t node_count = 0;
  uint32_t replica_count = 0;
  uint64_t max_overlapping_bytes = 0;
  std::optional<uint64_t> max_precise_copy_bytes;
};

// The sizes for the next version of `model_tag` in `index` that suit the nodes of `catalog` and
// their free drive space.
ShardSizes ComputeShardSizes(const FleetOptions& options, const Catalog& catalog,
                             std::string_view index = {}, std::string_view model_tag = {});

}  // namespace flashvec
