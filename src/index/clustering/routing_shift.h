// Trains the routing of hot lists. A step turns each routing vector from the mean of the queries
// that read the list toward the mean of those that gain from it. It also lowers the bias of a list
// whose entries gain more for each read than those of nearby lists, so that more queries read it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"
#include "index/clustering/score_space.h"
#include "index/metric.h"
#include "index/routing/centroid_block.h"

namespace flashvec {

// Weighted means of queries, for those of many lists that get any. A list is a ListId::Pack.
class QueryMeanBuilder {
 public:
  // `queries` are from `space`. Both must outlive the builder.
  QueryMeanBuilder(const ScoreSpace& space, const ByteVectors& queries)
      : space_(space), queries_(queries) {}

  // `weights` has one value, at least 0, for each of `indices`.
  void AddQueries(uint64_t list, std::span<const uint32_t> indices, std::span<const float> weights);

  pb::QueryMeans GetMeans(std::span<const uint64_t> lists) const;

  // The number of AddQueries calls for a `list` that has a mean.
  uint32_t GetCallCount(uint64_t list) const { return sums_.at(list).call_count; }

 private:
  struct Sum {
    std::vector<float> values;
    float weight = 0;
    uint32_t call_count = 0;
  };

  const ScoreSpace& space_;
  const ByteVectors& queries_;
  absl::flat_hash_map<uint64_t, Sum> sums_;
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
