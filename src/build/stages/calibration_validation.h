// Checks what the measure and calibrate tasks exchange. Every error is FAILED_PRECONDITION.
#pragma once

#include <span>

#include <absl/status/status.h>

#include "flashvec/internal/build_task.pb.h"
#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

absl::Status ValidateCalibrationState(const pb::CalibrationState& state,
                                      const pb::BuildLayout& layout);

// Requires the curves that the round of `state` reads of every sample.
absl::Status ValidateRoundSamples(const pb::CalibrationState& state,
                                  std::span<const pb::CalibrationSamples> blocks);

}  // namespace flashvec
