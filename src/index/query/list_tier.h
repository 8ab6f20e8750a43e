// Chooses between the two tiers of a version: the lists of compact codes, and the precise lists.
// See journal/default-tiers.md.
#pragma once

#include <cstddef>

#include "index/query/list_ranking.h"
#include "index/query/query_spec.h"

namespace flashvec {

enum class ListTier { kCompact, kPrecise };

// The most removed rows before the last result of `query` that calibration has measured in `tier`.
size_t GetCalibratedRemovedCount(const RoutingData& routing, const QuerySpec& query, ListTier tier);

// `depth_ratio` is the result of EstimateDepthRatio for the compact tier, or 0 before any scan.
ListTier ChooseListTier(const RoutingData& routing, const QuerySpec& query, double depth_ratio);

// Whether calibration vouches for the codes of a query with a filter. Such a query starts with
// them at any k, because only they have value lists.
bool AreFilteredCodesCalibrated(const pb::ProbeModel& model, size_t k);

}  // namespace flashvec
