#pragma once

#include <cstddef>

#include <absl/status/statusor.h>

#include "flashvec/internal/build.pb.h"
#include "storage/objects/object_store.h"
#include "util/matrix.h"

namespace flashvec {

struct QuerySample {
  pb::QuerySource source = pb::QUERY_SOURCE_BASE_VECTORS;
  // Canonical, distinct and in random order. Empty for QUERY_SOURCE_BASE_VECTORS.
  Matrix vectors;
};

// Draws at most `max_count` calibration queries from the query file or the live queries of `spec`,
// with memory for only that many. With fewer than kMinCalibrationQueryCount distinct queries, a
// build falls back to base vectors and a recalibration is FAILED_PRECONDITION. An invalid row or
// dimension is INVALID_ARGUMENT in a file, and is skipped among live queries, which may have been
// meant for another version.
absl::StatusOr<QuerySample> SampleQueries(const pb::BuildSpec& spec, size_t dimension,
                                          size_t max_count, ObjectStore& store);

}  // namespace flashvec
