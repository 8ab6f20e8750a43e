// Chooses how many groups a query scores; see journal/centroid-routing.md.
#pragma once

#include <cstdint>
#include <span>

#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// Returns the count that minimizes the cost of the groups plus that of the lists that make up for
// the recall they lose. Routing scans at most 1 MB for a query, and proportionally more above
// k = 3,000, unless that loses more than a sixteenth of the miss rate that `target` allows.
//
// `curves` are at least two pilot curves at `k`. `difficulties` has the base-2 logarithm of the
// number of lists that each needs.
uint32_t ChooseGroupCount(double target, uint32_t k, std::span<const pb::RecallCurve* const> curves,
                          std::span<const double> difficulties);

}  // namespace flashvec
