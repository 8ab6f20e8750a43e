// Fits the bounds with which ProbeModel::GetSampleCoverage recognizes a query that calibration does
// not cover. See journal/bugs/region-absent-from-log.md.
#pragma once

#include <span>
#include <vector>

#include "flashvec/internal/calibration.pb.h"
#include "util/sample_statistics.h"

namespace flashvec {

// `samples` are at least four of the fit round, and `anchors` were trained on their vectors.
// `recalls` has those of each sample with the fitted model, at its measured values of k. The
// bounds omit queries in regions that are too rare for the fit to bring them near `target`.
pb::SampleBounds FitSampleBounds(std::span<const pb::QuerySample* const> samples,
                                 const pb::QueryAnchors& anchors,
                                 std::span<const SampleMoments> recalls, double target);

// A limit that hardly any new query exceeds, from the `values` of held-out queries.
double ComputeOuterLimit(const std::vector<double>& values);

}  // namespace flashvec
