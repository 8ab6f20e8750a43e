// Fits the bounds with which ProbeModel::GetSampleCoverage recognizes a query that calibration does
// not cover. See journal/bug-region-absent-from-log.md.
#pragma once

#include <span>

#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// `samples` are at least two of the fit round, and `anchors` were trained on their vectors.
pb::SampleBounds FitSampleBounds(std::span<const pb::QuerySample* const> samples,
                                 const pb::QueryAnchors& anchors);

}  // namespace flashvec
