// The last resort for queries that audits find below the recall target and that no calibration
// corrects. In a shortfall region, a query ignores the calibrated list counts and estimates its own
// misses, so it reaches the target or is refused. See docs/internals/calibration.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "flashvec/internal/probe_model.pb.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// Each step of strictness doubles a query's first lists, and quadruples its estimated misses. From
// the first, it reads the precise lists.
inline constexpr uint32_t kMaxShortfallStrictness = 8;

enum class RegionShape {
  // Around all of the queries, with a margin for similar ones.
  kBall,
  // Only the queries themselves, which may be far apart.
  kPoints,
};

// Returns the region of the canonical `queries`, or of all queries if there is none. It is one step
// stricter than the regions of `model` that already have all of them. Returns nullopt beyond
// kMaxShortfallStrictness.
std::optional<pb::ShortfallRegion> CreateShortfallRegion(const pb::ProbeModel& model, Metric metric,
                                                         MatrixView queries, RegionShape shape);

// Returns the highest strictness of the regions that have `query`, or nullopt if none does. Results
// are identical on every CPU.
std::optional<uint32_t> FindShortfallStrictness(const pb::ProbeModel& model, Metric metric,
                                                std::span<const float> query);

// Every query tests every region, so beyond 64 of them, one region of all queries replaces the
// least strict ones. No query's strictness decreases.
void AddShortfallRegion(pb::ShortfallRegion region, pb::ProbeModel& model);

}  // namespace flashvec
