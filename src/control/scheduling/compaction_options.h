#pragma once

#include <algorithm>
#include <cstdint>

namespace flashvec {

// When the controller merges writes into new lists; journal/compaction.md explains the defaults.
struct CompactionOptions {
  bool is_enabled = true;
  // A version is compacted once writes have changed this share of its rows, and this many.
  double max_changed_share = 0.1;
  uint64_t min_changed_row_count = 10'000;
  // Upserts are refused once a served version has twice that share of upserted rows, and this many.
  uint64_t min_upsert_limit_row_count = 1'000'000;

  // The number of changed rows at which the compaction of a version is due.
  double GetChangedRowThreshold(uint64_t vector_count) const {
    return std::max(static_cast<double>(min_changed_row_count),
                    max_changed_share * static_cast<double>(vector_count));
  }

  // The most upserted rows that a version is served with. It leaves a compaction the time in which
  // as many rows change as have started it.
  double GetUpsertLimit(uint64_t vector_count) const {
    return std::max(static_cast<double>(min_upsert_limit_row_count),
                    2 * GetChangedRowThreshold(vector_count));
  }
};

}  // namespace flashvec
