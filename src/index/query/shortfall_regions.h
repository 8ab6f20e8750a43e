// The last resort for queries that audits find below the recall target and that no calibration
// corrects. In a shortfall region, a query ignores the calibrated list counts and estimates its own
// misses, so it reaches the target or is refused. See docs/internals/calibration.md.
#pragma once

#include <span>

#include "flashvec/internal/probe_model.pb.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Returns a ball around the canonical `queries`, with a margin for similar ones. Without a query,
// the region has all queries.
pb::ShortfallRegion CreateShortfallRegion(Metric metric, MatrixView queries);

// Results are identical on every CPU.
bool IsInShortfallRegion(const pb::ProbeModel& model, Metric metric, std::span<const float> query);

// Whether the regions of `model` have all that CreateShortfallRegion covers for `queries`.
bool AreInShortfallRegions(const pb::ProbeModel& model, Metric metric, MatrixView queries);

// Every query tests every region, so beyond 64 of them, one region of all queries replaces them.
void AddShortfallRegion(pb::ShortfallRegion region, pb::ProbeModel& model);

}  // namespace flashvec
