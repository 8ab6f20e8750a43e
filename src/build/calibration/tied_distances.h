// Every tie at the k-th distance is a hit, so a query needs few lists where a group of ties begins
// and many where it ends. Interpolation between two knots would miss such an end; see
// journal/bugs/tied-distances-between-knots.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/query/recall_scorer.h"

namespace flashvec {

// For each of the ascending `knot_ks`, returns the k at which calibration measures the query of
// `scorer`, so that the counts at the knots also suffice between them. Without ties, that is the
// knot's own k.
std::vector<uint32_t> ChooseMeasuredKs(std::span<const uint32_t> knot_ks,
                                       const RecallScorer& scorer);

}  // namespace flashvec
