// The publication gate: judges a version by the answers to queries that calibration did not see.
#pragma once

#include <cstdint>
#include <span>

#include <absl/status/statusor.h>

#include "build/calibration/query_evaluator.h"
#include "flashvec/internal/probe_model.pb.h"

namespace flashvec {

// Returns the report's row for `k`, or FAILED_PRECONDITION if `outcomes`, which must not be empty,
// contradict `promise`. For a version that keeps the promise, that happens with a probability of
// at most 3 in 100,000, which is below 1 in 1,000 over all values of k that a build checks.
absl::StatusOr<pb::RecallAtK> CheckRecallAtK(const pb::RecallPromise& promise, uint32_t k,
                                             std::span<const SearchOutcome> outcomes);

// Returns OUT_OF_RANGE if a figure of `row`, a result of CheckRecallAtK, is beyond its limit,
// however slightly.
absl::Status CheckMeasuredRecall(const pb::RecallPromise& promise, const pb::RecallAtK& row);

struct MeanRecall {
  double mean = 0;
  double standard_error = 0;
};

// `outcomes` is not empty.
MeanRecall ComputeWeightedRecall(std::span<const SearchOutcome> outcomes);

// Whether the mean recall of `outcomes`, which is not empty, or its 95% interval is below `target`.
bool IsMeanRecallBelow(double target, std::span<const SearchOutcome> outcomes);
bool IsRecallIntervalBelow(double target, std::span<const SearchOutcome> outcomes);
// Whether the lower end of that interval is below `target`.
bool MayRecallBeBelow(double target, std::span<const SearchOutcome> outcomes);

// Returns OUT_OF_RANGE if `outcomes`, those of the queries whose results denied ids displaced, are
// significantly below `target`. Such queries already read more lists, so they need more bits.
// Without `can_add_bits` the build would fail, which takes the evidence of CheckRecallAtK.
absl::Status CheckRecallNearDeniedIds(double target, uint32_t k,
                                      std::span<const SearchOutcome> outcomes, bool can_add_bits);

}  // namespace flashvec
