#pragma once

#include <absl/status/status.h>

#include "index/query/query_plan.h"
#include "serve/shard/scan_time_estimator.h"

namespace flashvec {

// Returns RESOURCE_EXHAUSTED, with what would help, unless the remaining work of a filtered `plan`
// can finish by `deadline`. Call it before each step.
absl::Status CheckFilterCost(const QueryPlan& plan, size_t list_bytes, ScanTimeEstimator& estimator,
                             TimePoint now, TimePoint deadline);

}  // namespace flashvec
