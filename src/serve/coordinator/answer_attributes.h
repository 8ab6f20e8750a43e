// The `return_attributes` of a search response. See journal/request-cost.md.
#pragma once

#include "index/query/request_plan.h"
#include "serve/coordinator/query.h"
#include "serve/shard/shard_searcher.h"

namespace flashvec {

// Both add the attributes of the ids of `query.response`. They return RESOURCE_EXHAUSTED, which is
// not retryable, as soon as it exceeds kMaxAnswerBytes.
//
// Takes them from the scans of the finished `plan`.
Task<absl::Status> CopyAnswerAttributes(ShardSearcher& searcher, const RequestPlan& plan,
                                        Query& query);
// Reads them from the id index, for a query with `looks_up_attributes`.
Task<absl::Status> LookUpAnswerAttributes(ShardSearcher& searcher, Query& query);

}  // namespace flashvec
