#include "serve/shard/written_row_searcher.h"

#include <algorithm>
#include <chrono>

namespace flashvec {
namespace {

// A longer search continues on a helper thread, and lets other computations run after each slice.
constexpr Duration kMaxInlineTime = std::chrono::milliseconds(2);
constexpr Duration kSliceTime = std::chrono::milliseconds(5);

}  // namespace

Task<absl::Status> WrittenRowSearcher::SearchRows(ShardScope scope, const RowSnapshot& rows,
                                                  const pb::ShardRequest& request,
                                                  const CodeFilter* filter,
                                                  std::vector<Neighbor>& results) {
  const auto is_eligible = [&request, filter](const WrittenRow& row) {
    return (filter == nullptr || filter->MatchesWrittenRow(row.id, row.GetTuple(), row.revision)) &&
           !std::ranges::binary_search(request.exclude_ids(), row.id);
  };
  std::vector<TagCondition> tag_conditions;
  if (filter != nullptr) {
    tag_conditions = CompileTagConditions(scope.data().codec().ToProto().attributes(), *filter);
  }
  const auto search = searches_.AcquireObject();
  search->Start(rows, {.metric = scope.data().codec().metric(),
                       .vector = request.query(),
                       .revision = request.revision(),
                       .k = request.limit(),
                       .max_distance = request.max_distance(),
                       .recall_target = scope.data().manifest().promise().target(),
                       .is_eligible = is_eligible,
                       .tag_conditions = std::move(tag_conditions)});
  const auto search_for = [&search](Duration duration) {
    const TimePoint end_time = Clock::now() + duration;
    while (!search->IsDone() && Clock::now() < end_time) search->ScanNextCells();
  };
  const auto search_slice = [&] { search_for(kSliceTime); };
  for (search_for(kMaxInlineTime); !search->IsDone();) {
    if (loop_.GetTime() >= scope.deadline) {
      co_return absl::DeadlineExceededError("the deadline passed in the search of written rows");
    }
    CO_RETURN_IF_ERROR(
        co_await offloader_.RunComputation(search_slice, scope.priority, scope.deadline));
  }
  search->AppendResults(results);
  co_return absl::OkStatus();
}

}  // namespace flashvec
