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

constexpr uint32_t kTypicalK = 2000;
constexpr size_t kMaxQueryCount = 1 << 18;
// Routing a query costs as much as compacting about five rows.
constexpr size_t kMinRowsPerQuery = 12;
// The mean number of queries that have a row among their results.
constexpr size_t kQueriesPerRow = 64;
// With fewer, a query also stands for those around it, and so needs the rows of a larger k.
constexpr size_t kMinQueriesPerRow = 20;
// Beyond this multiple of its k, geometry chooses better copies.
constexpr size_t kMaxDemandKRatio = 3;
// Rows stand in for the queries that a log lacks. They are at least one in this many queries.
constexpr size_t kQueriesPerStandIn = 8;
// The sampled rows within `max_distance` of a query.
constexpr size_t kSampledResultCount = 64;
// The demand for a row falls from rank k / kRampRatio to rank k * kRampRatio.
constexpr double kRampRatio = 2;
constexpr size_t kQueriesPerBatch = 16;

uint32_t GetTypicalK(const pb::VersionManifest& base) {
  return std::clamp(kTypicalK, base.promise().min_k(), base.promise().max_k());
}

// The number of rows that each of `query_count` queries needs.
uint64_t GetDemandK(const pb::VersionManifest& base, uint64_t query_count) {
  return std::max<uint64_t>(GetTypicalK(base), kMinQueriesPerRow * base.vector_count() /
                                                   std::max<uint64_t>(query_count, 1));
}

bool AreEnoughQueries(const pb::VersionManifest& base, uint64_t query_count) {
  return query_count > 0 && GetDemandK(base, query_count) <= kMaxDemandKRatio * GetTypicalK(base);
}

// Ends a search at its first read.
class ReadRecorder final : public IndexSource {
 public:
  explicit ReadRecorder(IndexSource& source) : source_(source) {}

  absl::StatusOr<std::vector<const GroupBlock*>> GetGroupBlocks(
      std::span<const GroupId> groups) override {
    return source_.GetGroupBlocks(groups);
  }
  absl::StatusOr<std::vector<std::string_view>> GetLists(std::span<const ListId> ids) override {
    lists.assign(ids.begin(), ids.end());
    return absl::CancelledError();
  }

  std::vector<ListId> lists;

 private:
  IndexSource& source_;
};

}  // namespace

size_t CountDemandQueries(const pb::VersionManifest& base) {
  const size_t count =
      std::min<uint64_t>({kMaxQueryCount, base.vector_count() / kMinRowsPerQuery,
                          kQueriesPerRow * base.vector_count() / GetTypicalK(base)});
  return AreEnoughQueries(base, count) ? count : 0;
}

absl::Status RunRouteQueriesTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const auto base,
                   ReadManifest(context.store(), context.spec().rebuilt_manifest()));
  const uint32_t first_query = context.input().first_key();
  pb::QueryHashes trained;
  if (base.has_trained_queries()) {
    RETURN_IF_ERROR(ReadMessage(context.store(), base.trained_queries(), trained));
  }
  pb::QuantizedRows log;
  if (!log.ParseFromString(trained.vectors())) {
    return absl::DataLossError("the vectors of trained_queries are malformed");
  }
  ASSIGN_OR_RETURN(const VectorRecords sample, context.ReadVectors(pb::BLOB_CORE_SAMPLE));
  // The logged queries come first. Rows make up for a log that is too short.
  const size_t max_count = CountDemandQueries(base);
  const size_t logged_count =
      std::min<size_t>(log.scales_size(), max_count - max_count / kQueriesPerStandIn);
  const size_t min_count =
      std::min(max_count, kMinQueriesPerRow * base.vector_count() / GetTypicalK(base));
  const size_t query_count =
      std::min(logged_count + sample.ids.size(),
               std::max(min_count, logged_count + logged_count / (kQueriesPerStandIn - 1)));
  if (!AreEnoughQueries(base, query_count)) return absl::OkStatus();
  std::vector<uint32_t> logged_rows;
  std::vector<uint32_t> sampled_rows;
  const size_t end_query = std::min<size_t>(query_count, first_query + context.input().key_count());
  for (size_t query = first_query; query < end_query; ++query) {
    query < logged_count ? logged_rows.push_back(query)
                         : sampled_rows.push_back(query - logged_count);
  }
  ASSIGN_OR_RETURN(const IndexSpace space, GetIndexSpace(base));
  Matrix queries = space.MakeStandInQueries(GatherRows(sample.vectors, sampled_rows));
  for (const uint32_t row : logged_rows) {
    Matrix query = DecodeRows(log, {&row, 1});
    if (CanonicalizeVector(base.metric(), query.row(0)).ok()) queries.AppendRows(query);
  }
  std::string records;
  RETURN_IF_ERROR(AppendRoutedQueries(context, base, sample.vectors, queries, records,
                                      GetDemandK(base, query_count)));
  return context.WriteBlob(pb::BLOB_ROUTED_QUERIES, first_query, records);
}

absl::Status AppendRoutedQueries(const TaskContext& context, const pb::VersionManifest& base,
                                 MatrixView sample, MatrixView queries, std::string& records,
                                 uint64_t demand_k) {
  if (queries.row_count() == 0) return absl::OkStatus();
  const uint32_t k = GetTypicalK(base);
  const auto ramp_end = kRampRatio * static_cast<double>(std::max<uint64_t>(k, demand_k));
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
  ReadRecorder recorder(*source);
  LocalSearcher searcher = source->CreateSearcher(recorder);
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
    const absl::Status status = searcher.Search(model, {.vector = query, .k = k}).status();
    if (!absl::IsCancelled(status)) RETURN_IF_ERROR(status);
    for (const ListId list : std::exchange(recorder.lists, {})) {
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
