// The last round of calibration: searches held-out queries as a node would, and judges the answers.
#pragma once

#include <cstddef>
#include <span>

#include <absl/status/statusor.h>

#include "build/calibration/calibration.h"
#include "build/calibration/query_evaluator.h"
#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// Appends the outcomes of one query to `sample`. `model` is that of `state`.
absl::Status MeasureGateOutcomes(const pb::CalibrationState& state, const ProbeModel& model,
                                 size_t query_index, std::span<const uint64_t> written_ids,
                                 QueryEvaluator& evaluator, pb::QuerySample& sample);

// Returns true, and completes the report of `state`, if every measurement keeps the promise.
// Returns false if one falls short within sampling noise, or only between knots, as happens when
// the list count saturates at a k near the vector count; `state` then has a model that reads more
// there. Errors are those of FinishCalibrationRound.
absl::StatusOr<bool> ApplyGate(std::span<const pb::QuerySample* const> samples,
                               const CalibrationAttempt& attempt, pb::CalibrationState& state);

// Multiplies the counts of lists and groups that `knot` gives every query.
void ScaleCounts(double factor, pb::ProbeKnot& knot);

}  // namespace flashvec
