// Designs overlapping shards together with their home table, so that most queries find nearly all
// that they need in each of their homes and all nodes get equal load; see journal/home-table.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <stop_token>

#include <absl/status/statusor.h>

#include "index/clustering/shard_contents.h"
#include "index/clustering/shard_scheme.h"
#include "index/routing/home_table.h"
#include "index/routing/router.h"
#include "util/matrix.h"

namespace flashvec {

// The most queries that DesignShards uses. It bounds the home table to 9 MB.
size_t GetMaxDesignQueryCount(size_t dimension);

struct ShardDesignInput {
  // Its groups are searched only for units of Granularity::kGroups.
  const Router& router;
  const ShardUnits& units;
  // Both are canonical and in random order, and at least one has rows. The base vectors stand in
  // for the queries that a small log lacks.
  MatrixView logged_queries;
  MatrixView base_vectors;
};

struct ShardDesign {
  ShardMap::ShardManifests shards;
  HomeTable home_table;
};

// Deterministic. Returns CANCELLED soon after a stop request.
absl::StatusOr<ShardDesign> DesignShards(const ShardDesignInput& input, const ShardScheme& scheme,
                                         const std::stop_token& stop_token = {});

}  // namespace flashvec
