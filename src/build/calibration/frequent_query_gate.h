// The gate's check of the values of k between its points. The mean recall of many queries is smooth
// in k, but that of one query is a step function, so a frequent query is measured at every k.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/status.h>

#include "build/calibration/query_evaluator.h"
#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// Ascending: every k of the model below 50, and steps of 2% up to kTailRuleMinK.
std::vector<uint32_t> ListFrequentQueryKs(const pb::ProbeModel& model);

// Sets `frequent_query_recalls` of `sample`. One of the samples with the same vector suffices.
absl::Status MeasureFrequentQuery(const ProbeModel& model, QueryEvaluator& evaluator,
                                  pb::QuerySample& sample);

// Returns the k and the mean recall, ascending in k, wherever the frequent queries put that of all
// `samples` below `target`. The first curves of each sample are those of `gate_ks`.
std::vector<pb::RecallAtK> FindFrequentQueryShortfalls(
    std::span<const pb::QuerySample* const> samples, const pb::ProbeModel& model,
    std::span<const uint32_t> gate_ks, double target);

}  // namespace flashvec
