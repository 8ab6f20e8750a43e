#include "serve/coordinator/written_rows.h"

#include <algorithm>
#include <utility>

#include <absl/strings/str_format.h>

#include "index/scan/tuple_vector.h"
#include "serve/coordinator/updated_rows.h"
#include "serve/delta/delta_follower.h"

namespace flashvec {
namespace {

// One denied row among this many does not noticeably lower the recall of the others.
constexpr size_t kRowsPerToleratedDenial = 20;

Task<absl::Status> SearchRemotely(PeerClient& peers, ShardScope scope,
                                  const pb::ShardRequest& request, WrittenRowResults& results,
                                  std::vector<MemberIndex>& members) {
  pb::ShardResponse response;
  const CallResult result =
      co_await peers.CallShard(scope, pb::NODE_METHOD_SEARCH_WRITTEN_ROWS, request, response);
  CO_RETURN_IF_ERROR(result.status);
  const bool has_reductions = !request.request_vectors().empty();
  if (response.distances_size() != response.ids_size() ||
      (has_reductions && response.distance_reductions_size() != response.ids_size())) {
    co_return absl::InternalError(absl::StrFormat(
        "shard %d returned %d ids, %d distances and %d distance_reductions", scope.shard,
        response.ids_size(), response.distances_size(), response.distance_reductions_size()));
  }
  TupleVector tuples;
  if (!request.attribute_columns().empty() &&
      (!tuples.ParseTuples(response.attribute_tuples(), request.attribute_columns_size()) ||
       std::cmp_not_equal(tuples.size(), response.ids_size()))) {
    co_return absl::InternalError(
        absl::StrFormat("shard %d returned malformed attribute_tuples", scope.shard));
  }
  members.push_back(result.node);
  for (int i = 0; i < response.ids_size(); ++i) {
    results.rows.push_back({response.distances(i), response.ids(i)});
    if (tuples.size() > 0) results.tuples[response.ids(i)] = tuples.GetTuple(i);
    if (!has_reductions) continue;
    results.distance_reductions[response.ids(i)] = response.distance_reductions(i);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> SearchAllShards(ShardSearcher& searcher, const Query& query,
                                   const pb::ShardRequest& request, WrittenRowResults& results,
                                   std::vector<MemberIndex>& members) {
  const DeltaSnapshot& delta = *query.pinned.delta;
  std::vector<Task<absl::Status>> searches;
  // The requests leave before the local work starts.
  for (uint32_t shard = 0; shard < query.pinned.version->shards.size(); ++shard) {
    if (!delta.has_sharded_rows[shard] || delta.shard_rows.contains(shard)) continue;
    searches.push_back(SearchRemotely(searcher.context().peers, query.CreateScope(shard), request,
                                      results, members));
  }
  const auto search_locally = [&](const RowSnapshot& snapshot) {
    if (snapshot.last_row == 0) return;
    searches.push_back(searcher.written_rows().SearchRows(query.CreateScope(0), snapshot, request,
                                                          query.filter.get(), results));
  };
  search_locally(delta.common_rows);
  for (const auto& [shard, snapshot] : delta.shard_rows) search_locally(snapshot);
  if (query.updated_rows != nullptr) {
    searches.push_back(SearchUpdatedRows(searcher, query, request, results));
  }
  return AwaitAll(std::move(searches));
}

}  // namespace

absl::Status PinRevision(Query& query) {
  PinnedVersion& pinned = query.pinned;
  if (pinned.version->delta != nullptr) {
    ASSIGN_OR_RETURN(pinned.delta, pinned.version->delta->PinSnapshot(query.request.min_revision(),
                                                                      query.GetMaxCatchUpWait()));
  }
  if (pinned.GetRevision() >= query.request.min_revision()) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrFormat("the node is at revision %d of index \"%s\", below min_revision %d",
                      pinned.GetRevision(), pinned.index->name, query.request.min_revision()));
}

WriteEffects GetWriteEffects(const Query& query) {
  const DeltaSnapshot* delta = query.pinned.delta.get();
  if (delta == nullptr) return {};
  const auto find_updated_key = [delta](uint32_t column_index, uint64_t id) {
    return FindUpdatedKey(delta->updates, column_index, id, /*after_revision=*/0, delta->revision);
  };
  // The search of the written rows also finds those that the filter looks up.
  const uint64_t min_written_count =
      query.filter != nullptr && query.filter->NeedsLookups() ? 1 : 0;
  return {.hidden_count = delta->hidden_count,
          .is_hidden = [&query](uint64_t id) { return query.hidden_ids.contains(id); },
          .written_count = std::max(delta->written_count, min_written_count),
          .find_updated_key = find_updated_key};
}

void RecordHiddenIds(const ShardTask& scan, Query& query) {
  const DeltaSnapshot* delta = query.pinned.delta.get();
  if (delta == nullptr || delta->hidden_count == 0) return;
  const std::vector<uint64_t> ids = delta->SelectHiddenIds(scan.result.ids);
  // In a sparse table, nearly every lookup ends at its first group.
  if (query.hidden_ids.empty()) query.hidden_ids.reserve(2 * ids.size());
  query.hidden_ids.insert(ids.begin(), ids.end());
}

// Another node may have another denylist, so the denied rows are removed here. If they are many,
// the search is repeated without them.
Task<absl::Status> FindWrittenRows(ShardSearcher& searcher, const Query& query,
                                   WrittenRowTask& task, std::vector<MemberIndex>& members) {
  const Denylist& denylist = *query.pinned.index->denylist;
  const size_t k = task.limit;
  pb::ShardRequest request = query.CreateShardRequest(task.vector);
  request.set_revision(query.pinned.delta->revision);
  const std::span<const float> center = query.pinned.data().codec().ToProto().center();
  const float offset =
      task.distance_origin.empty() ? ComputeDistance(kInnerProduct, center, request.query()) : 0;
  request.set_max_distance(task.max_distance - offset);
  std::vector<uint64_t> exclude_ids =
      query.pinned.delta->SelectHiddenIds(query.request.exclude_ids());
  std::vector<Neighbor>& rows = task.results.rows;
  for (size_t limit = k + std::min(denylist.size(), k / kRowsPerToleratedDenial);;
       limit = std::min(2 * limit, 2 * std::max<size_t>(k, kMaxK))) {
    std::ranges::sort(exclude_ids);
    request.mutable_exclude_ids()->Assign(exclude_ids.begin(), exclude_ids.end());
    request.set_limit(limit);
    rows.clear();
    CO_RETURN_IF_ERROR(co_await SearchAllShards(searcher, query, request, task.results, members));
    for (Neighbor& row : rows) row.distance += offset;
    const auto sort_rows = [&rows] { std::ranges::sort(rows); };
    CO_RETURN_IF_ERROR(co_await searcher.offloader().RunComputation(
        sort_rows, query.priority, query.deadline,
        EstimateWrittenRowTime(rows.size(), /*vector_count=*/0)));
    const bool is_truncated = rows.size() >= limit;
    if (is_truncated) rows.resize(limit);
    const size_t denied_count = std::erase_if(rows, [&](const Neighbor& row) {
      if (!denylist.Contains(row.id)) return false;
      exclude_ids.push_back(row.id);
      return true;
    });
    if ((rows.size() >= k || !is_truncated) &&
        denied_count <= 1 + rows.size() / kRowsPerToleratedDenial) {
      rows.resize(std::min(rows.size(), k));
      co_return absl::OkStatus();
    }
    if (searcher.context().loop.GetTime() >= query.deadline) {
      co_return absl::DeadlineExceededError("the deadline passed behind denied written rows");
    }
  }
}

}  // namespace flashvec
