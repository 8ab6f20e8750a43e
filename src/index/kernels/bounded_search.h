// Exact search for queries whose k-th distances are known to lie within tight bounds, several
// times faster than ExactSearch; see journal/exact-neighbors.md. An 8-bit inner product and a
// rigorous limit on its error rule out nearly all pairs, and ExactSearch ranks the rest.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/kernels/exact_neighbor.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Rows rounded to 8 bits: row i is about scales[i] * its codes.
struct RoundedRows {
  static constexpr size_t kPanelWidth = 32;

  // The dimension rounded up to a multiple of 4, divided by 4.
  size_t word_count = 0;
  // Of base vectors: plus 128, [panel, word, kPanelWidth]. Of queries: signed, [query, word].
  std::vector<uint32_t> code_words;
  std::vector<float> scales;
  std::vector<float> norms;
  // Upper bounds of the norms of the rounding errors.
  std::vector<float> errors;
  // A pair can be within the bound only if its inner product reaches the sum of its thresholds.
  std::vector<float> thresholds;
};

// Searches one block of base vectors. Immutable and thread-safe.
class BoundedSearch {
 public:
  // `vectors` are canonical and not empty, with one id each. Both must outlive this object.
  BoundedSearch(Metric metric, MatrixView vectors, std::span<const uint64_t> ids);

  // Returns the neighbors that ExactSearch finds with these arguments, in an unspecified order.
  GroundTruth Search(MatrixView queries, std::span<const ExactNeighbor> bounds, size_t k,
                     size_t max_tie_count = 0) const;

  // For each query, the ascending rows that the filter cannot rule out.
  std::vector<std::vector<uint32_t>> FindCandidates(MatrixView queries,
                                                    std::span<const ExactNeighbor> bounds) const;

 private:
  RoundedRows RoundVectors() const;
  RoundedRows RoundQueries(MatrixView queries, std::span<const ExactNeighbor> bounds) const;

  Metric metric_;
  MatrixView vectors_;
  std::span<const uint64_t> ids_;
  // About the mean of the vectors. Subtracting it makes the rounding errors smaller.
  std::vector<float> center_;
  RoundedRows rounded_vectors_;
};

}  // namespace flashvec
