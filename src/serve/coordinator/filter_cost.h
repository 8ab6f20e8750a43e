#pragma once

#include <absl/status/status.h>

#include "dispatch/admission_queue.h"
#include "index/query/query_plan.h"

namespace flashvec {

// Returns RESOURCE_EXHAUSTED, with what would help, unless the remaining work of a filtered `plan`
// can finish within `remaining_time`. Call it before each step.
absl::Status CheckFilterCost(const QueryPlan& plan, size_t list_bytes,
                             const AdmissionQueue& admission, Duration remaining_time);

}  // namespace flashvec
