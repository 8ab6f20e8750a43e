#include "build/stages/exact_neighbors.h"

#include <algorithm>
#include <cmath>
#include <string>
#include <utility>

#include "build/calibration/calibration.h"
#include "build/planning/build_layout.h"
#include "build/task/float_matrix.h"
#include "index/kernels/exact_search.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

size_t GetDepth(const TaskContext& context) {
  return GetGroundTruthDepth(context.spec().promise(), context.layout().vector_count());
}

// The number of sample rows among a query's first `depth` neighbors is binomial, plus one for a
// query that is itself in the sample. It reaches the result with a probability below 10^-9.
size_t GetBoundRank(size_t depth, uint64_t sample_count, uint64_t vector_count) {
  const double mean = static_cast<double>(depth * sample_count) / static_cast<double>(vector_count);
  return std::min(depth, static_cast<size_t>(mean + 6 * std::sqrt(mean)) + 8);
}

// Copies the task's queries from the real ones, or from `sample`, which repeats if it is too small.
absl::StatusOr<pb::QueryBlock> SelectQueries(const TaskContext& context,
                                             const VectorRecords& sample) {
  const uint32_t first_query = context.input().first_key();
  const uint32_t query_count = context.input().key_count();
  pb::QueryBlock block;
  if (context.layout().query_source() != pb::QUERY_SOURCE_BASE_VECTORS) {
    ASSIGN_OR_RETURN(const auto queries,
                     context.ReadMessage<pb::FloatMatrix>(pb::BLOB_QUERY_SAMPLE));
    *block.mutable_vectors() =
        ToFloatMatrix(ViewFloatMatrix(queries).SliceRows(first_query, query_count));
    return block;
  }
  std::vector<size_t> rows;
  for (uint32_t query = first_query; query < first_query + query_count; ++query) {
    rows.push_back(query % sample.ids.size());
    block.add_own_ids(sample.ids[rows.back()]);
  }
  *block.mutable_vectors() = ToFloatMatrix(GatherRows(sample.vectors, rows));
  return block;
}

}  // namespace

absl::Status RunBoundQueriesTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const VectorRecords sample, context.ReadVectors(pb::BLOB_CORE_SAMPLE));
  ASSIGN_OR_RETURN(pb::QueryBlock block, SelectQueries(context, sample));
  const uint64_t vector_count = context.layout().vector_count();
  const size_t rank = GetBoundRank(GetDepth(context), sample.ids.size(), vector_count);
  const size_t tie_count =
      GetBoundRank(GetDepth(context) + kMaxTieCount, sample.ids.size(), vector_count) - rank;
  const MatrixView queries = ViewFloatMatrix(block.vectors());
  const size_t step = std::max<size_t>(1, 1'000'000 / (rank + tie_count));
  for (size_t first = 0; first < queries.row_count(); first += step) {
    RETURN_IF_ERROR(context.CheckCancelled());
    ExactSearch search(context.spec().metric(),
                       queries.SliceRows(first, std::min(step, queries.row_count() - first)), rank,
                       tie_count);
    search.AddVectors(sample.vectors, sample.ids);
    for (std::vector<ExactNeighbor>& neighbors : std::move(search).Finish()) {
      const ExactNeighbor bound = KeepNearest(rank, tie_count, neighbors);
      block.add_bound_distances(bound.distance);
      block.add_bound_ids(bound.id);
    }
  }
  return context.WriteBlob(pb::BLOB_QUERY_BLOCK, context.input().first_key(),
                           block.SerializeAsString());
}

absl::StatusOr<NeighborCandidateWriter> NeighborCandidateWriter::Create(TaskContext& context) {
  NeighborCandidateWriter writer(context);
  ASSIGN_OR_RETURN(writer.blocks_, context.ReadMessages<pb::QueryBlock>(pb::BLOB_QUERY_BLOCK));
  return writer;
}

absl::Status NeighborCandidateWriter::AddBatch(const InputBatch& batch) {
  const BoundedSearch search(context_.spec().metric(), batch.canonical_vectors, batch.ids);
  for (size_t index = 0; index < blocks_.size(); ++index) {
    RETURN_IF_ERROR(context_.CheckCancelled());
    RETURN_IF_ERROR(SearchBlock(blocks_[index], index * kQueryBlockSize, search));
  }
  return absl::OkStatus();
}

absl::Status NeighborCandidateWriter::SearchBlock(const pb::QueryBlock& block, uint32_t first_query,
                                                  const BoundedSearch& search) {
  std::vector<ExactNeighbor> bounds;
  bounds.reserve(block.bound_ids().size());
  for (int index = 0; index < block.bound_ids().size(); ++index) {
    bounds.push_back({block.bound_distances(index), block.bound_ids(index)});
  }
  const GroundTruth candidates =
      search.Search(ViewFloatMatrix(block.vectors()), bounds, GetDepth(context_), kMaxTieCount);

  std::string payload;
  for (uint32_t index = 0; index < candidates.size(); ++index) {
    if (candidates[index].empty()) continue;
    const uint32_t query = first_query + index;
    payload.clear();
    AppendVarint(query, payload);
    for (const ExactNeighbor& neighbor : candidates[index]) {
      AppendValue(neighbor.distance, payload);
      AppendVarint(neighbor.id, payload);
    }
    RETURN_IF_ERROR(writer_.Add(GetNeighborKey(context_.layout(), query), payload));
  }
  return absl::OkStatus();
}

uint32_t GetNeighborKey(const pb::BuildLayout& layout, uint32_t query) {
  return query / layout.queries_per_task();
}

absl::StatusOr<GroundTruth> ReadExactNeighbors(const TaskContext& context) {
  const size_t depth = GetDepth(context);
  GroundTruth exact_neighbors(context.input().key_count());
  RETURN_IF_ERROR(context.ReadRecords(context.blobs().Find(pb::BLOB_NEIGHBORS), [&](Record record) {
    const uint64_t index = ConsumeVarint(record.payload) - context.input().first_key();
    // The last block of a round may end before the queries of its key do.
    if (index >= exact_neighbors.size()) return absl::OkStatus();
    std::vector<ExactNeighbor>& neighbors = exact_neighbors[index];
    while (!record.payload.empty()) {
      const auto distance = ConsumeValue<double>(record.payload);
      neighbors.push_back({distance, ConsumeVarint(record.payload)});
    }
    if (neighbors.size() > 2 * (depth + kMaxTieCount)) KeepNearest(depth, kMaxTieCount, neighbors);
    return absl::OkStatus();
  }));
  for (std::vector<ExactNeighbor>& neighbors : exact_neighbors) {
    KeepNearest(depth, kMaxTieCount, neighbors);
    std::ranges::sort(neighbors);
  }
  return exact_neighbors;
}

}  // namespace flashvec
