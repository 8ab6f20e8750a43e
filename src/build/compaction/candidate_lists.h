#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "build/compaction/entry_records.h"
#include "build/compaction/list_chooser.h"
#include "index/clustering/score_space.h"

namespace flashvec {

// The lists of one partition in their order, and then the other lists in which its rows have
// an entry. Each member has an element for each list.
struct CandidateLists {
  std::vector<ListId> ids;
  // Targets whose scores include their biases.
  ByteVectors vectors;
  // Ascending from 0, and equal for the lists of a group.
  std::vector<uint32_t> group_indices;
  // The copies of the partition's retained rows.
  std::vector<double> copy_counts;
  // Empty if the version has none.
  std::vector<float> stored_prices;
};

// `rows` are those of `partition`.
absl::StatusOr<CandidateLists> FindCandidateLists(const pb::VersionManifest& base,
                                                  const ScoreSpace& space, uint32_t partition,
                                                  ListChooser& chooser,
                                                  std::span<const RowEntries> rows);

}  // namespace flashvec
