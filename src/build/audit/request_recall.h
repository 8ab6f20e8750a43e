// The recall of a request with several vectors or a group cap, against an exact search with the
// same meaning. It shares no logic with the nodes' RequestPlan.
#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/kernels/exact_neighbor.h"

namespace flashvec {

// Those of v1.SearchRequest.
struct RequestLimits {
  uint32_t k_per_vector = 0;
  uint32_t max_per_group = 0;
};

struct VectorNeighbors {
  // Ascending. The distances of all vectors of a request are comparable.
  std::vector<ExactNeighbor> neighbors;
  // `neighbors` has every eligible row up to this distance.
  double known_distance = HUGE_VAL;
  // With `k_per_vector`: for each of `neighbors`, its distance less its smallest to any vector.
  // Empty if these are 0.
  std::vector<double> distance_reductions;
};

// Returns the share of the exact answer that the distinct `ids` have, or nothing if `vectors` end
// before that answer does. A row that ties with the last one of the answer, of its group or of its
// vector's `k_per_vector` is a hit. `get_group_key` is needed only for a cap, and is empty for
// null.
std::optional<double> ComputeRequestRecall(
    const RequestLimits& limits, size_t k, std::span<const VectorNeighbors> vectors,
    absl::FunctionRef<std::string_view(uint64_t id)> get_group_key, std::span<const uint64_t> ids);

}  // namespace flashvec
