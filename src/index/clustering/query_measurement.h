// Measures, in a partition that a training query was sent to, the scores of its results and of the
// lists there. The query's owner merges the measurements of all partitions, so it needs none of
// their rows or lists, however many partitions its queries reach together.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/score_space.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// The ranks within a partition at which a query's list scores are reported start at 1.
constexpr size_t GetNextMeasuredRank(size_t rank) { return rank + (rank + 1) / 2; }

// Finds the results of training queries among a sample of one partition's rows.
class SampleScanner {
 public:
  SampleScanner(ScoreSpace space, MatrixView sampled_rows);

  // Returns the indices of those of `queries` that have a result, or nearly one.
  std::vector<uint32_t> ListQueriesWithResults(const pb::TrainingQueries& queries) const;

  // Calls `visit` with each index of `queries` and those results, whose scores are relative to the
  // end of the query's result ramp. `probes` are from MakeProbes.
  void FindResults(const pb::TrainingQueries& queries, const ByteVectors& probes,
                   ByteScanner::Visitor visit) const;

  ByteVectors MakeProbes(const pb::TrainingQueries& queries) const;
  const ScoreSpace& space() const { return space_; }

 private:
  ScoreSpace space_;
  ByteScanner scanner_;
};

class QueryMeasurer {
 public:
  // The first `own_list_count` of `lists` are those of `partition`, and all are targets of the
  // space of `sample`. `lists_by_row` has the indices of the lists that each sampled row has
  // chosen, or is empty before the first trial.
  QueryMeasurer(uint32_t partition, SampleScanner sample, ByteVectors lists, size_t own_list_count,
                std::vector<std::vector<uint32_t>> lists_by_row = {});

  // `subset` has queries. The result is for its owner, and may have no indices.
  pb::QueryMeasurements Measure(const pb::QuerySubset& subset) const;

 private:
  // Appends to `scores` that of the best list of each of the `results` that a query's need depends
  // on. `ramp_slope` is that of its result ramp.
  void AppendBestListScores(const ByteVectors& probes, uint32_t query, float ramp_slope,
                            std::span<const Match> results, std::vector<float>& scores) const;

  uint32_t partition_;
  SampleScanner sample_;
  ByteVectors lists_;
  size_t own_list_count_;
  ByteScanner own_lists_;
  std::vector<std::vector<uint32_t>> lists_by_row_;
};

}  // namespace flashvec
