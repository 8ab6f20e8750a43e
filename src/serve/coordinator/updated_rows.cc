#include "serve/coordinator/updated_rows.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "index/routing/centroid_kernels.h"
#include "index/scan/distance_reduction.h"
#include "serve/delta/version_delta.h"
#include "serve/shard/row_lookup.h"
#include "util/hash.h"
#include "util/prefetch.h"

namespace flashvec {
namespace {

constexpr Duration kCachingTimeout = std::chrono::seconds(5);
constexpr size_t kPrefetchDistance = 8;
constexpr size_t kMaxPrefetchedBytes = 8 * kCacheLineBytes;

Task<absl::Status> RunForRows(ShardSearcher& searcher, const Query& query, size_t row_count,
                              absl::FunctionRef<void()> computation) {
  return searcher.offloader().RunComputation(computation, query.priority, query.deadline,
                                             EstimateWrittenRowTime(row_count, /*vector_count=*/1));
}

bool IsRemoved(const Query& query, uint64_t id) {
  return query.pinned.delta->IsHidden(id) || query.pinned.index->denylist->Contains(id);
}

// `ids` are not denied.
Task<absl::Status> ReadRows(ShardSearcher& searcher, Query& query, std::span<const uint64_t> ids) {
  PinnedVersion built_version = query.pinned;
  built_version.delta = nullptr;
  const ShardScope scope = query.CreateScope(0);
  CO_ASSIGN_OR_RETURN(
      std::vector<std::optional<DecodedRow>> rows,
      co_await LookUpRows(searcher, {built_version, scope.shard, scope.deadline, scope.priority},
                          ids));
  const Codec& codec = scope.data().codec();
  for (size_t i = 0; i < ids.size(); ++i) {
    DecodedRow row = std::move(rows[i]).value_or(DecodedRow());
    if (!row.vector.empty()) {
      CO_RETURN_IF_ERROR(CanonicalizeVector(codec.metric(), row.vector));
      std::ranges::transform(row.vector, codec.ToProto().center(), row.vector.begin(),
                             std::minus<>());
    }
    UpdatedRows& updated = *query.updated_rows;
    updated.rows.push_back(updated.table->AddRow(ids[i], row.vector, row.tuple));
  }
  // Nearly every lookup reads one page.
  v1::SearchCost& cost = *query.response.mutable_cost();
  cost.set_drive_reads(cost.drive_reads() + ids.size());
  cost.set_drive_bytes_read(cost.drive_bytes_read() + ids.size() * codec.list_bytes());
  co_return absl::OkStatus();
}

// Returns those up to the `max_distance` of `request`, ascending and distinct.
std::vector<std::pair<Neighbor, const CachedRow*>> RankRows(Metric metric,
                                                            std::span<const CachedRow* const> rows,
                                                            const pb::ShardRequest& request) {
  const std::span<const float> vector = request.query();
  const size_t prefetched_bytes =
      std::min(sizeof(CachedRow) + vector.size_bytes(), kMaxPrefetchedBytes);
  const float distance_scale = metric == kCosine ? 0.5F : 1;
  std::vector<std::pair<Neighbor, const CachedRow*>> ranked_rows;
  for (size_t i = 0; i < rows.size(); ++i) {
    Prefetch(rows[std::min(i + kPrefetchDistance, rows.size() - 1)], prefetched_bytes);
    if (rows[i]->dimension == 0) continue;
    const float distance =
        distance_scale * ScorePair(GetPairFunction(metric), vector, rows[i]->GetVector());
    if (distance > request.max_distance()) continue;
    ranked_rows.push_back({{distance, rows[i]->id}, rows[i]});
  }
  std::ranges::sort(ranked_rows);
  ranked_rows.erase(std::ranges::unique(ranked_rows).begin(), ranked_rows.end());
  return ranked_rows;
}

}  // namespace

Task<absl::Status> LoadUpdatedRows(ShardSearcher& searcher, Query& query) {
  if (query.filter == nullptr || !query.filter->NeedsLookups() || query.updated_rows != nullptr) {
    co_return absl::OkStatus();
  }
  query.updated_rows = std::make_shared<UpdatedRows>(query.pinned.delta->row_cache->GetTable());
  UpdatedRows& updated = *query.updated_rows;
  std::vector<uint64_t> missing_ids;
  const auto find_cached_rows = [&] {
    const std::vector<uint64_t> ids =
        query.filter->ListLookupIds(query.pinned.data().codec().ToProto().attributes());
    missing_ids = updated.table->FindRows(ids, updated.rows);
    std::erase_if(missing_ids, [&query](uint64_t id) { return IsRemoved(query, id); });
    // Concurrent queries that lack the same rows read different ones first.
    const uint64_t seed = query.arrival_time.time_since_epoch().count();
    std::ranges::sort(missing_ids, {}, [seed](uint64_t id) { return MixBits(id ^ seed); });
    missing_ids.erase(std::ranges::unique(missing_ids).begin(), missing_ids.end());
  };
  CO_RETURN_IF_ERROR(
      co_await RunForRows(searcher, query, query.filter->lookup_count(), find_cached_rows));

  updated.lacks_rows = true;
  const size_t max_id_count = GetMaxLookupIdCount(query.pinned.data().codec());
  for (std::span<const uint64_t> rest = missing_ids; !rest.empty();) {
    const std::span batch = rest.first(std::min(rest.size(), max_id_count));
    rest = rest.subspan(batch.size());
    const std::vector<uint64_t> ids = updated.table->FindRows(batch, updated.rows);
    if (!ids.empty()) CO_RETURN_IF_ERROR(co_await ReadRows(searcher, query, ids));
  }
  updated.lacks_rows = false;
  co_return absl::OkStatus();
}

Task<> CacheUpdatedRows(ShardSearcher& searcher, Query query) {
  query.updated_rows = nullptr;
  query.priority = Priority::kBatch;
  query.deadline = searcher.context().loop.GetTime() + kCachingTimeout;
  (co_await LoadUpdatedRows(searcher, query)).IgnoreError();
}

Task<absl::Status> SearchUpdatedRows(ShardSearcher& searcher, const Query& query,
                                     const pb::ShardRequest& request, WrittenRowResults& results) {
  const std::vector<const CachedRow*>& rows = query.updated_rows->rows;
  std::vector<std::pair<Neighbor, const CachedRow*>> matches;
  const auto find_matches = [&] {
    matches = RankRows(query.pinned.data().codec().metric(), rows, request);
    if (matches.empty()) return;
    absl::flat_hash_set<uint64_t> ids;
    for (const auto& [neighbor, row] : matches) ids.insert(neighbor.id);
    for (const uint64_t id : query.request.exclude_ids()) ids.erase(id);
    size_t count = 0;
    for (size_t i = 0; i < matches.size() && count < request.limit(); ++i) {
      const CachedRow& row = *matches[i].second;
      if (ids.contains(row.id) && !IsRemoved(query, row.id) &&
          query.filter->MatchesOnlyByLookup(row.id, row.GetTuple())) {
        matches[count++] = matches[i];
      }
    }
    matches.resize(count);
  };
  CO_RETURN_IF_ERROR(co_await RunForRows(searcher, query, rows.size(), find_matches));
  const RowReductionScorer scorer(query.pinned.data().codec(), request.query(),
                                  request.request_vectors());
  const ShardScope scope = query.CreateScope(0);
  // Concurrent searches share `results`.
  WrittenRowResults own_results;
  size_t tuple_bytes = 0;
  const auto add_results = [&] {
    for (const auto& [neighbor, row] : matches) {
      own_results.rows.push_back(neighbor);
      if (!request.request_vectors().empty()) {
        own_results.distance_reductions[row->id] =
            scorer.ComputeReduction(row->GetVector(), neighbor.distance);
      }
      if (request.attribute_columns().empty() || tuple_bytes > scope.max_tuple_bytes) continue;
      tuple_bytes +=
          (own_results.tuples[row->id] = CreateResultTuple(
               row->id, row->GetTuple(), /*row_revision=*/0, request, query.pinned.delta->updates))
              .size();
    }
  };
  CO_RETURN_IF_ERROR(co_await searcher.offloader().RunComputation(
      add_results, query.priority, query.deadline,
      EstimateWrittenRowTime(matches.size(), query.request.vector_count()) +
          EstimateAttributeTime(scope.data().codec(), query.attribute_columns, matches.size())));
  CO_RETURN_IF_ERROR(scope.CheckTupleBytes(tuple_bytes));
  AppendResults(std::move(own_results), results);
  co_return absl::OkStatus();
}

}  // namespace flashvec
