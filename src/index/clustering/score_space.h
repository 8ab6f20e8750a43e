// Approximate all-pairs search between training queries and targets, which are rows or lists.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/spill_kernels.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Returns 0 to `count` - 1.
std::vector<uint32_t> MakeIndexRange(size_t count);

// Returns the indices of `rows`, without each row that has over 100 times the median norm and would
// alone move the mean by over a tenth of that norm.
std::vector<uint32_t> ListInlierRows(MatrixView rows);

// The mean of ListInlierRows, or zero if there are no `rows`.
std::vector<float> ComputeCenter(MatrixView rows);

pb::QuantizedRows QuantizeRows(MatrixView rows);
Matrix DecodeRows(const pb::QuantizedRows& rows, std::span<const uint32_t> indices);
Matrix DecodeRows(const pb::QuantizedRows& rows);

// Quantizes queries and targets so that ComputeByteScores of a query and a target, in either order,
// is their PairFunction. Scores are most accurate near the center.
class ScoreSpace {
 public:
  // `center` is a typical target.
  ScoreSpace(Metric metric, std::span<const float> center);

  // `queries` are routing queries.
  void AppendQueries(MatrixView queries, ByteVectors& result) const;
  void AppendTargets(MatrixView targets, ByteVectors& result) const;

  size_t dimension() const { return query_center_.size(); }

  // Estimates the mean squared distance of `queries` at `indices` from their mean.
  float EstimateQueryVariance(const ByteVectors& queries, std::span<const uint32_t> indices) const;

  // Replaces `sum`, from AddResiduals of queries with the positive `total_weight`, with their mean.
  void ConvertToMeanQuery(float total_weight, std::span<float> sum) const;

 private:
  bool is_product_;
  std::vector<float> target_center_;
  std::vector<float> query_center_;
};

struct Match {
  float score;
  uint32_t index;
};

// Finds, by a full scan, the vectors with low scores for each of a set of probes.
class ByteScanner {
 public:
  // Gets a position in `probe_indices`, in ascending order, and that probe's matches.
  using Visitor = absl::FunctionRef<void(size_t, std::span<const Match>)>;

  // Copies `vectors` at `indices`. A Match has one of those indices.
  ByteScanner(const ByteVectors& vectors, std::vector<uint32_t> indices);
  explicit ByteScanner(const ByteVectors& vectors)
      : ByteScanner(vectors, MakeIndexRange(vectors.size())) {}

  // The matches are the `count` best by ascending score.
  void FindBest(const ByteVectors& probes, std::span<const uint32_t> probe_indices, size_t count,
                Visitor visit) const {
    FindBest(probes, probe_indices, std::vector(probe_indices.size(), count), visit);
  }
  // The same with a positive count for each of `probe_indices`.
  void FindBest(const ByteVectors& probes, std::span<const uint32_t> probe_indices,
                std::span<const size_t> counts, Visitor visit) const;

  // The matches are all with a negative score.
  void FindNegative(const ByteVectors& probes, std::span<const uint32_t> probe_indices,
                    Visitor visit) const;

 private:
  std::vector<uint32_t> indices_;
  std::vector<BytePanels> chunks_;
  BytePanels sample_;  // Evenly spaced vectors, whose scores predict the last score of FindBest.
};

}  // namespace flashvec
