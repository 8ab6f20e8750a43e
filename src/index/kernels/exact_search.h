// Brute-force top-k search: the ground truth of builds, benchmarks and tests.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/kernels/exact_neighbor.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// The distance between canonical vectors that ExactSearch reports.
double ComputeExactDistance(Metric metric, std::span<const float> left,
                            std::span<const float> right);

// Accumulates the k nearest neighbors of fixed queries over blocks of base vectors. The result
// does not depend on the CPU model, the block boundaries or the block order. Distances are
// computed in double precision. Not thread-safe: give each thread its own queries.
class ExactSearch {
 public:
  // `queries` are canonical and must outlive this object. `k` is positive. Ground truth for a
  // RecallScorer needs a `max_tie_count` of kMaxTieCount.
  ExactSearch(Metric metric, MatrixView queries, size_t k, size_t max_tie_count = 0);

  // Discards the neighbors that sort after `bounds`, one for each query. Call before AddVectors.
  void SetBounds(std::span<const ExactNeighbor> bounds);

  // `vectors` are canonical, with one id each. Blocks of 1,000 rows or more are efficient.
  void AddVectors(MatrixView vectors, std::span<const uint64_t> ids);
  // The same with the ids first_id, first_id + 1, ...
  void AddVectors(MatrixView vectors, uint64_t first_id);

  // Returns for each query its min(k, vectors added) nearest neighbors and up to `max_tie_count`
  // more that tie with the k-th (see distance_ties.h), in ascending order.
  GroundTruth Finish() &&;
  // The same neighbors in an unspecified order, without the cost of sorting.
  GroundTruth FinishUnordered() &&;

 private:
  void AddCandidate(size_t query_index, const ExactNeighbor& neighbor);

  Metric metric_;
  MatrixView queries_;
  size_t k_;
  size_t max_tie_count_;
  GroundTruth candidates_;             // For each query, unordered.
  std::vector<ExactNeighbor> bounds_;  // No later neighbor is among the k nearest.
};

// Searches all of `vectors`, whose ids are their row indices.
GroundTruth SearchExactly(Metric metric, MatrixView vectors, MatrixView queries, size_t k,
                          size_t max_tie_count = 0);

// Reduces `neighbors`, which are unordered before and after, to what ExactSearch would return.
// Returns an upper bound of the neighbors that could still enter that result.
ExactNeighbor KeepNearest(size_t k, size_t max_tie_count, std::vector<ExactNeighbor>& neighbors);

}  // namespace flashvec
