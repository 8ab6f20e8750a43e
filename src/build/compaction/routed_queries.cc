// A record has the scalars of a RoutedQueries::Query, its vector, and the varints of each list's
// partition and index.
#include "build/compaction/routed_queries.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "build/compaction/base_version.h"
#include "build/planning/build_layout.h"
#include "index/clustering/score_space.h"
#include "index/kernels/dense_kernels.h"
#include "index/kernels/exact_search.h"
#include "index/kernels/selection.h"
#include "storage/objects/store_index_source.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The sampled rows within `max_distance` of a query.
constexpr size_t kSampledResultCount = 64;
// The demand for a row falls from rank k / kRampRatio to rank k * kRampRatio.
constexpr double kRampRatio = 2;
constexpr size_t kQueriesPerBatch = 16;

}  // namespace

absl::Status AppendRoutedQueries(const TaskContext& context, const pb::VersionManifest& base,
                                 MatrixView sample, MatrixView queries, std::string& records) {
  if (queries.row_count() == 0) return absl::OkStatus();
  const uint32_t k = GetTypicalK(base);
  const auto ramp_end = kRampRatio * k;
  const double result_share = ramp_end / static_cast<double>(context.layout().vector_count());
  sample = sample.SliceRows(
      0, std::min(sample.row_count(),
                  kSampledResultCount + static_cast<size_t>(kSampledResultCount / result_share)));
  const auto last_rank =
      static_cast<size_t>(result_share * static_cast<double>(sample.row_count()));
  const auto first_rank =
      static_cast<size_t>(static_cast<double>(last_rank) * k / kRampRatio / ramp_end);
  const PackedVectors packed_sample(sample);
  ASSIGN_OR_RETURN(const ProbeModel model, ProbeModel::FromProto(base.probe_model()));
  ASSIGN_OR_RETURN(const auto source, StoreIndexSource::Open(context.store(), base,
                                                             GetListCacheBytes(context.spec())));
  LocalSearcher searcher = source->CreateSearcher();
  Selector selector;
  Matrix scores(kQueriesPerBatch, sample.row_count());
  std::string payload;
  for (size_t row = 0; row < queries.row_count(); ++row) {
    if (row % kQueriesPerBatch == 0) {
      RETURN_IF_ERROR(context.CheckCancelled());
      const size_t count = std::min(kQueriesPerBatch, queries.row_count() - row);
      ComputePairs(GetPairFunction(base.metric()), queries.SliceRows(row, count), packed_sample,
                   {scores.data(), count * sample.row_count()});
    }
    const std::span<const float> query = queries.row(row);
    const auto nearest = selector.SelectSmallest(scores.row(row % kQueriesPerBatch), last_rank + 1);
    const auto get_distance = [&](size_t rank) {
      return ComputeExactDistance(base.metric(), query,
                                  sample.row(nearest[std::min(rank, nearest.size() - 1)]));
    };
    payload.clear();
    AppendValue(get_distance(last_rank), payload);
    AppendValue(get_distance(last_rank) - get_distance(first_rank), payload);
    AppendArray(query, payload);
    ASSIGN_OR_RETURN(const auto lists, searcher.FindFirstLists(model, {.vector = query, .k = k}));
    for (const ListId list : lists) {
      AppendVarint(list.partition, payload);
      AppendVarint(list.index, payload);
    }
    AppendRecord({0, payload}, records);
  }
  return absl::OkStatus();
}

float RoutedQueries::Query::GetDemand(double distance) const {
  const double margin = max_distance - distance;
  return margin >= ramp_width ? 1 : static_cast<float>(margin / ramp_width);
}

absl::StatusOr<RoutedQueries> ReadRoutedQueries(const TaskContext& context,
                                                const pb::VersionManifest& base, BlobSpan blobs) {
  RoutedQueries routed{.vectors = Matrix(0, base.dimension())};
  // By partition.
  std::vector<uint32_t> first_indices(base.partitions_size(), UINT32_MAX);
  std::vector<uint32_t> indices;
  RETURN_IF_ERROR(context.ReadRecords(blobs, [&](Record record) {
    std::string_view& bytes = record.payload;
    RoutedQueries::Query& query = routed.queries.emplace_back();
    ASSIGN_OR_RETURN(query.max_distance, ConsumeValue<double>(bytes));
    ASSIGN_OR_RETURN(query.ramp_width, ConsumeValue<double>(bytes));
    ASSIGN_OR_RETURN(const auto components, ConsumeBytes(base.dimension() * sizeof(float), bytes));
    routed.vectors.AppendRow(*ByteReader(components).ReadArray<float>(base.dimension()));
    for (indices.clear(); !bytes.empty();) {
      ASSIGN_OR_RETURN(const uint32_t partition, ConsumeVarint(bytes));
      ASSIGN_OR_RETURN(const uint32_t index, ConsumeVarint(bytes));
      const uint32_t list_count = partition < first_indices.size()
                                      ? base.partitions(static_cast<int>(partition)).list_count()
                                      : 0;
      if (index >= list_count) return MakeMalformedRecordError("a query reads an unknown list");
      if (first_indices[partition] == UINT32_MAX) {
        first_indices[partition] = routed.list_ids.size();
        for (uint32_t i = 0; i < list_count; ++i) routed.list_ids.push_back({partition, i});
      }
      indices.push_back(first_indices[partition] + index);
    }
    if (indices.empty()) return absl::OkStatus();
    const RecordHandle handle = routed.arena.AllocateRecord(std::span(indices).size_bytes());
    auto* stored_indices = reinterpret_cast<uint32_t*>(routed.arena.GetRecord(handle));
    std::ranges::copy(indices, stored_indices);
    query.list_indices = {stored_indices, indices.size()};
    return absl::OkStatus();
  }));
  return routed;
}

}  // namespace flashvec
