#pragma once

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
};

}  // namespace flashvec
