// Ground truth for a benchmark that is given none.
#pragma once

#include <cstddef>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "flashvec/v1/search.pb.h"
#include "index/kernels/exact_neighbor.h"
#include "storage/objects/object_store.h"
#include "util/matrix.h"

namespace flashvec {

// Searches the original rows of a version by brute force, one block at a time, so memory does not
// grow with its size. `queries` have its dimension, and need not be canonical. The result includes
// ties with the k-th neighbor, and only rows that match `filter` and are not denied.
absl::StatusOr<GroundTruth> ComputeExactNeighbors(
    ObjectStore& store, const pb::VersionManifest& manifest, MatrixView queries, size_t k,
    size_t thread_count, const v1::Filter& filter = {},
    absl::FunctionRef<bool(uint64_t id)> is_denied = [](uint64_t) { return false; });

// The same search among the rows for which `is_eligible` is true.
absl::StatusOr<GroundTruth> SearchEligibleRows(
    ObjectStore& store, const pb::VersionManifest& manifest, MatrixView queries, size_t k,
    size_t thread_count,
    absl::FunctionRef<bool(uint64_t id, std::string_view attribute_tuple)> is_eligible);

}  // namespace flashvec
