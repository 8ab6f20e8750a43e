// Fits the probe model at one value of k to the recall curves of the sample queries.
#pragma once

#include <span>

#include <absl/status/status.h>

#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// In both functions, `knot` has its k, and there are at least two `curves`, none of them empty.

// Sets the routing budget of `knot`, and list counts that are near the final ones.
// `group_difficulty` is a result of FitGroupDifficultyRegression.
void FitPilotKnot(const pb::RecallPromise& promise, const pb::ProbeRegression& group_difficulty,
                  std::span<const pb::RecallCurve* const> curves, pb::ProbeKnot& knot);

// Replaces the list counts of `knot` by the cheapest that keep `promise` with a statistical margin.
// Returns OUT_OF_RANGE if none do.
absl::Status FitFinalKnot(const pb::RecallPromise& promise,
                          std::span<const pb::RecallCurve* const> curves, pb::ProbeKnot& knot);

}  // namespace flashvec
