// A small in-memory index on which ChooseCodec measures the recall that quantization alone loses.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/encoding/codec.h"
#include "index/kernels/exact_neighbor.h"
#include "util/matrix.h"

namespace flashvec {

// 1 - mean recall, if all lists near the neighbors are read.
struct MissRates {
  double at_k_1 = 0;
  double at_k_10 = 0;
};

struct MissRatesByQuerySet {
  MissRates sampled;
  // The highest rates of the sets that substitute for traffic outside the sample: each k-means
  // cluster of held-out rows, and the negated queries unless the metric is l2.
  MissRates unsampled;
};

// The sample is much sparser than the input, but the lists hold as many vectors as real ones. Both
// the quantization error and the gaps between neighbors' distances scale with the lists' radius, so
// the loss carries over, as long as k is a tiny share of the sample. Results depend neither on the
// thread count nor on the CPU.
class SampleIndex {
 public:
  // The smallest sample that gives a useful measurement.
  static constexpr size_t kMinRowCount = 200;

  // Copies what it needs of `sample` and `queries`. If there are few or no queries, it holds out
  // rows of `sample`. Uses the metric, seed and thread count of `options`.
  SampleIndex(MatrixView sample, MatrixView queries, const CodecOptions& options);

  // `codec` has ids of at least 32 bits.
  MissRatesByQuerySet MeasureMissRates(const Codec& codec) const;

 private:
  using List = std::vector<char>;

  struct QuerySet {
    Matrix vectors;
    // For each query, its exact neighbors up to some distance beyond the largest k.
    GroundTruth neighbors;
  };

  QuerySet CreateQuerySet(Matrix queries) const;
  void BuildCells(MatrixView points, uint64_t seed);
  double MeasureMissRate(const Codec& codec, std::span<const std::vector<List>> cell_lists,
                         const QuerySet& queries, size_t k) const;

  Metric metric_;
  size_t thread_count_;
  Matrix vectors_;
  QuerySet sampled_queries_;
  std::vector<QuerySet> unsampled_query_sets_;
  // Several independent partitions of the vectors, which stand in for spilled copies.
  std::vector<std::vector<uint32_t>> cell_rows_;
  std::vector<std::vector<uint32_t>> row_cells_;
};

}  // namespace flashvec
