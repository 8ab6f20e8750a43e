// Trains the routing of hot lists. A step turns each routing vector from the mean of the queries
// that read the list toward the mean of those that gain from it. It also lowers the bias of a list
// whose entries gain more for each read than those of nearby lists, so that more queries read it.
//
// Both sets are taken from the queries that the list's partition has received, so only the entries
// of its own rows count as gains. Other partitions have gainers that it never sees as readers, and
// with those the steps do not converge; see journal/bugs/routing-training-diverges.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"
#include "index/clustering/score_space.h"
#include "index/metric.h"
#include "index/routing/centroid_block.h"

namespace flashvec {

// Weighted means of queries, for those of `list_count` lists that get any.
class QueryMeanBuilder {
 public:
  // `queries` are from `space`. Both must outlive the builder.
  QueryMeanBuilder(const ScoreSpace& space, const ByteVectors& queries, size_t list_count)
      : space_(space), queries_(queries), sums_(list_count) {}

  // `weights` has one value, at least 0, for each of `indices`.
  void AddQueries(uint32_t list, std::span<const uint32_t> indices, std::span<const float> weights);

  pb::QueryMeans GetMeans() const;

  // The number of AddQueries calls for a `list` that has a mean.
  uint32_t GetCallCount(uint32_t list) const { return sums_[list].call_count; }

 private:
  struct Sum {
    std::vector<float> values;
    float weight = 0;
    uint32_t call_count = 0;
  };

  const ScoreSpace& space_;
  const ByteVectors& queries_;
  std::vector<Sum> sums_;
};

// Returns the gain from an entry for each read, over the lists of `neighbors`, or 0 before the
// first step. `states` has the `neighbors`.
float GetGainPerRead(std::span<const pb::PartitionEdge> neighbors,
                     const ByPartition<pb::ListState>& states);

// Applies a step to `state` and `shifts`, if `demands`, all that a trial sent to one partition in
// any order, have the means for one. Keeps their parent fits, if any.
void TrainRouting(Metric metric, const pb::ListModel& model,
                  std::span<const pb::CopyDemand> demands, pb::RoutingShifts& shifts,
                  pb::ListState& state);

// Replaces those of the partition's `cells` that TrainRouting has trained.
void ShiftCells(const pb::ListModel& model, const pb::RoutingShifts& shifts, Cells& cells);

}  // namespace flashvec
