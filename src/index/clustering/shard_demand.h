// What the queries of an index need from its shards: the input of shard_design.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <stop_token>
#include <vector>

#include <absl/status/statusor.h>

#include "index/clustering/shard_contents.h"
#include "index/encoding/index_space.h"
#include "index/routing/home_table.h"
#include "index/routing/router.h"
#include "util/matrix.h"

namespace flashvec {

// The most queries that a design uses. It bounds the home table to 10 MB.
size_t GetMaxDesignQueryCount(size_t dimension);

struct ShardDesignInput {
  // Its groups are searched only for units of Granularity::kGroups.
  const Router& router;
  const ShardUnits& units;
  // Both are canonical and in random order, and at least one has rows. The base vectors stand in
  // for the queries that a small log lacks.
  MatrixView logged_queries;
  MatrixView base_vectors;
  // That of the router. The home table takes the queries of requests.
  IndexSpace index_space;
};

inline constexpr size_t kSearchedUnitsPerNeededUnit = 2;

struct SampledQuery {
  double weight = 1;
  // Best first. Those after the needed ones predict the needs of similar queries.
  std::vector<uint32_t> units;
  // The estimated CPU time, relative to the median.
  double cost = 1;
};

struct ShardDemand {
  // Its cells are small clusters of the queries. Their homes are not set.
  HomeTable table;
  Matrix cell_centroids;
  std::vector<std::vector<SampledQuery>> queries_by_cell;
  // How many of its units a query needs.
  size_t needed_unit_count = 0;
};

// Deterministic. Returns CANCELLED soon after a stop request.
absl::StatusOr<ShardDemand> SampleShardDemand(const ShardDesignInput& input,
                                              const std::stop_token& stop_token);

}  // namespace flashvec
