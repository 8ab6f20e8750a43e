// Step 5 of list_clustering.h: the prices that keep the demand for each list near its capacity.
#pragma once

#include <cstdint>
#include <span>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"

namespace flashvec {

// The number of trial rounds, in which a sample of the rows chooses lists. 0 if nothing is copied.
uint32_t GetTrialCount(const ClusteringOptions& options, uint64_t row_count);

// Moves the prices of a partition's lists toward those at which their demand just exceeds their
// capacity. `demands` are all that the last trial sent to the partition, in any order.
void UpdatePrices(const ClusteringOptions& options, const pb::ListModel& model,
                  std::span<const pb::CopyDemand> demands, pb::ListState& state);

// The rows of a partition multiply all prices by this, which follows the excess demand in their
// whole neighborhood. `states` has the `neighbors`.
float GetPriceFactor(std::span<const pb::PartitionEdge> neighbors,
                     const ByPartition<pb::ListState>& states);

}  // namespace flashvec
