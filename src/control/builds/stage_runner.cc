#include "control/builds/stage_runner.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "build/planner.h"
#include "build/planning/stage_output_cache.h"
#include "build/planning/transient_collector.h"
#include "build/task/build_error.h"
#include "build/task/task_objects.h"
#include "control/builds/committed_results.h"
#include "storage/objects/s3_retry.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

constexpr int kMaxRecomputationsPerTask = 3;
// Each lost output of a later stage can cause one.
constexpr int kMaxRestorationsPerStage = 25;

class StageRunner {
 public:
  StageRunner(const BuildContext& context, const pb::BuildSpec& spec, CommittedResults results,
              LiveBuild& build, std::stop_token stop_token)
      : context_(context),
        spec_(spec),
        results_(std::move(results)),
        build_(build),
        stop_token_(std::move(stop_token)),
        collector_(context.store, spec.object_prefix()) {}

  absl::StatusOr<pb::ObjectRef> RunAllStages() {
    ResumeDeletions();
    while (!stop_token_.stop_requested()) {
      last_update_time_ = Clock::now();
      absl::StatusOr<StagePlan> plan =
          PlanNextStage(spec_, results_.GetCompleteStages(), context_.store, &output_cache_);
      if (!plan.ok()) {
        RETURN_IF_ERROR(HandlePlanningError(plan.status()));
        continue;
      }
      if (plan->manifest) return *std::move(plan->manifest);
      RETURN_IF_ERROR(RunStage(*std::move(plan)));
    }
    return absl::CancelledError("the build was stopped");
  }

 private:
  // The previous leader may not have finished those of its last two complete stages. After an
  // error, the objects stay until the build ends.
  void ResumeDeletions() {
    const std::span<const StageResults> stages = results_.GetCompleteStages();
    for (size_t stage = std::max<size_t>(stages.size(), 2) - 2; stage < stages.size(); ++stage) {
      auto plan = PlanNextStage(spec_, stages.first(stage), context_.store, &output_cache_);
      if (!plan.ok()) return;
      plan->tasks.clear();
      if (!collector_.FindMissingInputs(*plan, stop_token_).ok()) return;
      collector_.StartStage(*plan, stop_token_);
    }
  }

  absl::Status HandlePlanningError(const absl::Status& error) {
    const BuildErrorAction action = ClassifyBuildError(error).action;
    if (action == BuildErrorAction::kFail) return error;
    if (action == BuildErrorAction::kRecompute) return DiscardDamagedResult(error);
    if (IsS3ThrottlingError(error)) return HandleThrottling(error);
    if (++planning_failure_count_ >= context_.options.max_task_failures) {
      return AddContext(error,
                        absl::StrFormat("planning failed %d times", planning_failure_count_));
    }
    spdlog::warn("cannot plan {}: {}", spec_.object_prefix(), error.ToString());
    SleepUnlessStopped(GetRetryDelay(context_.options, planning_failure_count_), stop_token_);
    return absl::OkStatus();
  }

  absl::Status HandleThrottling(const absl::Status& error) {
    if (throttled_count_++ == 0) throttling_start_time_ = Clock::now();
    if (Clock::now() - throttling_start_time_ >= kThrottlingTimeout) {
      return AddContext(error, absl::StrFormat("the store has throttled planning for %d minutes",
                                               kThrottlingTimeout.count()));
    }
    spdlog::warn("planning of {} is throttled: {}", spec_.object_prefix(), error.ToString());
    SleepUnlessStopped(GetRetryDelay(context_.options, throttled_count_), stop_token_);
    return absl::OkStatus();
  }

  absl::Status RunStage(StagePlan plan) {
    const int stage_index = results_.GetCompleteStages().size();
    const bool is_resumed = stage_index < build_.info().stages_size();
    RETURN_IF_ERROR(RecordPlan(stage_index, plan));
    std::erase_if(plan.tasks, [&](const pb::Task& task) { return results_.Contains(task.id()); });
    if (is_resumed) {
      const auto producers = collector_.FindMissingInputs(plan, stop_token_);
      if (!producers.ok()) return HandlePlanningError(producers.status());
      if (!producers->empty()) return RestoreInputs(stage_index, *producers);
    }
    planning_failure_count_ = 0;
    throttled_count_ = 0;
    collector_.StartStage(plan, stop_token_);
    StageShare share = {.vector_bytes = plan.vector_bytes};
    if (build_.info().priority() != 0) share.priority = build_.info().priority();
    FinishedTaskCounts earlier_stages;
    for (int index = 0; index < stage_index; ++index) {
      earlier_stages.task_count += build_.info().stages(index).task_count();
      earlier_stages.attempt_count += build_.info().stages(index).attempt_count();
    }
    StageSchedule schedule(context_.options, GetStagePrefix(spec_.object_prefix(), stage_index),
                           std::move(plan.tasks), build_.info().stages(stage_index), share,
                           earlier_stages);

    std::vector<absl::Status> damage_errors;
    RETURN_IF_ERROR(
        context_.dispatcher.RunStage(std::move(schedule), stop_token_, [&](StageUpdate update) {
          std::ranges::move(update.damage_errors, std::back_inserter(damage_errors));
          RecordStatistics(stage_index, std::move(update.statistics));
          for (pb::TaskResult& result : update.results) output_cache_.TakeSummaryCopy(result);
          return CommitResults(stage_index, plan, update.results);
        }));
    const v1::BuildStage& stage = build_.info().stages(stage_index);
    spdlog::info("{}: stage {} committed {} of {} tasks in {:.2f} s with {} attempts",
                 spec_.object_prefix(), stage.name(), stage.committed_task_count(),
                 stage.task_count(), stage.elapsed_seconds(), stage.attempt_count());
    return DiscardDamagedResults(damage_errors);
  }

  absl::Status RecordPlan(int stage_index, const StagePlan& plan) {
    if (stage_index == build_.info().stages_size()) {
      v1::BuildStage& new_stage = *build_.info().add_stages();
      new_stage.set_name(plan.name);
      new_stage.set_task_count(plan.tasks.size());
      results_.AddStage(plan.tasks.size());
      build_.info().mutable_warnings()->Add(plan.warnings.begin(), plan.warnings.end());
      // No command follows an automatic build.
      for (const std::string& warning : plan.warnings) {
        spdlog::warn("{}: {}", spec_.object_prefix(), warning);
      }
    }
    v1::BuildStage& stage = *build_.info().mutable_stages(stage_index);
    if (stage.name() != plan.name || stage.task_count() != plan.tasks.size()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "stage %d was planned as %d %s tasks and is now %d %s tasks; the input or the release "
          "of flashvec changed during the build",
          stage_index, stage.task_count(), stage.name(), plan.tasks.size(), plan.name));
    }
    stage.set_planning_seconds(stage.planning_seconds() +
                               ToSeconds(Clock::now() - last_update_time_));
    // The stage is saved with its first result, so workers do not wait for etcd.
    return absl::OkStatus();
  }

  void RecordStatistics(int stage_index, v1::BuildStage statistics) {
    v1::BuildStage& stage = *build_.info().mutable_stages(stage_index);
    const TimePoint now = Clock::now();
    const double seconds = ToSeconds(now - std::exchange(last_update_time_, now));
    const auto thread_count = static_cast<double>(context_.dispatcher.CountLiveThreads());
    statistics.set_elapsed_seconds(stage.elapsed_seconds() + seconds);
    statistics.set_worker_seconds(stage.worker_seconds() + seconds * thread_count);
    statistics.set_committed_task_count(stage.committed_task_count());
    stage = std::move(statistics);
    build_.ShareChanges();
  }

  absl::Status CommitResults(int stage_index, const StagePlan& plan,
                             std::span<const pb::TaskResult> results) {
    v1::BuildStage& stage = *build_.info().mutable_stages(stage_index);
    while (!results.empty()) {
      const auto batch = results.first(std::min(results.size(), kMaxResultChangesPerWrite));
      results = results.subspan(batch.size());
      stage.set_committed_task_count(stage.committed_task_count() + batch.size());
      const double progress =
          std::lerp(plan.progress_begin, plan.progress_end,
                    static_cast<double>(stage.committed_task_count()) / stage.task_count());
      build_.info().set_progress(std::max(progress, build_.info().progress()));
      RETURN_IF_ERROR(build_.SaveChanges({.added_results = batch}));
      for (const pb::TaskResult& result : batch) results_.Add(result);
      collector_.RecordCommits(batch);
      build_.info().set_peak_store_bytes(
          std::max(build_.info().peak_store_bytes(), collector_.GetPeakBytes()));
    }
    return absl::OkStatus();
  }

  // Many tasks may have found the same damaged output.
  absl::Status DiscardDamagedResults(const std::vector<absl::Status>& errors) {
    std::map<std::pair<uint32_t, uint32_t>, absl::Status> error_by_task;
    for (const absl::Status& error : errors) {
      const pb::TaskId task = ClassifyBuildError(error).damaged_task;
      error_by_task.try_emplace({task.stage(), task.index()}, error);
    }
    for (const auto& [task, error] : error_by_task) RETURN_IF_ERROR(DiscardDamagedResult(error));
    return absl::OkStatus();
  }

  absl::Status DiscardDamagedResult(const absl::Status& error) {
    pb::TaskId task = ClassifyBuildError(error).damaged_task;
    const bool is_plan_object = task.stage() == kPlannerStage;
    if (is_plan_object) {
      task.set_index(results_.GetCompleteStages().size());
    } else if (!results_.Contains(task)) {
      return AddContext(error, "cannot recompute an uncommitted task");
    }
    if (++recomputation_counts_[{task.stage(), task.index()}] > kMaxRecomputationsPerTask) {
      return AddContext(error,
                        absl::StrFormat("the output is still damaged after %d recomputations",
                                        kMaxRecomputationsPerTask));
    }
    spdlog::warn("{}: recomputing a task: {}", spec_.object_prefix(), error.message());
    if (is_plan_object) return absl::OkStatus();
    build_.info().mutable_stages(task.stage())->set_last_error(SanitizeMessage(error.message()));
    return DiscardResults({&task, 1});
  }

  absl::Status RestoreInputs(int stage_index, std::span<const pb::TaskId> producers) {
    const std::string& name = build_.info().stages(stage_index).name();
    if (++restoration_counts_[stage_index] > kMaxRestorationsPerStage) {
      return absl::DataLossError(
          absl::StrFormat("inputs of stage %s are missing again after %d recomputations", name,
                          kMaxRestorationsPerStage));
    }
    spdlog::warn("{}: recomputing {} tasks whose deleted outputs stage {} needs again",
                 spec_.object_prefix(), producers.size(), name);
    return DiscardResults(producers);
  }

  absl::Status DiscardResults(std::span<const pb::TaskId> tasks) {
    while (!tasks.empty()) {
      const auto batch = tasks.first(std::min(tasks.size(), kMaxResultChangesPerWrite));
      tasks = tasks.subspan(batch.size());
      for (const pb::TaskId& task : batch) {
        v1::BuildStage& stage = *build_.info().mutable_stages(task.stage());
        stage.set_committed_task_count(stage.committed_task_count() - 1);
        stage.set_recomputed_task_count(stage.recomputed_task_count() + 1);
        results_.Discard(task);
      }
      RETURN_IF_ERROR(build_.SaveChanges({.discarded_results = batch}));
    }
    return absl::OkStatus();
  }

  const BuildContext& context_;
  const pb::BuildSpec& spec_;
  CommittedResults results_;
  StageOutputCache output_cache_;
  LiveBuild& build_;
  const std::stop_token stop_token_;
  TransientCollector collector_;
  TimePoint last_update_time_;
  uint32_t planning_failure_count_ = 0;
  uint32_t throttled_count_ = 0;
  TimePoint throttling_start_time_;
  // By stage and task index.
  std::map<std::pair<uint32_t, uint32_t>, int> recomputation_counts_;
  // By the index of the stage that needed the inputs.
  std::map<int, int> restoration_counts_;
};

}  // namespace

absl::StatusOr<pb::ObjectRef> RunStages(const BuildContext& context, const pb::BuildSpec& spec,
                                        std::span<const pb::TaskResult> committed_results,
                                        LiveBuild& build, const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(CommittedResults results,
                   CommittedResults::Create(build.info(), committed_results));
  return StageRunner(context, spec, std::move(results), build, stop_token).RunAllStages();
}

}  // namespace flashvec
