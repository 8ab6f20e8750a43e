#include "index/query/local_searcher.h"

#include <utility>

#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<LocalAnswer> LocalSearcher::Search(const ProbeModel& model, const QuerySpec& query) {
  StartPlan(model, query);
  return RunPlan(query.vector);
}

absl::StatusOr<std::vector<ScoredList>> LocalSearcher::FindCandidates(
    const ProbeModel& fixed_model, std::span<const float> query) {
  StartPlan(fixed_model, {.vector = query, .k = 1});
  for (ShardTask* task : plan_.tasks()) RETURN_IF_ERROR(RunScoreTask(query, *task));
  plan_.Advance();
  return std::vector(plan_.candidates().begin(), plan_.candidates().end());
}

absl::StatusOr<LocalAnswer> LocalSearcher::SearchLists(const QuerySpec& query,
                                                       std::span<const ScoredList> lists) {
  plan_.StartWithLists(routing_, query, lists);
  return RunPlan(query.vector);
}

void LocalSearcher::StartPlan(const ProbeModel& model, const QuerySpec& query) {
  RoutingData routing = routing_;
  routing.probe_model = &model;
  plan_.Start(routing, query);
}

absl::StatusOr<LocalAnswer> LocalSearcher::RunPlan(std::span<const float> query) {
  for (; plan_.step() != QueryPlan::Step::kDone; plan_.Advance()) {
    for (ShardTask* task : plan_.tasks()) {
      RETURN_IF_ERROR(plan_.step() == QueryPlan::Step::kScoreGroups ? RunScoreTask(query, *task)
                                                                    : RunScanTask(query, *task));
    }
  }
  return LocalAnswer{.ids = plan_.answer().ids,
                     .distances = plan_.answer().distances,
                     .scanned_list_count = plan_.scanned_list_count(),
                     .scan_step_count = plan_.scan_step_count(),
                     .excluded_count = plan_.answer().excluded_count};
}

absl::Status LocalSearcher::RunScoreTask(std::span<const float> query, ShardTask& task) {
  ASSIGN_OR_RETURN(const auto blocks, source_.GetGroupBlocks(task.groups));
  ScoreGroups(codec_.metric(), query, blocks, task.GetCandidateLimit(), task.candidates);
  return absl::OkStatus();
}

absl::Status LocalSearcher::RunScanTask(std::span<const float> query, ShardTask& task) {
  if (task.threshold) {
    RETURN_IF_ERROR(RunScoreTask(query, task));
    task.SelectLists();
  }
  ASSIGN_OR_RETURN(const auto lists, source_.GetLists(task.lists));
  scanner_.Reset(codec_, query, task.limit);
  for (const std::string_view list : lists) scanner_.Scan(list);
  scanner_.Finish(task.result);
  return absl::OkStatus();
}

}  // namespace flashvec
