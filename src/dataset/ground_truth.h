// Reads the exact nearest neighbors of queries from a file.
#pragma once

#include <absl/status/statusor.h>

#include "dataset/input_file.h"
#include "index/kernels/exact_neighbor.h"

namespace flashvec {

// The big-ann-benchmarks layout: uint32 n, uint32 k, n*k ids, n*k float32 distances. Ids are
// uint32, or uint64; the file size tells which. Recall depends only on the
// order and equality of distances, so they may be in any unit, and similarities may descend.
absl::StatusOr<GroundTruth> ReadGroundTruth(const InputFile& file);

}  // namespace flashvec
