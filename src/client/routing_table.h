// A client's copy of what determines the home shard of a query.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include <absl/status/statusor.h>

#include "index/routing/router.h"
#include "index/routing/shard_map.h"

namespace flashvec {

struct QueryLocation {
  uint32_t home = 0;
  // Equal for queries with the same home and the same nearest group.
  uint64_t region = 0;
};

// Immutable and thread-safe.
class RoutingTable {
 public:
  // Returns DATA_LOSS unless `bytes` are a valid pb::RoutingTable.
  static absl::StatusOr<std::shared_ptr<const RoutingTable>> Parse(std::string_view bytes);

  RoutingTable(Router router, ShardMap shard_map)
      : router_(std::move(router)), shard_map_(std::move(shard_map)) {}

  // Returns std::nullopt for a `query` that a node would refuse.
  std::optional<QueryLocation> LocateQuery(std::span<const float> query, size_t k) const;

 private:
  const Router router_;
  const ShardMap shard_map_;
};

}  // namespace flashvec
