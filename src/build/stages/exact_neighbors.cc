#include "build/stages/exact_neighbors.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "build/calibration/calibration_rounds.h"
#include "build/planning/build_layout.h"
#include "build/stages/filter_sampler.h"
#include "build/task/float_matrix.h"
#include "index/kernels/exact_search.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

static_assert(kQueryBlockSize % kCalibrationBlockSize == 0);

// A sampled filter matches at least about this many rows.
constexpr size_t kMinFilterRowCount = 32;
// It is measured at the smallest k, and up to the k whose results lie among about this many nearest
// rows.
constexpr uint64_t kMaxFilterDepth = 320'000;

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

// `sample` has the eligible ones among `sample_count` rows. `output` is a QueryBlock or a
// SampledFilter.
template <typename Message>
void AppendBounds(const TaskContext& context, MatrixView queries, const VectorRecords& sample,
                  size_t sample_count, size_t depth, Message& output) {
  const uint64_t vector_count = context.layout().vector_count();
  const size_t rank = GetBoundRank(depth, sample_count, vector_count);
  const size_t tie_count = GetBoundRank(depth + kMaxTieCount, sample_count, vector_count) - rank;
  ExactSearch search(context.spec().metric(), queries, rank, tie_count);
  search.AddVectors(sample.vectors, sample.ids);
  for (std::vector<ExactNeighbor>& neighbors : std::move(search).FinishUnordered()) {
    const ExactNeighbor bound = KeepNearest(rank, tie_count, neighbors);
    output.add_bound_distances(bound.distance);
    output.add_bound_ids(bound.id);
  }
}

absl::Status AddSampledFilters(const TaskContext& context, const VectorRecords& sample,
                               pb::QueryBlock& block) {
  const pb::BuildLayout& layout = context.layout();
  const pb::RecallPromise& promise = context.spec().promise();
  KeyTable keys;
  const size_t vector_bytes = context.GetVectorFormat().payload_bytes();
  for (const std::string_view payload : sample.payloads) {
    keys.AppendRow(payload.substr(vector_bytes));
  }
  const FilterSampler sampler(keys);
  for (uint32_t offset = 0; offset < context.input().key_count(); offset += kQueriesPerFilter) {
    const uint32_t query = context.input().first_key() + offset;
    if (!HasSampledFilters(query, layout.query_count(), layout.vector_count())) continue;
    RETURN_IF_ERROR(context.CheckCancelled());
    const double share =
        ChooseFilterShare(promise.min_k(), layout.vector_count(), query / kQueriesPerFilter);
    for (const uint32_t kind : sampler.ListKinds()) {
      pb::SampledFilter filter = sampler.SampleFilter(kind, share, CombineHashes(query, kind));
      const std::vector<size_t> rows = keys.FindMatchingRows(filter);
      if (rows.size() * layout.vector_count() < kMinFilterRowCount * keys.row_count()) continue;
      filter.set_first_query(query);
      filter.set_max_k(std::clamp<uint64_t>(kMaxFilterDepth * rows.size() / keys.row_count(),
                                            promise.min_k(), promise.max_k()));
      VectorRecords eligible{.vectors = GatherRows(sample.vectors, rows)};
      for (const size_t row : rows) eligible.ids.push_back(sample.ids[row]);
      AppendBounds(context, ViewFloatMatrix(block.vectors()).SliceRows(offset, kQueriesPerFilter),
                   eligible, sample.ids.size(), filter.max_k() + 1, filter);
      *block.add_filters() = std::move(filter);
    }
  }
  return absl::OkStatus();
}

// `keys` and `search` are those of `batch`.
GroundTruth SearchEligibleRows(Metric metric, const InputBatch& batch, const KeyTable& keys,
                               const BoundedSearch& search, MatrixView queries,
                               const pb::SampledFilter& filter) {
  std::vector<ExactNeighbor> bounds(queries.row_count());
  for (int i = 0; i < std::ssize(bounds); ++i) {
    bounds[i] = {filter.bound_distances(i), filter.bound_ids(i)};
  }
  // In a large input few rows are within a bound, and in a small one most are within all.
  std::vector<std::optional<bool>> matches(batch.ids.size());
  GroundTruth candidates;
  for (const std::vector<uint32_t>& rows : search.FindCandidates(queries, bounds)) {
    const size_t query = candidates.size();
    std::vector<ExactNeighbor>& neighbors = candidates.emplace_back();
    for (const uint32_t row : rows) {
      if (!matches[row].has_value()) matches[row] = keys.MatchesRow(filter, row);
      if (matches[row] == false) continue;
      const ExactNeighbor neighbor{
          ComputeExactDistance(metric, queries.row(query), batch.canonical_vectors.row(row)),
          batch.ids[row]};
      if (neighbor <= bounds[query]) neighbors.push_back(neighbor);
    }
    KeepNearest(filter.max_k() + 1, kMaxTieCount, neighbors);
  }
  return candidates;
}

// The exact neighbors of one search, while their candidates are read.
struct NeighborList {
  size_t depth;
  std::vector<ExactNeighbor>* neighbors;
};

// By query and search index.
using NeighborLists = std::map<std::pair<uint64_t, uint64_t>, NeighborList>;

// Skips the candidates of searches that `lists` lacks.
absl::Status ReduceCandidates(const TaskContext& context, pb::BlobKind kind,
                              const NeighborLists& lists) {
  if (lists.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(context.ReadRecords(context.blobs().Find(kind), [&](Record record) {
    ASSIGN_OR_RETURN(const uint64_t query, ConsumeVarint(record.payload));
    ASSIGN_OR_RETURN(const uint64_t search_index, ConsumeVarint(record.payload));
    const auto list = lists.find({query, search_index});
    if (list == lists.end()) return absl::OkStatus();
    const auto [depth, neighbors] = list->second;
    while (!record.payload.empty()) {
      ASSIGN_OR_RETURN(const double distance, ConsumeValue<double>(record.payload));
      ASSIGN_OR_RETURN(const uint64_t id, ConsumeVarint(record.payload));
      neighbors->push_back({distance, id});
    }
    if (neighbors->size() > 2 * (depth + kMaxTieCount)) {
      KeepNearest(depth, kMaxTieCount, *neighbors);
    }
    return absl::OkStatus();
  }));
  for (const auto& [key, list] : lists) {
    KeepNearest(list.depth, kMaxTieCount, *list.neighbors);
    std::ranges::sort(*list.neighbors);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status BoundQueries(const TaskContext& context, const VectorRecords& sample,
                          pb::QueryBlock& block) {
  // Limits the memory of a search.
  constexpr size_t kBatchSize = kCalibrationBlockSize / 4;
  ASSIGN_OR_RETURN(const Denylist denylist,
                   Denylist::Read(context.store(), context.spec().denylist()));
  const auto allowed_sample = RemoveDeniedRows(denylist, sample.vectors, sample.ids);
  const MatrixView queries = ViewFloatMatrix(block.vectors());
  for (size_t first = 0; first < queries.row_count(); first += kBatchSize) {
    RETURN_IF_ERROR(context.CheckCancelled());
    const GroundTruthSpec spec = GetSpec(context, context.input().first_key() + first);
    AppendBounds(context,
                 queries.SliceRows(first, std::min(kBatchSize, queries.row_count() - first)),
                 spec.skips_denied_ids && allowed_sample ? *allowed_sample : sample,
                 sample.ids.size(), spec.depth, block);
  }
  return absl::OkStatus();
}

absl::Status RunBoundQueriesTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const VectorRecords sample, context.ReadVectors(pb::BLOB_CORE_SAMPLE));
  ASSIGN_OR_RETURN(pb::QueryBlock block, SelectQueries(context, sample));
  RETURN_IF_ERROR(BoundQueries(context, sample, block));
  RETURN_IF_ERROR(AddSampledFilters(context, sample, block));
  return context.WriteMessage(pb::BLOB_QUERY_BLOCK, context.input().first_key(), block);
}

absl::StatusOr<NeighborCandidateWriter> NeighborCandidateWriter::Create(TaskContext& context,
                                                                        pb::BlobKind kind) {
  NeighborCandidateWriter writer(context, kind);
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
  for (uint32_t query = context_.input().first_key(); query < context_.layout().query_count();
       query += kCalibrationBlockSize) {
    RETURN_IF_ERROR(context_.CheckCancelled());
    if (!allowed || !GetSpec(context_, query).skips_denied_ids) {
      RETURN_IF_ERROR(SearchQueries(query, search));
    } else if (allowed_search) {
      RETURN_IF_ERROR(SearchQueries(query, *allowed_search));
    }
  }
  return SearchFilters(batch, search);
}

absl::Status NeighborCandidateWriter::SearchQueries(uint32_t first_query,
                                                    const BoundedSearch& search) {
  const pb::QueryBlock& block =
      blocks_[(first_query - context_.input().first_key()) / kQueryBlockSize];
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

  for (uint32_t index = 0; index < candidates.size(); ++index) {
    RETURN_IF_ERROR(WriteCandidates(first_query + index, /*search_index=*/0, candidates[index]));
  }
  return absl::OkStatus();
}

absl::Status NeighborCandidateWriter::SearchFilters(const InputBatch& batch,
                                                    const BoundedSearch& search) {
  KeyTable keys;
  for (const std::string& tuple : batch.attribute_tuples) keys.AppendRow(tuple);
  for (const pb::QueryBlock& block : blocks_) {
    for (const pb::SampledFilter& filter : block.filters()) {
      RETURN_IF_ERROR(context_.CheckCancelled());
      const MatrixView queries =
          ViewFloatMatrix(block.vectors())
              .SliceRows(filter.first_query() % kQueryBlockSize, kQueriesPerFilter);
      const GroundTruth candidates =
          SearchEligibleRows(context_.spec().metric(), batch, keys, search, queries, filter);
      for (uint32_t i = 0; i < kQueriesPerFilter; ++i) {
        RETURN_IF_ERROR(
            WriteCandidates(filter.first_query() + i, filter.kind() + 1, candidates[i]));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status NeighborCandidateWriter::WriteCandidates(uint32_t query, uint32_t search_index,
                                                      std::span<const ExactNeighbor> candidates) {
  if (candidates.empty()) return absl::OkStatus();
  std::string payload;
  AppendVarint(query, payload);
  AppendVarint(search_index, payload);
  for (const ExactNeighbor& neighbor : candidates) {
    AppendValue(neighbor.distance, payload);
    AppendVarint(neighbor.id, payload);
  }
  return writer_.Add(GetNeighborKey(context_.layout(), query), payload);
}

uint32_t GetNeighborKey(const pb::BuildLayout& layout, uint32_t query) {
  return query / layout.queries_per_task();
}

absl::StatusOr<GroundTruth> ReadExactNeighbors(const TaskContext& context, pb::BlobKind kind) {
  const size_t depth = GetSpec(context, context.input().first_key()).depth;
  GroundTruth exact_neighbors(context.input().key_count());
  NeighborLists lists;
  for (uint32_t query = context.input().first_key(); auto& neighbors : exact_neighbors) {
    lists[{query++, 0}] = {depth, &neighbors};
  }
  RETURN_IF_ERROR(ReduceCandidates(context, kind, lists));
  return exact_neighbors;
}

absl::StatusOr<std::vector<std::vector<FilterCase>>> ReadFilterCases(
    const TaskContext& context, const pb::QueryBlock& block, const AttributeColumns& columns) {
  std::vector<std::vector<FilterCase>> cases_by_query(context.input().key_count());
  NeighborLists lists;
  for (uint32_t query = context.input().first_key(); auto& cases : cases_by_query) {
    for (const pb::SampledFilter& filter : block.filters()) {
      if (query - filter.first_query() >= kQueriesPerFilter) continue;
      cases.push_back({filter.kind(), CompileSampledFilter(columns, filter), filter.max_k()});
    }
    for (FilterCase& filter_case : cases) {
      lists[{query, filter_case.kind + 1}] = {filter_case.max_k + 1, &filter_case.exact_neighbors};
    }
    ++query;
  }
  RETURN_IF_ERROR(ReduceCandidates(context, pb::BLOB_NEIGHBORS, lists));
  return cases_by_query;
}

}  // namespace flashvec
