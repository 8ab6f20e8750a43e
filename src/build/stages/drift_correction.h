// How calibration differs in a build that the audit started; see journal/bugs/k-below-range.md.
#pragma once

#include <absl/status/statusor.h>

#include "build/calibration/calibration.h"
#include "build/planning/build_history.h"
#include "build/planning/stage_plan.h"
#include "build/task/task_context.h"

namespace flashvec {

// Like FinishCalibrationRound, for the task of `context`. Only a build from an export begins to
// restrict a k for lack of evidence. No operator sees the result of a DriftCorrection, so its
// report keeps the served version's limits below the range of k. A limit of the gate replaces one
// only if the mean of the audited requests missed the target and no bits can be added.
absl::StatusOr<pb::CalibrationState> FinishCalibrationTask(
    const TaskContext& context, const pb::CalibrationState& state,
    std::span<const pb::CalibrationSamples> blocks);

// The whole build for a DriftCorrection with a `shortfall_region`. It has no tasks.
absl::StatusOr<StagePlan> PlanShortfallRegion(BuildHistory& history);

}  // namespace flashvec
