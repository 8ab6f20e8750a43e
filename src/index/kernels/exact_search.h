// Brute-force top-k search: the ground truth of builds, benchmarks and tests.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/metric.h"
#include "index/types.h"
#include "util/matrix.h"

namespace flashvec {

// Accumulates the k nearest neighbors of fixed queries over blocks of base vectors. The result
// does not depend on the CPU model, the block boundaries or the block order. Distances are those of
// ComputeDistance up to float32 rounding. Not thread-safe: give each thread its own queries.
class ExactSearch {
 public:
  // `queries` are canonical and must outlive this object. `k` is positive.
  ExactSearch(Metric metric, MatrixView queries, size_t k);

  // Discards the neighbors that sort after `bounds`, one for each query. Call before AddVectors.
  void SetBounds(std::span<const Neighbor> bounds);

  // `vectors` are canonical, with one id each. Blocks of 1,000 rows or more are efficient.
  void AddVectors(MatrixView vectors, std::span<const uint64_t> ids);
  // The same with the ids first_id, first_id + 1, ...
  void AddVectors(MatrixView vectors, uint64_t first_id);

  // Returns for each query its min(k, vectors added) nearest neighbors in ascending order.
  std::vector<std::vector<Neighbor>> Finish() &&;

 private:
  void DropBeyondK(size_t query_index);

  Metric metric_;
  MatrixView queries_;
  size_t k_;
  std::vector<std::vector<Neighbor>> candidates_;  // For each query, unordered.
  std::vector<Neighbor> bounds_;                   // No later neighbor is among the k nearest.
};

// Searches all of `vectors`, whose ids are their row indices.
std::vector<std::vector<Neighbor>> SearchExactly(Metric metric, MatrixView vectors,
                                                 MatrixView queries, size_t k);

}  // namespace flashvec
