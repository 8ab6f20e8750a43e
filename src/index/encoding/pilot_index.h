// A small in-memory index on which the pilot measures the recall that quantization alone loses.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/codec.h"
#include "util/matrix.h"

namespace flashvec {

// The sample is much sparser than the input, but the lists hold as many vectors as real ones. Both
// the quantization error and the gaps between neighbors' distances scale with the lists' radius, so
// the loss at a given k carries over. Results depend neither on the thread count nor on the CPU.
class PilotIndex {
 public:
  // The smallest sample that gives a useful measurement.
  static constexpr size_t kMinRowCount = 200;

  // Copies what it needs of `sample` and `queries`. If there are few or no queries, it holds out
  // rows of `sample`. Uses the metric, seed and thread count of `options`.
  PilotIndex(MatrixView sample, MatrixView queries, const CodecOptions& options, size_t min_k,
             size_t max_k);

  // Ascending values that span the range of k, as far as the sample's size allows.
  std::span<const size_t> k_values() const { return k_values_; }

  // Returns 1 - mean recall for each of k_values(), if all lists near the neighbors are read.
  std::vector<double> MeasureMissRates(const Codec& codec) const;

 private:
  struct Query {
    // For each of k_values(), the exact k-th distance.
    std::vector<float> distance_bounds;
    std::vector<uint32_t> cells;
  };

  void BuildCells(uint64_t seed);
  void FindNeighbors();

  Metric metric_;
  size_t thread_count_;
  Matrix vectors_;
  Matrix query_vectors_;
  std::vector<size_t> k_values_;
  // Several independent partitions of the vectors, which stand in for spilled copies.
  std::vector<std::vector<uint32_t>> cell_rows_;
  std::vector<std::vector<uint32_t>> row_cells_;
  std::vector<Query> queries_;
};

}  // namespace flashvec
