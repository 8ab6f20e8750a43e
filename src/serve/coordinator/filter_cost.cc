#include "serve/coordinator/filter_cost.h"

#include <algorithm>
#include <chrono>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

constexpr std::string_view kRemedies =
    "lower k, widen the filter, or build with --selective-attribute or from only these rows";

// Ranking a list takes about as long as reading this many bytes, unless the drives are slow.
constexpr size_t kBytesPerRankedList = 200;
constexpr Duration kMaxTimePerRankedList = std::chrono::nanoseconds(200);

}  // namespace

absl::Status CheckFilterCost(const QueryPlan& plan, size_t list_bytes, ScanTimeEstimator& estimator,
                             TimePoint now, TimePoint deadline) {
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
  const Duration remaining_time = deadline - now;
  if (time <= remaining_time) return absl::OkStatus();
  if (remaining_time > Duration::zero()) estimator.RecordRefusal(now);
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the filter needs to %s %d lists, or about %.1f ms, but %.1f ms of the timeout remain; raise "
      "the timeout, %s",
      is_ranking ? "rank" : "read", list_count, 1e3 * ToSeconds(time),
      1e3 * std::max(0.0, ToSeconds(remaining_time)), kRemedies));
}

}  // namespace flashvec
