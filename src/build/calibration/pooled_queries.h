// A pooled query is the mean of several queries, as for a user with several interests. It can lie
// where the log has no queries, so that the lists are not trained for it and the regression
// extrapolates. The fit round therefore also measures means of sample queries, and corrects the
// model if they miss the target. See journal/bugs/pooled-queries.md.
#pragma once

#include <cstddef>
#include <span>

#include <absl/status/status.h>

#include "flashvec/internal/calibration.pb.h"
#include "index/query/local_searcher.h"

namespace flashvec {

// Sets `pooling_sources` of `state` from the samples of the pilot.
void StorePoolingSources(std::span<const pb::QuerySample* const> samples,
                         pb::CalibrationState& state);

// Sets the pooled and the relative curves of some samples of the fit round. `sample` is that of
// `query`, and already has its other curves. Returns the errors of `searcher`.
absl::Status MeasurePooledQuery(const pb::CalibrationState& state, const ProbeModel& model,
                                size_t query_index, const QuerySpec& query, LocalSearcher& searcher,
                                pb::QuerySample& sample);

// Sets `pooled_queries` of `model`, whose knots and anchors are final, if they significantly miss
// `target` without it. Raises the knots at which they still miss it. `samples` are those of the fit
// round.
void FitPooledQueryModel(std::span<const pb::QuerySample* const> samples, Metric metric,
                         double target, pb::ProbeModel& model);

}  // namespace flashvec
