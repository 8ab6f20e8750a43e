// Ground truth for a benchmark that is given none.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/input_file.h"
#include "dataset/vector_reader.h"
#include "index/kernels/exact_neighbor.h"
#include "util/matrix.h"

namespace flashvec {

// The input of a build.
struct BaseVectors {
  // Files, directories or globs, in the order in which their rows are numbered.
  std::vector<InputFile> patterns;
  std::optional<InputFile> ids_file;
  VectorReaderOptions reader_options;
  // Sort all files by MakeNumericSortKey instead.
  bool has_numeric_file_order = false;
};

// Searches all of `base` by brute force, one block at a time, so memory does not grow with its
// size. `queries` need not be canonical. The result includes ties with the k-th neighbor.
absl::StatusOr<GroundTruth> ComputeExactNeighbors(const BaseVectors& base, MatrixView queries,
                                                  size_t k, size_t thread_count);

}  // namespace flashvec
