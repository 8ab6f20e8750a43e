#pragma once

#include "index/query/request_plan.h"
#include "serve/audit/traffic_sampler.h"
#include "serve/coordinator/query.h"

namespace flashvec {

// Offers the answer of the finished `plan` to the audit. An answer for several vectors or with a
// cap is derived exactly from the nearest rows of each vector, so the audit gets those of a random
// vector, as the answer to a plain request. That is also what a recalibration can correct. If
// that search ended early, only the merged answer counts; see pb::MergedAnswer::needed_depth.
void RecordAuditedAnswer(const Query& query, const RequestPlan& plan,
                         TrafficSampler::Recorder& recorder);

}  // namespace flashvec
