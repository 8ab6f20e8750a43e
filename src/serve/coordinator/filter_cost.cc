#include "serve/coordinator/filter_cost.h"

#include <algorithm>
#include <chrono>

#include <absl/strings/str_format.h>

#include "util/random_id.h"

namespace flashvec {
namespace {

constexpr std::string_view kRemedies =
    "lower k, widen the filter, or build with --selective-attribute or from only these rows";

// Ranking a list takes about as long as reading this many bytes, unless the drives are slow.
constexpr size_t kBytesPerRankedList = 200;
constexpr Duration kMaxTimePerRankedList = std::chrono::nanoseconds(200);
// Long enough to keep all drives busy, and to make the latency of the first read negligible.
constexpr size_t kTimingScanBytes = size_t{4} << 20;

// Takes a random part of the largest local scan, since the same part would soon be in the cache.
std::optional<ShardTask> CreateTimingScan(const QueryPlan& plan, const Query& query) {
  const auto count_local_lists = [&query](const ShardTask* task) {
    return query.CreateScope(task->shard).route().local != nullptr ? task->lists.size() : 0;
  };
  const ShardTask* task = std::ranges::max(plan.tasks(), {}, count_local_lists);
  const size_t count = std::min(count_local_lists(task),
                                kTimingScanBytes / query.pinned.data().codec().list_bytes());
  if (count == 0) return std::nullopt;
  const auto lists =
      std::span(task->lists).subspan(GenerateRandomId() % (task->lists.size() - count + 1), count);
  return ShardTask{.shard = task->shard,
                   .lists = {lists.begin(), lists.end()},
                   .estimates_errors = task->estimates_errors,
                   .limit = 1,
                   .filter = task->filter};
}

}  // namespace

absl::Status CheckFilterCost(const QueryPlan& plan, ScanTimeEstimator& estimator, TimePoint now,
                             Query& query) {
  const size_t list_bytes = query.pinned.data().codec().list_bytes();
  const bool is_ranking = plan.step() == QueryPlan::Step::kScoreGroups;
  size_t list_count = is_ranking ? plan.filtered_ranking().width() : 0;
  if (plan.ExceedsRankingLimit()) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("the filter matches too few rows in the query's nearest %d lists; %s",
                        kMaxRankedListCount, kRemedies));
  }
  // The shards read in parallel.
  for (const ShardTask* task : plan.tasks()) list_count = std::max(list_count, task->lists.size());
  Duration time =
      estimator.EstimateTime(list_count * (is_ranking ? kBytesPerRankedList : list_bytes));
  if (is_ranking) time = std::min<Duration>(time, list_count * kMaxTimePerRankedList);
  const Duration remaining_time = query.deadline - now;
  if (time <= remaining_time) return absl::OkStatus();
  if (!is_ranking && remaining_time > Duration::zero() && estimator.RecordRefusal(now)) {
    query.timing_scan = CreateTimingScan(plan, query);
    // The nodes that would read the lists also check the deadline.
    if (!query.timing_scan) estimator = {};
  }
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the filter needs to %s %d lists, or about %.1f ms, but %.1f ms of the timeout remain; raise "
      "the timeout, %s",
      is_ranking ? "rank" : "read", list_count, 1e3 * ToSeconds(time),
      1e3 * std::max(0.0, ToSeconds(remaining_time)), kRemedies));
}

}  // namespace flashvec
