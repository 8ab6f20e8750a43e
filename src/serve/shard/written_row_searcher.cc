#include "serve/shard/written_row_searcher.h"

#include <algorithm>
#include <chrono>

#include <absl/log/check.h>

#include "index/attributes/attribute_tuple.h"
#include "index/scan/distance_reduction.h"
#include "serve/delta/version_delta.h"

namespace flashvec {
namespace {

// After kMaxInlineTime, a search continues on a helper thread, and lets other computations run
// after each slice.
constexpr Duration kSliceTime = std::chrono::milliseconds(5);
// An interactive search this close to its deadline stays on the serving thread, which would
// otherwise start queries with later deadlines. Under overload, they would share the core until few
// finished.
constexpr Duration kMaxInlineRemainingTime = std::chrono::milliseconds(20);

}  // namespace

std::optional<std::string_view> FindUpdatedKey(std::span<const ColumnUpdates> updates,
                                               uint32_t column_index, uint64_t id,
                                               uint64_t after_revision, uint64_t revision) {
  if (column_index >= updates.size() || updates[column_index].IsEmpty()) return std::nullopt;
  const ColumnUpdates& column = updates[column_index];
  return column.FindKey(column.latest_updates().FindValue(id), after_revision, revision);
}

std::string CreateResultTuple(uint64_t id, std::string_view row_tuple, uint64_t row_revision,
                              const pb::ShardRequest& request,
                              std::span<const ColumnUpdates> updates) {
  std::string tuple;
  for (const uint32_t column_index : request.attribute_columns()) {
    std::string_view keys = row_tuple;
    for (uint32_t i = 0; i < column_index; ++i) ConsumeKey(keys);
    const auto updated_key =
        FindUpdatedKey(updates, column_index, id, row_revision, request.revision());
    CHECK_OK(AppendKey(updated_key.value_or(ConsumeKey(keys)), tuple));
  }
  return tuple;
}

void AppendResults(WrittenRowResults source, WrittenRowResults& results) {
  results.rows.insert(results.rows.end(), source.rows.begin(), source.rows.end());
  const auto merge_maps = [](auto& source_map, auto& map) {
    if (map.size() < source_map.size()) map.swap(source_map);
    map.merge(source_map);
  };
  merge_maps(source.tuples, results.tuples);
  merge_maps(source.distance_reductions, results.distance_reductions);
}

Task<absl::Status> WrittenRowSearcher::SearchRows(ShardScope scope, const RowSnapshot& rows,
                                                  const pb::ShardRequest& request,
                                                  const CodeFilter* filter,
                                                  WrittenRowResults& results) {
  const auto is_eligible = [&request](const WrittenRow& row) {
    return !std::ranges::binary_search(request.exclude_ids(), row.id);
  };
  const auto search = searches_.AcquireObject();
  search->Start(rows, {.metric = scope.data().codec().metric(),
                       .vector = request.query(),
                       .revision = request.revision(),
                       .k = request.limit(),
                       .max_distance = request.max_distance(),
                       .recall_target = scope.data().manifest().promise().target(),
                       .is_eligible = is_eligible,
                       .filter = filter});
  const auto search_for = [&search](Duration duration) {
    const TimePoint end_time = Clock::now() + duration;
    while (!search->IsDone() && Clock::now() < end_time) search->ScanNextCells();
  };
  const auto search_slice = [&] { search_for(kSliceTime); };
  for (search_for(kMaxInlineTime); !search->IsDone();) {
    const Duration remaining_time = scope.deadline - loop_.GetTime();
    if (scope.priority == Priority::kInteractive && remaining_time <= kMaxInlineRemainingTime) {
      search_for(remaining_time);
      if (search->IsDone()) break;
      co_return absl::DeadlineExceededError("the deadline passed in the search of written rows");
    }
    CO_RETURN_IF_ERROR(
        co_await offloader_.RunComputation(search_slice, scope.priority, scope.deadline));
  }
  const Codec& codec = scope.data().codec();
  const RowReductionScorer scorer(codec, request.query(), request.request_vectors());
  // Concurrent searches share `results`.
  WrittenRowResults own_results;
  size_t tuple_bytes = 0;
  const auto add_result = [&](float distance, const WrittenRow& row) {
    own_results.rows.push_back({distance, row.id});
    if (!request.request_vectors().empty()) {
      own_results.distance_reductions[row.id] = scorer.ComputeReduction(row.GetVector(), distance);
    }
    if (request.attribute_columns().empty() || tuple_bytes > scope.max_tuple_bytes) return;
    tuple_bytes += (own_results.tuples[row.id] = CreateResultTuple(
                        row.id, row.GetTuple(), row.revision, request, scope.pinned.delta->updates))
                       .size();
  };
  const auto add_results = [&] { search->VisitResults(add_result); };
  const size_t row_count = std::min<size_t>(request.limit(), scope.pinned.delta->written_count);
  CO_RETURN_IF_ERROR(co_await offloader_.RunComputation(
      add_results, scope.priority, scope.deadline,
      EstimateWrittenRowTime(row_count, request.request_vectors_size() / codec.dimension()) +
          EstimateAttributeTime(codec, request.attribute_columns(), row_count)));
  CO_RETURN_IF_ERROR(scope.CheckTupleBytes(tuple_bytes));
  AppendResults(std::move(own_results), results);
  co_return absl::OkStatus();
}

}  // namespace flashvec
