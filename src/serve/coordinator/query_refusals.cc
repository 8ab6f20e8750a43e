#include "serve/coordinator/query_refusals.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <string>

#include <absl/strings/str_format.h>

#include "rpc/retryable.h"
#include "util/random_id.h"

namespace flashvec {
namespace {

// Ranking a list takes about as long as reading this many bytes, unless the drives are slow.
constexpr size_t kBytesPerRankedList = 200;
constexpr Duration kMaxTimePerRankedList = std::chrono::nanoseconds(200);
// Long enough to keep all drives busy, and to make the latency of the first read negligible.
constexpr size_t kTimingScanBytes = size_t{4} << 20;

// Takes a random part of the largest local scan, since the same part would soon be in the cache.
std::optional<ShardTask> CreateTimingScan(const RequestPlan& plan, const Query& query) {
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

CostCause FindCostCause(const v1::SearchRequest& request, size_t removed_count) {
  // Fewer removed ids hardly change the list count.
  if (!request.filter().conditions().empty() && removed_count <= request.k() / 4) {
    return {"the filter",
            "lower k, widen the filter, or build with --selective-attribute or from only these "
            "rows"};
  }
  if (removed_count == 0) {
    return {"the query", "lower k, or recalibrate with queries like this one"};
  }
  return {absl::StrFormat("after %d denied or excluded ids, the query", removed_count),
          "exclude fewer of its nearest ids, or build without the denied rows"};
}

absl::Status CheckRankingLimit(const RequestPlan& plan, const Query& query) {
  for (const QueryPlan* vector_plan : plan.active_plans()) {
    if (!vector_plan->planner().ExceedsRankingLimit()) continue;
    const CostCause cause = FindCostCause(query.request, vector_plan->planned_removed_count());
    return MarkNotRetryable(absl::ResourceExhaustedError(
        absl::StrFormat("%s needs more than the nearest %d lists for the recall target; %s",
                        cause.subject, kMaxRankedListCount, cause.remedies)));
  }
  return absl::OkStatus();
}

absl::Status CheckDepthLimit(const RequestPlan& plan, const Query& query) {
  if (!plan.exceeds_depth_limit()) return absl::OkStatus();
  return MarkNotRetryable(absl::ResourceExhaustedError(absl::StrFormat(
      "max_per_group = %d leaves %d of the nearest %d rows, fewer than k = %d; lower k or raise "
      "max_per_group",
      query.request.max_per_group(), plan.GetIds().size(), kMaxCappedDepth, query.request.k())));
}

absl::Status CheckEstimatedRecall(const RequestPlan& plan, const Query& query) {
  if (!plan.IsBelowTarget() || query.request.allow_below_target()) return absl::OkStatus();
  const pb::VersionManifest& manifest = query.pinned.data().manifest();
  std::string rows = "the nearest rows of this query";
  if (const size_t count = plan.CountRemovedIds(); count > query.request.k() / 4) {
    rows = absl::StrFormat("the rows behind %d denied or excluded ids", count);
  } else if (query.filter != nullptr) {
    rows = "the rows that the filter leaves";
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "the estimated recall is %.2f, below the target of %g: the codes of index \"%s\" are too "
      "coarse to rank %s; request a larger k, build with --encoding raw, or set allow_below_target "
      "to get a flagged answer",
      std::floor(100 * plan.EstimateRecall()) / 100, manifest.promise().target(), manifest.index(),
      rows));
}

absl::Status CheckFilterCost(const RequestPlan& plan, ScanTimeEstimator& estimator, TimePoint now,
                             Query& query) {
  const size_t list_bytes = query.pinned.data().codec().list_bytes();
  const bool is_ranking = plan.step() == QueryPlan::Step::kScoreGroups;
  size_t list_count = 0;
  size_t removed_count = 0;
  for (const QueryPlan* vector_plan : plan.active_plans()) {
    if (is_ranking) list_count += vector_plan->planner().filtered_ranking().width();
    removed_count = std::max(removed_count, vector_plan->planned_removed_count());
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
  const CostCause cause = FindCostCause(query.request, removed_count);
  return MarkNotRetryable(absl::ResourceExhaustedError(absl::StrFormat(
      "%s needs to %s %d lists, or about %.1f ms, but %.1f ms of the timeout remain; raise the "
      "timeout, %s",
      cause.subject, is_ranking ? "rank" : "read", list_count, 1e3 * ToSeconds(time),
      1e3 * std::max(0.0, ToSeconds(remaining_time)), cause.remedies)));
}

}  // namespace flashvec
