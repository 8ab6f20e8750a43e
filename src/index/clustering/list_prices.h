// Step 5 of list_clustering.h: what the owners of lists and of training queries tell the rows.
#pragma once

#include <cstdint>
#include <span>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"

namespace flashvec {

// The number of trial rounds, in which a sample of the rows chooses lists. 0 if nothing is copied.
uint32_t GetTrialCount(const ClusteringOptions& options, uint64_t row_count);

// Whether the read ramps are fitted after `trial_count` trials. Later prices settle on fixed ramps.
inline bool FitsReadRamps(uint32_t trial_count) { return trial_count <= 1; }

// Sets how far each of a partition's `queries` reads: until it finds most of its `results` in the
// lists that they chose in the last trial. `cells` and `choices` have `results.partitions`, except
// that `choices` is empty before the first trial.
void FitReadRamps(const ClusteringOptions& options, const pb::TrainingQueries& queries,
                  const pb::SampledResults& results, const ByPartition<pb::TrainingCells>& cells,
                  const ByPartition<pb::SampledChoices>& choices, pb::PriceState& state);

// Moves the prices of a partition's lists toward those at which their demand just exceeds their
// capacity. `demands` are all that the last trial sent to the partition, in any order.
void UpdatePrices(const ClusteringOptions& options, const pb::TrainingCells& cells,
                  std::span<const pb::CopyDemand> demands, pb::PriceState& state);

// The rows of `model` multiply all prices by this, which follows the excess demand in their whole
// neighborhood. `states` has the partition and its neighbors.
float GetPriceFactor(const pb::ListModel& model, const ByPartition<pb::PriceState>& states);

}  // namespace flashvec
