// Which sample queries each round of calibration measures, and the ground truth that they need.
#pragma once

#include <cstddef>
#include <cstdint>

#include "flashvec/internal/calibration.pb.h"
#include "util/matrix.h"

namespace flashvec {

// Every round starts at a multiple of this many queries, so no block of this size spans two.
inline constexpr size_t kCalibrationBlockSize = 100;

// One block each for the pilot, the fit and the gate.
inline constexpr size_t kMinCalibrationQueryCount = 3 * kCalibrationBlockSize;
inline constexpr size_t kMaxCalibrationQueryCount = 6000;

// How many sample queries to use for an index of `vector_count` vectors. Fewer queries, down to
// kMinCalibrationQueryCount, keep the promise with a larger margin.
size_t GetCalibrationQueryCount(const pb::RecallPromise& promise, uint64_t vector_count);

struct QueryRange {
  size_t begin = 0;
  size_t end = 0;

  size_t size() const { return end - begin; }
  bool Contains(size_t query_index) const { return query_index >= begin && query_index < end; }
};

// The pilot gets a fifteenth of `query_count` queries, the gate the last sixth, and the fit the
// rest. The exclusion and filter rounds repeat the first queries of the pilot and the fit.
QueryRange GetRoundQueries(const pb::RecallPromise& promise, pb::CalibrationRound round,
                           size_t query_count, uint64_t vector_count);

// True for the queries of the filter round, and for the first block of the gate.
bool HasSampledFilters(size_t query_index, size_t query_count, uint64_t vector_count);

struct GroundTruthSpec {
  // The k of the exact search, which includes a base vector's own entry.
  size_t depth = 0;
  // Only the gate applies the denylist. The model must stay valid when ids are allowed again.
  bool skips_denied_ids = false;
};

// The result is the same for all queries of a block.
GroundTruthSpec GetGroundTruthSpec(const pb::RecallPromise& promise, size_t query_index,
                                   size_t query_count, uint64_t vector_count);

// `samples` are those of one round, and not empty.
Matrix CollectVectors(std::span<const pb::QuerySample* const> samples);

}  // namespace flashvec
