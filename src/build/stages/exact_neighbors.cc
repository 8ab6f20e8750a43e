#include "build/stages/exact_neighbors.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>
#include <utility>

#include "build/calibration/calibration_rounds.h"
#include "build/planning/build_layout.h"
#include "build/task/float_matrix.h"
#include "index/kernels/exact_search.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

static_assert(kQueryBlockSize % kCalibrationBlockSize == 0);

GroundTruthSpec GetSpec(const TaskContext& context, size_t query) {
  return GetGroundTruthSpec(context.spec().promise(), query, context.layout().query_count(),
                            context.layout().vector_count());
}

// Returns nothing if no id is denied.
std::optional<VectorRecords> RemoveDeniedRows(const Denylist& denylist, MatrixView vectors,
                                              std::span<const uint64_t> ids) {
  std::vector<size_t> rows;
  VectorRecords allowed;
  for (size_t row = 0; row < ids.size(); ++row) {
    if (denylist.Contains(ids[row])) continue;
    rows.push_back(row);
    allowed.ids.push_back(ids[row]);
  }
  if (rows.size() == ids.size()) return std::nullopt;
  allowed.vectors = GatherRows(vectors, rows);
  return allowed;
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
    const auto first_weight = queries.row_weights().begin() + first_query;
    block.mutable_weights()->Assign(first_weight, first_weight + query_count);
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

void AppendBounds(Metric metric, MatrixView queries, const VectorRecords& sample, size_t rank,
                  size_t tie_count, pb::QueryBlock& block) {
  ExactSearch search(metric, queries, rank, tie_count);
  search.AddVectors(sample.vectors, sample.ids);
  for (std::vector<ExactNeighbor>& neighbors : std::move(search).FinishUnordered()) {
    const ExactNeighbor bound = KeepNearest(rank, tie_count, neighbors);
    block.add_bound_distances(bound.distance);
    block.add_bound_ids(bound.id);
  }
}

}  // namespace

absl::Status RunBoundQueriesTask(TaskContext& context) {
  // Limits the memory of a search.
  constexpr size_t kBatchSize = kCalibrationBlockSize / 4;
  ASSIGN_OR_RETURN(const VectorRecords sample, context.ReadVectors(pb::BLOB_CORE_SAMPLE));
  ASSIGN_OR_RETURN(const Denylist denylist,
                   Denylist::Read(context.store(), context.spec().denylist()));
  const auto allowed_sample = RemoveDeniedRows(denylist, sample.vectors, sample.ids);
  ASSIGN_OR_RETURN(pb::QueryBlock block, SelectQueries(context, sample));
  const MatrixView queries = ViewFloatMatrix(block.vectors());
  const uint64_t vector_count = context.layout().vector_count();
  for (size_t first = 0; first < queries.row_count(); first += kBatchSize) {
    RETURN_IF_ERROR(context.CheckCancelled());
    const GroundTruthSpec spec = GetSpec(context, context.input().first_key() + first);
    const size_t rank = GetBoundRank(spec.depth, sample.ids.size(), vector_count);
    AppendBounds(context.spec().metric(),
                 queries.SliceRows(first, std::min(kBatchSize, queries.row_count() - first)),
                 spec.skips_denied_ids && allowed_sample ? *allowed_sample : sample, rank,
                 GetBoundRank(spec.depth + kMaxTieCount, sample.ids.size(), vector_count) - rank,
                 block);
  }
  return context.WriteMessage(pb::BLOB_QUERY_BLOCK, context.input().first_key(), block);
}

absl::StatusOr<NeighborCandidateWriter> NeighborCandidateWriter::Create(TaskContext& context) {
  NeighborCandidateWriter writer(context);
  ASSIGN_OR_RETURN(writer.blocks_, context.ReadMessages<pb::QueryBlock>(pb::BLOB_QUERY_BLOCK));
  ASSIGN_OR_RETURN(writer.denylist_, Denylist::Read(context.store(), context.spec().denylist()));
  return writer;
}

absl::Status NeighborCandidateWriter::AddBatch(const InputBatch& batch) {
  const BoundedSearch search(context_.spec().metric(), batch.canonical_vectors, batch.ids);
  const auto allowed = RemoveDeniedRows(denylist_, batch.canonical_vectors, batch.ids);
  std::optional<BoundedSearch> allowed_search;
  if (allowed && !allowed->ids.empty()) {
    allowed_search.emplace(context_.spec().metric(), allowed->vectors, allowed->ids);
  }
  for (uint32_t query = 0; query < context_.layout().query_count();
       query += kCalibrationBlockSize) {
    RETURN_IF_ERROR(context_.CheckCancelled());
    if (!allowed || !GetSpec(context_, query).skips_denied_ids) {
      RETURN_IF_ERROR(SearchQueries(query, search));
    } else if (allowed_search) {
      RETURN_IF_ERROR(SearchQueries(query, *allowed_search));
    }
  }
  return absl::OkStatus();
}

absl::Status NeighborCandidateWriter::SearchQueries(uint32_t first_query,
                                                    const BoundedSearch& search) {
  const pb::QueryBlock& block = blocks_[first_query / kQueryBlockSize];
  const int begin = first_query % kQueryBlockSize;
  const int end = std::min<int>(block.bound_ids_size(), begin + kCalibrationBlockSize);
  std::vector<ExactNeighbor> bounds;
  bounds.reserve(end - begin);
  for (int index = begin; index < end; ++index) {
    bounds.push_back({block.bound_distances(index), block.bound_ids(index)});
  }
  const GroundTruth candidates =
      search.Search(ViewFloatMatrix(block.vectors()).SliceRows(begin, bounds.size()), bounds,
                    GetSpec(context_, first_query).depth, kMaxTieCount);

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
  const size_t depth = GetSpec(context, context.input().first_key()).depth;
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
