// Maps a query to its homes: the shards that were designed to answer it alone. The table's size
// depends on the sample of queries that it was trained on, not on the index, so every client can
// hold it. See journal/home-table.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

#include "index/metric.h"
#include "index/routing/centroid_tree.h"

namespace flashvec {

using ShardList = absl::InlinedVector<uint32_t, 16>;

struct QueryLocation {
  // Distinct, and not empty.
  ShardList homes;
  // Equal for similar queries.
  uint64_t region = 0;
};

// Divides the space of queries into cells, each with its homes. The const methods are thread-safe,
// and their results are identical on every CPU.
class HomeTable {
 public:
  // A query belongs to the nearest of the non-empty `cells`, after PrepareRoutingQuery. Every cell
  // starts with shard 0 as its home.
  HomeTable(Metric metric, const Cells& cells);

  // Returns DATA_LOSS unless `bytes` are a result of Serialize with homes below `shard_count`.
  static absl::StatusOr<HomeTable> Parse(std::string_view bytes, uint32_t shard_count);
  std::string Serialize() const;

  Metric metric() const { return metric_; }
  size_t dimension() const { return dimension_; }
  uint32_t cell_count() const { return homes_.size(); }

  void SetHomes(uint32_t cell, ShardList homes) { homes_[cell] = std::move(homes); }

  // The region of the result is the query's cell.
  QueryLocation LocateQuery(std::span<const float> canonical_query) const;

 private:
  HomeTable(Metric metric, size_t dimension, CentroidTree tree);

  Metric metric_;
  uint32_t dimension_;
  CentroidTree tree_;
  std::vector<ShardList> homes_;
};

}  // namespace flashvec
