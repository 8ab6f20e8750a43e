// The gate's part of index/query/changed_regions.h. If few of its queries are near a region, such
// queries check their own answers. Otherwise it has enough of them to measure their recall.
//
// The first curves of each of `samples` are those of `gate_ks`.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "flashvec/internal/calibration.pb.h"

namespace flashvec {

// Sets the `max_checked_k` of each region of `model`. Returns whether that changes the answer to
// any of `samples`.
bool ChooseCheckedRegions(std::span<const pb::QuerySample* const> samples,
                          std::span<const uint32_t> gate_ks, pb::ProbeModel& model);

// Returns the k and the mean recall of the queries behind a region of removed rows, wherever they
// do not check their answers and are significantly below `target`.
std::vector<pb::RecallAtK> FindRemovedRegionShortfalls(
    std::span<const pb::QuerySample* const> samples, const pb::ProbeModel& model,
    std::span<const uint32_t> gate_ks, double target);

// Whether a query with `k` results relies on the gate near some region of written rows.
bool HasUncheckedWrittenRegion(const pb::ProbeModel& model, uint32_t k);

}  // namespace flashvec
