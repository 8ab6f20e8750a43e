// Step 5 of list_clustering.h: which lists each training query reads.
#pragma once

#include <bit>
#include <cstdint>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/clustering_options.h"

namespace flashvec {

// Whether the queries are routed after `trial_count` trials. Their needs change less and less.
inline bool RoutesQueries(uint32_t trial_count) { return std::has_single_bit(trial_count + 1); }

// Sets how far each of a partition's `queries` reads: until it finds most of its `results` in the
// lists that they chose in the last trial. `states` and `choices` have `results.partitions`, except
// that `choices` is empty before the first trial.
void RouteQueries(Metric metric, const pb::SampledResults& results,
                  const ByPartition<pb::ListState>& states,
                  const ByPartition<pb::SampledChoices>& choices, pb::TrainingQueries& queries);

}  // namespace flashvec
