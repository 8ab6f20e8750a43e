// Joins the rows of a partition with the training queries that need them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/query_exchange.h"
#include "index/clustering/score_space.h"

namespace flashvec {

// The ranks among the sampled rows between which the probability of being a result falls to 0. A
// wide ramp covers a range of k, and smooths the demand for the sake of unseen queries.
inline constexpr size_t kResultRampStart = 5;
inline constexpr size_t kResultRampEnd = 192;

// The start of a ramp that ends at `end_rank`, which is below kResultRampEnd in a small index.
constexpr size_t GetResultRampStart(size_t end_rank) {
  return kResultRampStart * end_rank / kResultRampEnd;
}

// A partition with no sampled row up to this rank is unlikely to hold a result.
inline constexpr size_t kSearchDepth = 224;

// The depth is 0 at the end of a result ramp and 1 at its start. Scores grow with the logarithm of
// the rank.
float GetResultDepth(double sampled_rank);

// The factor that turns a score minus the end of the ramp at `index` into its probability.
float GetRampSlope(const pb::ScoreRamps& ramps, size_t index);

// The training queries that have results in one partition.
class RowDemand {
 public:
  struct Query {
    const pb::TrainingQueries* source;
    uint32_t index;  // In `source`.
    float weight;
    float result_end;
    float result_slope;
  };

  // The demand of one query for one row.
  struct Need {
    uint32_t query;  // Index into queries().
    float weight;    // That of the query, times the value of the row as its result.
    float depth;     // Of the row in the query's result ramp.
  };

  // Both arguments must outlive the object.
  RowDemand(const ScoreSpace& space, const ReceivedQueries& received);

  std::span<const Query> queries() const { return queries_; }
  void ScaleWeight(size_t query, float factor) { queries_[query].weight *= factor; }
  // Their scores are relative to `result_end`.
  const ByteVectors& vectors() const { return vectors_; }

  // Calls `visit` with each index of `rows`, in ascending order, and the needs for that row.
  void ForEachRow(MatrixView rows,
                  absl::FunctionRef<void(size_t, std::span<const Need>)> visit) const;

 private:
  const ScoreSpace& space_;
  std::vector<Query> queries_;
  ByteVectors vectors_;
  ByteScanner scanner_{vectors_};
};

// The sum of the weights that `received` had before SearchSamples divided each among its results.
// It is too high in an index whose result ramps end before kResultRampEnd.
double SumQueryWeights(const ReceivedQueries& received);

// The demand for a row.
double SumWeights(std::span<const RowDemand::Need> needs);

}  // namespace flashvec
