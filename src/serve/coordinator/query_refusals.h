// The refusals that follow from a query's plan. Each message names the cause and its remedies.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include <absl/status/status.h>

#include "index/query/request_plan.h"
#include "serve/coordinator/query.h"
#include "serve/shard/scan_time_estimator.h"

namespace flashvec {

// Why a query needs many lists, as the subject of a message, and how to lower their number.
struct CostCause {
  std::string subject;
  std::string_view remedies;
};

// `removed_count` is QueryPlan::planned_removed_count.
CostCause FindCostCause(const v1::SearchRequest& request, size_t removed_count);

// Returns RESOURCE_EXHAUSTED if the current step of `plan` would rank too many lists.
absl::Status CheckRankingLimit(const RequestPlan& plan, const Query& query);

// Returns RESOURCE_EXHAUSTED if the finished `plan` has ended at kMaxCappedDepth.
absl::Status CheckDepthLimit(const RequestPlan& plan, const Query& query);

// Returns FAILED_PRECONDITION if the answer of the finished `plan` is below the recall target,
// unless the request has `allow_below_target`.
absl::Status CheckEstimatedRecall(const RequestPlan& plan, const Query& query);

// Returns RESOURCE_EXHAUSTED, with what would help, unless the remaining work of a filtered `plan`
// can finish by the deadline of `query`. Call it before each step. May set `query.timing_scan`.
absl::Status CheckFilterCost(const RequestPlan& plan, ScanTimeEstimator& estimator, TimePoint now,
                             Query& query);

}  // namespace flashvec
