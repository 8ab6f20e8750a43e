// Fits the probe model at one value of k to the recall curves of the sample queries.
#pragma once

#include <cstdint>
#include <span>

#include <absl/status/status.h>

#include "build/calibration/fit_query.h"

namespace flashvec {

// In all functions, `knot` has its k, and there are at least two `queries`. For
// `accepts_saturation`, see RecallRequirements.

// Sets the routing budget of `knot`, and list counts that are near the final ones.
// `group_difficulty` is a result of FitGroupDifficultyRegression.
void FitPilotKnot(const pb::RecallPromise& promise, const pb::ProbeRegression& group_difficulty,
                  std::span<const FitQuery> queries, pb::ProbeKnot& knot);

// Replaces the list counts of `knot` by the cheapest that keep `promise` with a statistical margin.
// Returns OUT_OF_RANGE if none do.
absl::Status FitFinalKnot(const pb::RecallPromise& promise, std::span<const FitQuery> queries,
                          pb::ProbeKnot& knot, bool accepts_saturation = false);

// Adds the exclusion point for `excluded_count` to `knot`, or raises it, so that `queries`, whose
// curves are from MeasureExclusionCurves, keep `promise`. `knot` has no point for a larger count.
// Returns OUT_OF_RANGE if no probe k suffices.
absl::Status FitExclusionPoint(const pb::RecallPromise& promise, uint32_t excluded_count,
                               std::span<const FitQuery> queries, pb::ProbeKnot& knot,
                               bool accepts_saturation = false);

// The same for the point of the precise lists. If no count suffices, it takes the largest measured.
void FitPrecisePoint(const pb::RecallPromise& promise, uint32_t removed_count,
                     std::span<const FitQuery> queries, pb::ProbeKnot& knot);

// The count that a result of FitFinalKnot gives the query of `curve`.
size_t PredictListCount(const pb::ProbeKnot& knot, const pb::RecallCurve& curve,
                        std::span<const float> affinities);

}  // namespace flashvec
