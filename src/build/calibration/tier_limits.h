// Moves the requests that the compact codes cannot answer to the precise lists, so that the build
// need not start again with more bits. See journal/default-tiers.md.
#pragma once

#include <cstdint>

#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// Whether the version has a precise tier, and `k` is below those that its codes are sized for.
bool MayLeaveCompactTier(const pb::CalibrationState& state, uint32_t k);

// Moves every k below the first knot above `k`, which MayLeaveCompactTier. Their knots take the
// counts of that knot, which only requests with a filter then use.
void MoveToPreciseTier(uint32_t k, pb::ProbeModel& model);

// Gives a fitted model `tier_limits`, and discards the results of the rounds after the fit.
void AddPreciseTier(pb::CalibrationState& state);

}  // namespace flashvec
