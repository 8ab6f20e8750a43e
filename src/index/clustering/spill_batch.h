// Batches of nearby vectors, each with the lists and training queries that can matter to it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "index/clustering/spill_inputs.h"
#include "index/clustering/spill_kernels.h"
#include "util/matrix.h"

namespace flashvec {

// The rows of a batch to score at a time. Each pass reads all candidates, which exceed the L2
// cache.
inline constexpr size_t kScoreTileSize = 16;

// ComputeByteScores of a query and a target, in either order, is their routing score: the squared
// distance, or the negated inner product with the unit-length query.
struct SpillBatch {
  // A subset of the lists or of the training queries of SpillInputs.
  struct Candidates {
    std::vector<uint32_t> indices;  // Into SpillInputs, ascending.
    std::vector<float> biases;
    ByteVectors vectors;
    BytePanels panels;
  };

  std::vector<uint32_t> rows;  // Of the partition's vectors.
  ByteVectors rows_as_queries;
  ByteVectors rows_as_targets;
  // Targets. They include the primary lists of `rows`.
  Candidates lists;
  // A query's bias is minus the end of its result ramp, so the targets that it may return have
  // negative scores.
  Candidates queries;
};

struct SpillBatchOptions {
  Metric metric = kL2;
  // Selects the rows that equal `phase` modulo `stride`.
  size_t stride = 1;
  size_t phase = 0;
  // Makes SpillBatch::queries targets: the sampled vectors that the rows, as queries, may return.
  bool queries_are_targets = false;
};

// Calls `visit` for batches that cover the selected `vectors`, those of the partition of `model`.
void ForEachSpillBatch(const SpillBatchOptions& options, const pb::PartitionModel& model,
                       const SpillInputs& inputs, MatrixView vectors,
                       absl::FunctionRef<void(const SpillBatch&)> visit);

}  // namespace flashvec
