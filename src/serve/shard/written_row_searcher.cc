#include "serve/shard/written_row_searcher.h"

#include <algorithm>
#include <chrono>

#include <absl/log/check.h>

#include "index/attributes/attribute_tuple.h"
#include "index/scan/distance_reduction.h"
#include "serve/delta/version_delta.h"

namespace flashvec {
namespace {

// A longer search continues on a helper thread, and lets other computations run after each slice.
constexpr Duration kMaxInlineTime = std::chrono::milliseconds(2);
constexpr Duration kSliceTime = std::chrono::milliseconds(5);
// A search this close to its deadline stays on the serving thread, which would otherwise start
// queries with later deadlines. Under overload, they would share the core until few finished.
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
    if (remaining_time <= kMaxInlineRemainingTime) {
      search_for(remaining_time);
      if (search->IsDone()) break;
      co_return absl::DeadlineExceededError("the deadline passed in the search of written rows");
    }
    CO_RETURN_IF_ERROR(
        co_await offloader_.RunComputation(search_slice, scope.priority, scope.deadline));
  }
  const RowReductionScorer scorer(scope.data().codec(), request.query(), request.request_vectors());
  search->VisitResults([&](float distance, const WrittenRow& row) {
    results.rows.push_back({distance, row.id});
    if (!request.request_vectors().empty()) {
      results.distance_reductions[row.id] = scorer.ComputeReduction(row.GetVector(), distance);
    }
    if (request.attribute_columns().empty()) return;
    results.tuples[row.id] = CreateResultTuple(row.id, row.GetTuple(), row.revision, request,
                                               scope.pinned.delta->updates);
  });
  co_return absl::OkStatus();
}

}  // namespace flashvec
