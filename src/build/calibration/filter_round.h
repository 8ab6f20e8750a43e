// Fits and checks the filter knots of a probe model, on filters that were sampled from the rows'
// own attributes. See journal/attribute-filters.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/status.h>

#include "flashvec/internal/calibration.pb.h"
#include "index/attributes/code_filter.h"
#include "index/kernels/exact_neighbor.h"
#include "index/query/local_searcher.h"

namespace flashvec {

// Consecutive sample queries share their filters, so that the fit can tell the variance between
// filters from that between queries.
inline constexpr uint32_t kQueriesPerFilter = 10;

// One sample query under one filter.
struct FilterCase {
  uint32_t kind = 0;
  CodeFilter filter;
  // No larger k is measured, since it would read too many lists.
  uint32_t max_k = 0;
  std::vector<ExactNeighbor> exact_neighbors;
};

// Appends the `filter_curves` of `sample`: in the filter round one for each case and knot, and in
// the gate round one point for each. `query` has only its vector and `own_id`.
absl::Status MeasureFilterCases(const pb::CalibrationState& state, const ProbeModel& model,
                                LocalSearcher& searcher, QuerySpec query,
                                std::span<const FilterCase> cases, pb::QuerySample& sample);

// Both take the samples of their round in query order, and return OUT_OF_RANGE if the filters of
// some kind miss the promise. With a precise tier they first raise TierLimits.min_filtered_k, and
// the gate then returns false.
absl::Status FitFilterKnots(std::span<const pb::QuerySample* const> samples,
                            pb::CalibrationState& state);
absl::StatusOr<bool> ApplyFilterGate(std::span<const pb::QuerySample* const> samples,
                                     pb::CalibrationState& state);

}  // namespace flashvec
