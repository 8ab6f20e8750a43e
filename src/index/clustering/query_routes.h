// Step 5 of list_clustering.h: which lists each training query reads.
#pragma once

#include <bit>
#include <cstdint>
#include <span>

#include "flashvec/internal/clustering.pb.h"

namespace flashvec {

// Whether the queries are routed after `trial_count` trials. Their needs change less and less.
inline bool RoutesQueries(uint32_t trial_count) { return std::has_single_bit(trial_count + 1); }

// Sets how far each of a partition's `queries` reads: until it finds most of its results in the
// lists that they chose in the last trial. `measurements` are all for those queries, in any order.
// If `trial_count` is 0, they first correct the result ramps and `results`.
void RouteQueries(uint32_t trial_count, std::span<const pb::QueryMeasurements> measurements,
                  pb::SampledResults& results, pb::TrainingQueries& queries);

}  // namespace flashvec
