// The definition of recall, shared by the build's calibration and gate, the audit and `bench`.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "index/kernels/exact_neighbor.h"

namespace flashvec {

// Scores any number of answers to one request. Immutable.
class RecallScorer {
 public:
  // `exact_neighbors` are a result of ExactSearch with kMaxTieCount. `is_eligible` is false for the
  // ids that the request must not return, such as excluded and denied ones. The search must either
  // have skipped those, or be deep enough that k eligible neighbors remain.
  RecallScorer(std::span<const ExactNeighbor> exact_neighbors,
               absl::FunctionRef<bool(uint64_t)> is_eligible);
  explicit RecallScorer(std::span<const ExactNeighbor> exact_neighbors)
      : RecallScorer(exact_neighbors, [](uint64_t) { return true; }) {}

  // The number of the first k of the distinct `ids` that are eligible and no farther than the k-th
  // eligible neighbor, divided by k. `k` is reduced to the number of eligible neighbors, as in an
  // index of fewer than k vectors; with none, recall is 1. A farther id that ties with the k-th
  // neighbor (see distance_ties.h) counts in place of a missing neighbor that also does.
  //
  // If more than kMaxTieCount vectors tie with the k-th, the exact neighbors decide a uniform
  // sample of `ids`, which is empty unless those distances are equal. The others count as ties at
  // that sample's rate, which is 1 for an empty sample.
  double ComputeRecall(std::span<const uint64_t> ids, size_t k) const;

  // The indices, among the eligible neighbors, of those that tie with one of them.
  struct TieGroup {
    uint32_t begin = 0;
    uint32_t end = 0;  // UINT32_MAX for more than kMaxTieCount ties.
  };
  // The group of the k-th eligible neighbor, or of the last if there are fewer.
  TieGroup FindTieGroup(size_t k) const;

 private:
  // Ties of which the exact neighbors hold only those up to `last_neighbor`.
  struct TruncatedTies {
    ExactNeighbor last_neighbor;
    bool is_uniform_sample = false;
  };

  double EstimateUnlistedTieCount(const TruncatedTies& ties, std::span<const uint64_t> ids) const;

  std::vector<double> distances_;                        // Of the eligible neighbors, ascending.
  absl::flat_hash_map<uint64_t, uint32_t> index_by_id_;  // Into `distances_`.
  std::optional<TruncatedTies> truncated_ties_;
};

}  // namespace flashvec
