#pragma once

#include <absl/status/status.h>

#include "index/query/query_plan.h"
#include "serve/coordinator/query.h"
#include "serve/shard/scan_time_estimator.h"

namespace flashvec {

// Returns RESOURCE_EXHAUSTED, with what would help, unless the remaining work of a filtered `plan`
// can finish by the deadline of `query`. Call it before each step. May set `query.timing_scan`.
absl::Status CheckFilterCost(const QueryPlan& plan, ScanTimeEstimator& estimator, TimePoint now,
                             Query& query);

}  // namespace flashvec
