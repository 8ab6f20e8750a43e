// Fits a version's probe model and decides whether the version keeps its recall promise.
//
// The sample queries are split into three disjoint ranges, one for each round: a pilot, the fit
// of the model and its margin, and the publication gate. A round is measured in parallel,
// in blocks of queries, and then reduced in a few seconds:
//
//   pb::CalibrationState state = StartCalibration(promise, source, query_count, vector_count);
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
#include <span>
#include <stop_token>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/calibration.pb.h"
#include "index/kernels/exact_neighbor.h"
#include "util/matrix.h"

namespace flashvec {

class LocalSearcher;  // index/query/local_searcher.h

// Every round starts at a multiple of this many queries, so no block of this size spans two.
inline constexpr size_t kCalibrationBlockSize = 100;

// One block for each round.
inline constexpr size_t kMinCalibrationQueryCount = 3 * kCalibrationBlockSize;
inline constexpr size_t kMaxCalibrationQueryCount = 6000;

// Returns INVALID_ARGUMENT, naming the field, for a promise outside the supported ranges.
absl::Status ValidateRecallPromise(const pb::RecallPromise& promise);

// How many sample queries to use for an index of `vector_count` vectors. Fewer
// queries, down to kMinCalibrationQueryCount, keep the promise with a larger margin.
size_t GetCalibrationQueryCount(uint64_t vector_count);

// How many exact neighbors each query needs, including a base vector's own entry but not ties.
size_t GetGroundTruthDepth(const pb::RecallPromise& promise, uint64_t vector_count);

// The `query_count` >= kMinCalibrationQueryCount sample queries must be in random order.
pb::CalibrationState StartCalibration(const pb::RecallPromise& promise, pb::QuerySource source,
                                      size_t query_count, uint64_t vector_count);

struct CalibrationQueries {
  size_t first_query = 0;  // The index of the first row among all sample queries.
  MatrixView vectors;      // Canonical.
  // For each query, its GetGroundTruthDepth nearest neighbors among all indexed vectors.
  std::span<const std::vector<ExactNeighbor>> exact_neighbors;
  // For QUERY_SOURCE_BASE_VECTORS, the id of each query, which is left out of its exact neighbors
  // and of its answers. Otherwise empty.
  std::span<const uint64_t> own_ids;
};

// Searches `queries`, which belong to the round of `state`, on the calling thread. Returns the
// errors of `searcher`, or CANCELLED.
absl::StatusOr<pb::CalibrationSamples> MeasureCalibrationQueries(const pb::CalibrationState& state,
                                                                 LocalSearcher& searcher,
                                                                 const CalibrationQueries& queries,
                                                                 const std::stop_token& stop_token);

// Returns the next state. `blocks` are the samples of the whole round, in query order. Errors:
//   OUT_OF_RANGE         no list count reaches the target; codes with more bits may.
//   FAILED_PRECONDITION  the gate refuses the version; the message gives k and the recall.
absl::StatusOr<pb::CalibrationState> FinishCalibrationRound(
    const pb::CalibrationState& state, std::span<const pb::CalibrationSamples> blocks);

}  // namespace flashvec
