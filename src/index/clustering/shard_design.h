// Designs overlapping shards together with their home table, so that most queries find nearly all
// that they need in each of their homes and all nodes get equal load; see journal/home-table.md.
#pragma once

#include <stop_token>

#include <absl/status/statusor.h>

#include "index/clustering/shard_demand.h"
#include "index/clustering/shard_scheme.h"

namespace flashvec {

struct ShardDesign {
  ShardMap::ShardManifests shards;
  HomeTable home_table;
};

// Deterministic. Returns CANCELLED soon after a stop request.
absl::StatusOr<ShardDesign> DesignShards(const ShardDesignInput& input, const ShardScheme& scheme,
                                         const std::stop_token& stop_token = {});

}  // namespace flashvec
