// Finds the exact neighbors of the calibration queries in the assign stage's pass over the input.
//
// The top k of every task would be tasks x queries x k entries. Instead, each query first gets a
// bound from the core sample: the neighbor at the rank that the sample reaches, with near
// certainty, only beyond the query's true top k. All tasks together then send a small multiple of k
// candidates per query through the shuffle, whatever the order of the input.
//
// If the rows have attributes, some queries also get sampled filters, and the same for each.
#pragma once

#include <cstdint>
#include <vector>

#include <absl/status/statusor.h>

#include "build/calibration/filter_round.h"
#include "build/stages/snapshot.h"
#include "build/task/shuffle.h"
#include "build/task/task_context.h"
#include "catalog/denylist.h"
#include "index/kernels/bounded_search.h"
#include "index/kernels/exact_neighbor.h"

namespace flashvec {

// Adds the bounds of the queries of `block`, which start at the task's first key.
absl::Status BoundQueries(const TaskContext& context, const VectorRecords& sample,
                          pb::QueryBlock& block);

// Writes the BLOB_QUERY_BLOCK that starts at the task's first key.
absl::Status RunBoundQueriesTask(TaskContext& context);

// Writes the candidates for the task's query blocks, which start at its first key.
class NeighborCandidateWriter {
 public:
  // `context` must outlive the writer.
  static absl::StatusOr<NeighborCandidateWriter> Create(TaskContext& context,
                                                        pb::BlobKind kind = pb::BLOB_NEIGHBORS);

  absl::Status AddBatch(const InputBatch& batch);
  absl::Status Flush() { return writer_.Flush(); }

 private:
  NeighborCandidateWriter(TaskContext& context, pb::BlobKind kind)
      : context_(context), writer_(context, kind) {}

  // Searches for up to kCalibrationBlockSize queries.
  absl::Status SearchQueries(uint32_t first_query, const BoundedSearch& search);
  absl::Status SearchFilters(const InputBatch& batch, const BoundedSearch& search);
  // `search_index` is 0 without a filter, and otherwise the filter's kind plus 1.
  absl::Status WriteCandidates(uint32_t query, uint32_t search_index,
                               std::span<const ExactNeighbor> candidates);

  TaskContext& context_;
  ShuffleWriter writer_;
  std::vector<pb::QueryBlock> blocks_;
  Denylist denylist_;
};

// The key of the BLOB_NEIGHBORS that hold the candidates of `query`.
uint32_t GetNeighborKey(const pb::BuildLayout& layout, uint32_t query);

// Reduces the candidates of the queries that are the task's keys.
absl::StatusOr<GroundTruth> ReadExactNeighbors(const TaskContext& context,
                                               pb::BlobKind kind = pb::BLOB_NEIGHBORS);
// The same under their sampled filters, which are in `block`.
absl::StatusOr<std::vector<std::vector<FilterCase>>> ReadFilterCases(
    const TaskContext& context, const pb::QueryBlock& block, const AttributeColumns& columns);

}  // namespace flashvec
