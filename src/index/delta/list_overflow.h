// Written rows as an overflow of the version's lists: a query scans those of the lists that it
// reads. An alternative to RowIndex, for written_rows_benchmark.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "index/query/local_searcher.h"

namespace flashvec {

// Not thread-safe.
class ListOverflow {
 public:
  ListOverflow(Router router, IndexSource& source)
      : router_(std::move(router)), source_(source), vectors_(0, router_.dimension()) {}

  // The row's id is the number of earlier rows.
  absl::Status InsertRow(std::span<const float> vector);

  // Appends the rows of `lists` up to `max_distance`, and returns the number of rows scored.
  size_t ScanLists(std::span<const float> query, std::span<const ListId> lists, float max_distance,
                   std::vector<Neighbor>& results);

 private:
  Router router_;
  IndexSource& source_;
  Matrix vectors_;
  absl::flat_hash_map<ListId, std::vector<float>> centroids_;
  absl::flat_hash_map<ListId, std::vector<uint32_t>> rows_by_list_;
  std::vector<bool> is_visited_;
};

}  // namespace flashvec
