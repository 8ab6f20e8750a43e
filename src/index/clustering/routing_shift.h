// Trains the routing vectors of hot lists. A step turns each one from the mean of the queries that
// read the list toward the mean of those that gain from it, and keeps the former's score.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "flashvec/internal/clustering.pb.h"
#include "index/metric.h"
#include "index/routing/centroid_block.h"

namespace flashvec {

// Weighted means of queries, for those of many lists that get any.
class QueryMeanBuilder {
 public:
  explicit QueryMeanBuilder(size_t dimension) : dimension_(dimension) {}

  // `list` is a ListId::Pack. `weights` has one value, at least 0, for each of the `rows` of
  // `queries`.
  void AddQueries(uint64_t list, MatrixView queries, std::span<const uint32_t> rows,
                  std::span<const float> weights);

  pb::QueryMeans GetMeans(std::span<const uint64_t> lists) const;

 private:
  struct Sum {
    std::vector<float> values;
    float weight = 0;
  };

  size_t dimension_;
  absl::flat_hash_map<uint64_t, Sum> sums_;
};

// Applies a step to `state` and adds it to `shifts`, if `demands`, all that a trial sent to one
// partition in any order, have the means for one.
void TrainRouting(Metric metric, const pb::ListModel& model,
                  std::span<const pb::CopyDemand> demands, pb::RoutingShifts& shifts,
                  pb::ListState& state);

// `cells` are those of the partition's lists.
void ShiftCells(Metric metric, const pb::ListModel& model, const pb::RoutingShift& step,
                Cells& cells);

}  // namespace flashvec
