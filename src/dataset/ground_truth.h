// Exact nearest neighbors of queries, and recall against them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "dataset/input_file.h"
#include "index/types.h"

namespace flashvec {

// For each query, its exact neighbors, nearest first.
using GroundTruth = std::vector<std::vector<Neighbor>>;

// The big-ann-benchmarks layout: uint32 n, uint32 k, n*k ids, n*k float32 distances. Ids are
// uint32, or uint64; the file size tells which. Recall depends only on the
// order and equality of distances, so they may be in any unit, and similarities may descend.
absl::StatusOr<GroundTruth> ReadGroundTruth(const InputFile& file);

// Scores any number of answers to one query. Immutable.
class RecallScorer {
 public:
  explicit RecallScorer(std::span<const Neighbor> exact_neighbors);

  // The share of the k exact neighbors among the first k of `ids`, which must be distinct. An id
  // that ties with the k-th distance is a hit, provided that `exact_neighbors` extends far enough
  // to contain it. `k` is reduced to the number of exact neighbors, as in an index of fewer than k
  // vectors; with none, recall is 1.
  double ComputeRecall(std::span<const uint64_t> ids, size_t k) const;

 private:
  // For each exact neighbor, the lowest rank (from 0) that has its distance.
  absl::flat_hash_map<uint64_t, uint32_t> rank_by_id_;
};

}  // namespace flashvec
