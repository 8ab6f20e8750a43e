// Fits a version's probe model and decides whether the version keeps its recall promise.
//
// There are up to five rounds: a pilot, the fit of the model and its margin, the fits for excluded
// ids and for filters, and the publication gate. A round is measured in parallel, in blocks of
// queries, and then reduced in a few seconds:
//
//   pb::CalibrationState state = StartCalibration(promise, metric, source, ...);
//   while (state.round() != pb::CALIBRATION_ROUND_DONE) {
//     for each block of [state.first_query(), + state.query_count()):    // one task each
//       samples[block] = MeasureCalibrationQueries(state, index, queries of the block);
//     state = FinishCalibrationRound(state, samples);
//   }
//
// The result does not depend on how a round is divided into blocks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <stop_token>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "build/calibration/calibration_rounds.h"
#include "flashvec/internal/calibration.pb.h"
#include "index/kernels/exact_neighbor.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

struct FilterCase;    // build/calibration/filter_round.h
class LocalSearcher;  // index/query/local_searcher.h

// Returns INVALID_ARGUMENT, naming the field, for a promise outside the supported ranges.
absl::Status ValidateRecallPromise(const pb::RecallPromise& promise);

// The `query_count` >= kMinCalibrationQueryCount sample queries must be in random order.
pb::CalibrationState StartCalibration(const pb::RecallPromise& promise, Metric metric,
                                      pb::QuerySource source, size_t query_count,
                                      uint64_t vector_count);

struct CalibrationQueries {
  size_t first_query = 0;  // The index of the first row among all sample queries.
  MatrixView vectors;      // Canonical.
  // For each query, the neighbors that GetGroundTruthSpec describes.
  std::span<const std::vector<ExactNeighbor>> exact_neighbors;
  // For QUERY_SOURCE_BASE_VECTORS, the id of each query, which is left out of its exact neighbors
  // and of its answers. Otherwise empty.
  std::span<const uint64_t> own_ids;
  // Relative request rates, which are 1 on average. Empty if all are equal.
  std::span<const float> weights;
  // The denylist, as in QuerySpec. Only for the gate round.
  size_t denied_count = 0;
  std::function<bool(uint64_t)> is_denied;
  // Those of pb::WrittenIds. Only for the gate round.
  std::span<const uint64_t> written_ids;
  // For each query. Only for the filter and gate rounds of an index with attributes.
  std::span<const std::vector<FilterCase>> filter_cases;
};

// Searches `queries`, which belong to the round of `state`, on the calling thread. Returns the
// errors of `searcher`, or CANCELLED.
absl::StatusOr<pb::CalibrationSamples> MeasureCalibrationQueries(const pb::CalibrationState& state,
                                                                 LocalSearcher& searcher,
                                                                 const CalibrationQueries& queries,
                                                                 const std::stop_token& stop_token);

struct CalibrationAttempt {
  // The build has no remedy for OUT_OF_RANGE.
  bool is_last = false;
  // OUT_OF_RANGE leads to codes with more bits, in this build or in a rebuild that follows it.
  bool can_add_bits = true;
  // The precise lists are raw. If the codes are too coarse only for exclusions or filters, those
  // requests move to a precise tier instead of causing OUT_OF_RANGE.
  bool may_add_precise_tier = false;
  // See DriftCorrection.missed_request.
  pb::ExclusionLimit missed_request;
  // See DriftCorrection.queries_below_range.
  std::span<const float> queries_below_range;
  // Without a precise tier, the gate restricts a k up to this unless it shows that it reaches the
  // target. It restricts a larger one only for a measured shortfall.
  uint32_t unproven_k_limit = 0;
};

// Returns the next state. `blocks` are the samples of the whole round, in query order. Errors:
//   OUT_OF_RANGE         no list count reaches the target; codes with more bits may.
//   FAILED_PRECONDITION  the gate refuses the version; the message gives k and the recall.
absl::StatusOr<pb::CalibrationState> FinishCalibrationRound(
    const pb::CalibrationState& state, std::span<const pb::CalibrationSamples> blocks,
    const CalibrationAttempt& attempt = {});

}  // namespace flashvec
