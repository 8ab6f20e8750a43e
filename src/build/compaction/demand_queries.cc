#include "build/compaction/demand_queries.h"

#include <algorithm>
#include <numbers>
#include <utility>
#include <vector>

#include "build/compaction/base_version.h"
#include "build/planning/build_layout.h"
#include "index/clustering/row_demand.h"
#include "index/clustering/score_space.h"
#include "index/kernels/exact_search.h"
#include "index/routing/cell_geometry.h"
#include "storage/objects/store_index_source.h"
#include "storage/objects/version_files.h"
#include "util/portable_math.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kMaxQueryCount = 1 << 18;
// Routing a query costs as much as compacting about five rows.
constexpr size_t kMinRowsPerQuery = 12;
// The mean number of queries that have a row among their k results: below the first, geometry
// chooses better copies. Rows make up for a log that gives less than the second.
constexpr size_t kMinQueriesPerRow = 7;
constexpr size_t kPreferredQueriesPerRow = 40;
// The copies of a row overfit fewer queries. Each query then also stands for those around it, and
// so needs the rows of a larger k.
constexpr double kMinNeedsPerRow = 180;
// Rows stand in for the queries that a log lacks. They are at least one in this many queries.
constexpr size_t kQueriesPerStandIn = 8;
// The end of a result ramp, relative to k, and the ends of a read ramp, relative to the lists that
// the query reads. They are about those of a build.
constexpr double kResultRampRatio = 2.3;
constexpr double kReadRampStart = 0.14;
constexpr double kReadRampEnd = 5;
// The sampled rows among the results that a query needs.
constexpr size_t kSampledResultCount = 48;
// In a small index, a query that needed everything would not tell the lists apart.
constexpr double kMaxNeededShare = 0.125;
// The scores of fewer lists do not determine a ramp.
constexpr size_t kMinRankedListCount = 16;

bool AreEnoughQueries(const pb::VersionManifest& base, uint64_t query_count) {
  return query_count > 0 &&
         query_count * GetTypicalK(base) >= kMinQueriesPerRow * base.vector_count();
}

// Extends `scores`, the best ones in ascending order, to the ranks `start_rank` and `end_rank`.
// Scores grow with the logarithm of the rank, so their mean is that at 1 / e of the last rank.
void AddRamp(std::span<const float> scores, double start_rank, double end_rank,
             pb::ScoreRamps& ramps) {
  const auto count = static_cast<double>(scores.size());
  double gap_sum = 0;
  for (const float score : scores) gap_sum += scores.back() - score;
  const auto get_score = [&](double rank) {
    return static_cast<float>(scores.back() +
                              gap_sum / count * std::numbers::ln2 * PortableLog2(rank / count));
  };
  ramps.add_starts(get_score(start_rank));
  ramps.add_ends(get_score(end_rank));
}

// `sample` has routed rows, and `queries` are routing queries. Each needs `needed_share` of all
// rows.
void AddResultRamps(Metric metric, MatrixView sample, MatrixView queries, double needed_share,
                    pb::TrainingQueries& result) {
  const ScoreSpace space(metric, ComputeCenter(sample));
  ByteVectors targets;
  space.AppendTargets(sample, targets);
  ByteVectors probes;
  space.AppendQueries(queries, probes);
  const double end_rank = needed_share * static_cast<double>(sample.row_count());
  const size_t count = std::max<size_t>(end_rank, 4);
  std::vector<float> scores;
  // Within a tight cluster, the scores of the scanner are mostly noise.
  const auto add_ramp = [&](size_t query, std::span<const Match> matches) {
    scores.clear();
    for (const Match& match : matches) {
      scores.push_back(static_cast<float>(ComputeExactDistance(
          metric == kInnerProduct ? metric : kL2, queries.row(query), sample.row(match.index))));
    }
    std::ranges::sort(scores);
    scores.resize(std::min(scores.size(), count));
    AddRamp(scores, end_rank * kResultRampStart / kResultRampEnd, end_rank,
            *result.mutable_result_ramps());
  };
  ByteScanner(targets).FindBest(probes, MakeIndexRange(probes.size()), 2 * count, add_ramp);
}

// Also sets the difficulty of each of the canonical `queries`, to the number of its lists.
absl::Status AddReadRamps(const TaskContext& context, const pb::VersionManifest& base,
                          const IndexSpace& space, MatrixView queries,
                          pb::TrainingQueries& result) {
  ASSIGN_OR_RETURN(const ProbeModel model, ProbeModel::FromProto(base.probe_model()));
  ASSIGN_OR_RETURN(const auto source, StoreIndexSource::Open(context.store(), base,
                                                             GetListCacheBytes(context.spec())));
  LocalSearcher searcher = source->CreateSearcher();
  std::vector<GroupId> groups;
  std::vector<ScoredList> lists;
  std::vector<float> scores;
  std::vector<float> buffer;
  for (size_t row = 0; row < queries.row_count(); ++row) {
    RETURN_IF_ERROR(context.CheckCancelled());
    const std::span<const float> query = queries.row(row);
    ASSIGN_OR_RETURN(const auto read_lists,
                     searcher.FindFirstLists(model, {.vector = query, .k = GetTypicalK(base)}));
    groups.clear();
    for (const ScoredGroup& group : searcher.ranked_groups()) groups.push_back(group.id);
    ASSIGN_OR_RETURN(const auto blocks, source->GetGroupBlocks(groups));
    // Without the redundancy penalty, which the choice of copies does not model.
    ScoreGroups(base.metric(), space.MapQuery(query, buffer), blocks,
                std::max(read_lists.size(), kMinRankedListCount), lists);
    if (lists.empty()) lists.emplace_back();
    scores.clear();
    for (const ScoredList& list : lists) scores.push_back(list.score);
    const auto read_count = static_cast<double>(std::max<size_t>(read_lists.size(), 1));
    AddRamp(scores, kReadRampStart * read_count, kReadRampEnd * read_count,
            *result.mutable_read_ramps());
    result.add_difficulties(static_cast<float>(read_count));
    result.add_route_partitions(lists[0].id.partition);
  }
  return absl::OkStatus();
}

}  // namespace

size_t CountDemandQueries(const pb::VersionManifest& base) {
  const size_t count = std::min<uint64_t>(kMaxQueryCount, base.vector_count() / kMinRowsPerQuery);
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
      std::min(max_count, kPreferredQueriesPerRow * base.vector_count() / GetTypicalK(base));
  // Without real queries, the first rows of the sample are those of the recall gate, which must be
  // unseen. Stand-ins are therefore the last ones.
  const size_t reserved_count =
      context.layout().query_source() == pb::QUERY_SOURCE_BASE_VECTORS
          ? std::min<size_t>(context.layout().query_count(), sample.ids.size())
          : 0;
  const size_t query_count =
      std::min(logged_count + sample.ids.size() - reserved_count,
               std::max(min_count, logged_count + logged_count / (kQueriesPerStandIn - 1)));
  if (!AreEnoughQueries(base, query_count)) return absl::OkStatus();
  std::vector<uint32_t> logged_rows;
  std::vector<uint32_t> sampled_rows;
  const size_t end_query = std::min<size_t>(query_count, first_query + context.input().key_count());
  for (size_t query = first_query; query < end_query; ++query) {
    query < logged_count ? logged_rows.push_back(query)
                         : sampled_rows.push_back(sample.ids.size() - 1 - (query - logged_count));
  }
  ASSIGN_OR_RETURN(const IndexSpace space, GetIndexSpace(base));
  Matrix queries = space.MakeStandInQueries(GatherRows(sample.vectors, sampled_rows));
  for (const uint32_t row : logged_rows) {
    Matrix query = DecodeRows(log, {&row, 1});
    if (CanonicalizeVector(base.metric(), query.row(0)).ok()) queries.AppendRows(query);
  }
  if (queries.row_count() == 0) return absl::OkStatus();
  const Matrix routing_queries = MakeRoutingQueries(base.metric(), space.MapQueries(queries));
  pb::TrainingQueries result;
  *result.mutable_vectors() = QuantizeRows(routing_queries);
  const double needed_share =
      std::min(kMaxNeededShare, std::max(kResultRampRatio * GetTypicalK(base) /
                                             static_cast<double>(context.layout().vector_count()),
                                         kMinNeedsPerRow / static_cast<double>(query_count)));
  const size_t sample_size =
      std::min(sample.ids.size(), static_cast<size_t>(kSampledResultCount / needed_share));
  AddResultRamps(base.metric(),
                 space.MapRoutedRows(sample.vectors.view().SliceRows(0, sample_size)),
                 routing_queries, needed_share, result);
  // Each row then has a mean demand of 1.
  result.mutable_weights()->Resize(
      static_cast<int>(queries.row_count()),
      static_cast<float>(2 / (needed_share * static_cast<double>(query_count))));
  RETURN_IF_ERROR(AddReadRamps(context, base, space, queries, result));
  return context.WriteMessage(pb::BLOB_TRAINING_QUERIES, first_query, result);
}

absl::StatusOr<ReceivedQueries> ReadDemandQueries(const TaskContext& context) {
  ASSIGN_OR_RETURN(auto parts,
                   context.ReadMessages<pb::TrainingQueries>(pb::BLOB_TRAINING_QUERIES));
  ReceivedQueries received(context.spec().worker_memory_bytes());
  for (uint32_t index = 0; pb::TrainingQueries& part : parts) {
    RETURN_IF_ERROR(
        RequireConsistentMessage(part, part.difficulties_size() == part.weights_size()));
    pb::QuerySubset subset;
    subset.set_owner(index++);
    subset.set_result_count(part.weights_size());
    *subset.mutable_queries() = std::move(part);
    received.Add(std::move(subset));
  }
  return received;
}

}  // namespace flashvec
