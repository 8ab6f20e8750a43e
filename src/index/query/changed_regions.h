// Lists and codes are made for the rows that they were trained on. Where writes are concentrated,
// as in a new topic or a removed one, a query can miss far more neighbors than elsewhere, and the
// gate has too few such queries to measure that. They check their own answers instead. See
// journal/changed-regions.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "flashvec/internal/probe_model.pb.h"
#include "index/metric.h"
#include "index/query/query_spec.h"

namespace flashvec {

// The bits of pb::RecallCurve::near_region_mask.
inline constexpr size_t kMaxChangedRegionCount = 64;

// Sets bit i if an answer to `query` that ends at `last_distance`, a result of ComputeDistance, may
// need a written row of region i. Also if it lies behind many removed rows of all regions together,
// and region i has a fair share of those. Results are identical on every CPU.
uint64_t FindNearRegions(const pb::ProbeModel& model, Metric metric, const QuerySpec& query,
                         double last_distance);

// Returns the first such region of `model` whose `max_checked_k` covers the query, or null. The
// written regions of a model precede the removed ones.
const pb::ChangedRegion* FindCheckedRegion(const pb::ProbeModel& model, Metric metric,
                                           const QuerySpec& query, double last_distance);

}  // namespace flashvec
