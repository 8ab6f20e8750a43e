#include "control/builds/committed_results.h"

#include <algorithm>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>

namespace flashvec {

absl::StatusOr<CommittedResults> CommittedResults::Create(const v1::BuildInfo& build,
                                                          std::span<const pb::TaskResult> results) {
  CommittedResults committed;
  for (const v1::BuildStage& stage : build.stages()) committed.AddStage(stage.task_count());
  for (const pb::TaskResult& result : results) {
    if (!committed.IsPlanned(result.id())) {
      return absl::DataLossError(
          absl::StrFormat("the catalog has a result of the unplanned task %d of stage %d",
                          result.id().index(), result.id().stage()));
    }
    committed.Add(result);
  }
  return committed;
}

void CommittedResults::AddStage(size_t task_count) { stages_.emplace_back(task_count); }

bool CommittedResults::IsPlanned(const pb::TaskId& task) const {
  return task.stage() < stages_.size() && task.index() < stages_[task.stage()].size();
}

bool CommittedResults::Contains(const pb::TaskId& task) const {
  return IsPlanned(task) && stages_[task.stage()][task.index()].has_summary();
}

void CommittedResults::Add(const pb::TaskResult& result) {
  CHECK(IsPlanned(result.id()) && !Contains(result.id()));
  stages_[result.id().stage()][result.id().index()] = result;
}

void CommittedResults::Discard(const pb::TaskId& task) {
  CHECK(Contains(task));
  stages_[task.stage()][task.index()].Clear();
}

std::span<const StageResults> CommittedResults::GetCompleteStages() const {
  const auto first_incomplete = std::ranges::find_if_not(stages_, [](const StageResults& stage) {
    return std::ranges::all_of(stage, &pb::TaskResult::has_summary);
  });
  return {stages_.begin(), first_incomplete};
}

}  // namespace flashvec
