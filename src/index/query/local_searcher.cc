#include "index/query/local_searcher.h"

#include <algorithm>
#include <utility>

#include "index/query/request_plan.h"
#include "index/query/shared_lists.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Bounds the memory that the source must hold at once.
constexpr size_t kListsPerFetch = 2048;

}  // namespace

absl::StatusOr<LocalAnswer> LocalSearcher::Search(const ProbeModel& model, const QuerySpec& query) {
  StartPlan(model, query);
  return RunPlan();
}

absl::StatusOr<std::vector<ListId>> LocalSearcher::FindFirstLists(const ProbeModel& model,
                                                                  const QuerySpec& query) {
  std::vector<ListId> lists;
  for (StartPlan(model, query); plan_.step() == QueryPlan::Step::kScoreGroups; plan_.Advance()) {
    if (plan_.planner().ExceedsRankingLimit()) return lists;
    RETURN_IF_ERROR(RunTasks(plan_.step(), plan_.tasks()));
  }
  for (ShardTask* task : plan_.tasks()) {
    RETURN_IF_ERROR(SelectDeferredLists(*task));
    lists.insert(lists.end(), task->lists.begin(), task->lists.end());
  }
  return lists;
}

absl::StatusOr<std::vector<ScoredList>> LocalSearcher::FindCandidates(
    const ProbeModel& fixed_model, std::span<const float> query) {
  StartPlan(fixed_model, {.vector = query, .k = 1});
  for (ShardTask* task : plan_.tasks()) RETURN_IF_ERROR(RunScoreTask(*task));
  plan_.Advance();
  const std::span<const ScoredList> candidates = plan_.planner().ranking().candidates();
  return std::vector(candidates.begin(), candidates.end());
}

absl::StatusOr<const FilteredRanking*> LocalSearcher::RankFilteredLists(const ProbeModel& model,
                                                                        const QuerySpec& query) {
  for (StartPlan(model, query); plan_.step() == QueryPlan::Step::kScoreGroups; plan_.Advance()) {
    if (plan_.planner().ExceedsRankingLimit()) return nullptr;
    for (ShardTask* task : plan_.tasks()) RETURN_IF_ERROR(RunScoreTask(*task));
  }
  return &plan_.planner().filtered_ranking();
}

absl::StatusOr<LocalAnswer> LocalSearcher::SearchLists(const QuerySpec& query,
                                                       std::span<const ScoredList> lists) {
  if (lists.empty()) return absl::FailedPreconditionError("lists is empty");
  plan_.StartWithLists(routing_, query, lists);
  return RunPlan();
}

absl::StatusOr<size_t> LocalSearcher::RunRequest(const ProbeModel& model, RequestSpec request,
                                                 RequestPlan& plan) {
  const RoutingData routing = PrepareQuery(model, request.query);
  size_t list_count = 0;
  for (plan.Start(routing, std::move(request)); plan.step() != QueryPlan::Step::kDone;
       plan.Advance()) {
    RETURN_IF_ERROR(RunTasks(plan.step(), plan.tasks()));
    list_count += SharedLists(plan.tasks()).ids().size();
  }
  return list_count;
}

void LocalSearcher::StartPlan(const ProbeModel& model, const QuerySpec& query) {
  plan_.Start(PrepareQuery(model, query), query);
}

RoutingData LocalSearcher::PrepareQuery(const ProbeModel& model, const QuerySpec& query) {
  RoutingData routing = routing_;
  routing.probe_model = &model;
  redundancy_penalty_ = model.proto().redundancy_penalty();
  // Another filter may have had the same address.
  if (query.filter != nullptr) {
    for (ResumableScan& scan : scans_) scan.limit = 0;
  }
  return routing;
}

absl::StatusOr<LocalAnswer> LocalSearcher::RunPlan() {
  for (; plan_.step() != QueryPlan::Step::kDone; plan_.Advance()) {
    if (plan_.planner().ExceedsRankingLimit()) return LocalAnswer{.is_refused = true};
    RETURN_IF_ERROR(RunTasks(plan_.step(), plan_.tasks()));
  }
  return LocalAnswer{.ids = plan_.answer().ids,
                     .distances = plan_.answer().distances,
                     .scanned_list_count = plan_.scanned_list_count(),
                     .scan_step_count = plan_.scan_step_count(),
                     .excluded_count = plan_.answer().excluded_count};
}

absl::Status LocalSearcher::RunTasks(QueryPlan::Step step, std::span<ShardTask* const> tasks) {
  scans_.resize(std::max(scans_.size(), tasks.size()));
  for (size_t i = 0; i < tasks.size(); ++i) {
    RETURN_IF_ERROR(step == QueryPlan::Step::kScoreGroups ? RunScoreTask(*tasks[i])
                                                          : RunScanTask(scans_[i], *tasks[i]));
  }
  return absl::OkStatus();
}

absl::Status LocalSearcher::RunScoreTask(ShardTask& task) {
  ASSIGN_OR_RETURN(const auto blocks, source_.GetGroupBlocks(task.groups));
  task.ScoreBlocks(codec_, redundancy_penalty_, task.vector, blocks);
  return absl::OkStatus();
}

absl::Status LocalSearcher::SelectDeferredLists(ShardTask& task) {
  if (!task.threshold) return absl::OkStatus();
  RETURN_IF_ERROR(RunScoreTask(task));
  task.SelectLists();
  return absl::OkStatus();
}

absl::Status LocalSearcher::RunScanTask(ResumableScan& scan, ShardTask& task) {
  RETURN_IF_ERROR(SelectDeferredLists(task));
  const bool is_resumable = task.attribute_columns.empty() && task.request_vectors.empty();
  if (scan.limit != task.limit || !is_resumable || scan.filter != task.filter ||
      scan.estimates_errors != task.estimates_errors ||
      !std::ranges::equal(scan.query, task.vector) ||
      std::ranges::mismatch(scan.lists, task.lists).in1 != scan.lists.end()) {
    scan.scanner.Reset(codec_, task);
    scan.estimates_errors = task.estimates_errors;
    scan.filter = task.filter;
    scan.query.assign(task.vector.begin(), task.vector.end());
    scan.limit = is_resumable ? task.limit : 0;
    scan.lists.clear();
  }
  for (size_t first = scan.lists.size(); first < task.lists.size(); first += kListsPerFetch) {
    const size_t count = std::min(kListsPerFetch, task.lists.size() - first);
    ASSIGN_OR_RETURN(const auto lists, source_.GetLists({&task.lists[first], count}));
    for (const std::string_view list : lists) scan.scanner.Scan(list);
  }
  scan.lists = task.lists;
  scan.scanner.Finish(task, task);
  return absl::OkStatus();
}

}  // namespace flashvec
