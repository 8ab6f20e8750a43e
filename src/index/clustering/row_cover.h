// The choice of one row's copies, in a build and in a compaction.
//
// The gain of a list is the weight of the training queries that need the row, read that list, and
// read none of the lists chosen so far. A row takes the list whose gain exceeds its price the most,
// until there is none.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/clustering/candidate_finder.h"
#include "index/clustering/routing_shift.h"
#include "index/clustering/row_demand.h"
#include "index/types.h"

namespace flashvec {

// A row that is a result of some training query.
struct NeededRow {
  uint32_t index = 0;  // Into the argument of ForEachNeededRow.
  // An index into the lists, which the caller sets.
  uint32_t primary_list = 0;
  std::span<const float> vector;
  double effort = 1;
  // The share of a read ramp's width that is removed for each unit of a need's depth.
  float ramp_shrinkage = 0;
  std::vector<RowDemand::Need> needs;  // Not empty.
};

// Chooses lists for the rows of one partition. Not thread-safe.
class RowCover {
 public:
  // The rows whose candidates are found together.
  static constexpr size_t kBatchSize = 384;

  struct Copy {
    uint32_t list;  // An index into the lists.
    float utility;  // About the gain, and above the price.
  };
  using Visitor = absl::FunctionRef<void(const NeededRow&, std::span<const Copy>)>;

  struct ReadRamp {
    float end;
    float slope;
    float query_weight;
  };

  // The scores of `lists` include their biases. `mean_demand` is that of a row in the whole index,
  // without the queries' difficulties. The arguments must outlive the object.
  RowCover(Metric metric, const ScoreSpace& space, const ReceivedQueries& queries,
           const ByteVectors& lists, double mean_demand);

  const RowDemand& demand() const { return demand_; }
  // For each query of demand().
  std::span<const ReadRamp> read_ramps() const { return read_ramps_; }
  double mean_difficulty() const { return statistics_.difficulty; }

  // Visits the needed ones of `vectors` in ascending order. They point into `vectors`.
  void ForEachNeededRow(MatrixView vectors, absl::FunctionRef<void(NeededRow)> visit) const;

  // Sets a positive price for each list. Must precede ChooseCopies.
  void SetPrices(std::vector<float> prices);

  // Visits each of `rows` with its copies, which exclude its primary list. The first batch must
  // be a random sample; see CandidateFinder.
  void ChooseCopies(std::span<const NeededRow> rows, Visitor visit);

  // During the visit of `row`, adds the queries that gain from each of its entries in the first
  // `list_count` lists to `gainers`.
  void AddGainers(const NeededRow& row, size_t list_count, QueryMeanBuilder& gainers) const;

 private:
  // Means over the queries of a partition, weighted by their results there.
  struct QueryStatistics {
    double difficulty = 1;
    double ramp_width = 0;
  };

  static QueryStatistics ComputeQueryStatistics(const ReceivedQueries& received);
  ByteVectors MakeProbes(std::span<const NeededRow> rows) const;
  void ComputeReadProbabilities(const NeededRow& row);
  void ChooseCandidates(const NeededRow& row);

  const Metric metric_;
  const ScoreSpace& space_;
  const ByteVectors& lists_;
  const double mean_demand_;
  RowDemand demand_;
  const QueryStatistics statistics_;
  std::vector<ReadRamp> read_ramps_;
  std::vector<float> prices_;  // For each of `lists_`.
  CandidateFinder candidate_finder_;

  // The state of one row.
  std::vector<uint32_t> candidates_;  // Indices into `lists_`. The first is the primary list.
  std::vector<uint32_t> queries_;
  BytePanels query_panels_;
  std::vector<float> read_ends_;
  std::vector<float> read_slopes_;
  hwy::AlignedVector<float> scores_;
  hwy::AlignedVector<int16_t> probabilities_;  // [candidate, query]
  hwy::AlignedVector<int16_t> weights_;        // What the chosen lists leave of each query's.
  std::vector<std::pair<float, uint32_t>> heap_;
  std::vector<uint32_t> chosen_;  // Indices into `candidates_`.
  std::vector<Copy> copies_;
};

}  // namespace flashvec
