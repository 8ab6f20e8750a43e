#include "build/testing/local_build.h"

#include <algorithm>
#include <ctime>
#include <set>
#include <utility>

#include <absl/log/check.h>

#include "build/planning/transient_collector.h"
#include "build/run_task.h"
#include "build/task/build_error.h"
#include "build/task/task_objects.h"
#include "dataset/testing/dataset_files.h"
#include "storage/objects/version_files.h"
#include "util/clock.h"
#include "util/parallel.h"
#include "util/random_id.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Consecutive errors without a newly committed result.
constexpr int kMaxErrorCount = 5;

double GetThreadCpuSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

class LocalScheduler {
 public:
  LocalScheduler(const pb::BuildSpec& spec, ObjectStore& store, const LocalBuildOptions& options)
      : spec_(spec), store_(store), options_(options), collector_(store, spec.object_prefix()) {}

  absl::StatusOr<LocalBuild> Run() {
    while (true) {
      const absl::StatusOr<StagePlan> plan =
          PlanNextStage(spec_, GetCompleteStages(), store_, &output_cache_);
      if (!plan.ok()) {
        RETURN_IF_ERROR(HandleErrors({plan.status()}));
      } else if (plan->manifest) {
        build_.peak_store_bytes = collector_.GetPeakBytes();
        build_.manifest_ref = *plan->manifest;
        ASSIGN_OR_RETURN(build_.manifest, ReadManifest(store_, build_.manifest_ref));
        return std::move(build_);
      } else {
        RETURN_IF_ERROR(HandleErrors(RunStage(*plan)));
      }
    }
  }

 private:
  struct Stage {
    StageResults results;
    std::set<uint32_t> pending_tasks;
    bool was_complete = false;
  };

  std::vector<StageResults> GetCompleteStages() const {
    std::vector<StageResults> complete_stages;
    for (const Stage& stage : stages_) {
      if (!stage.pending_tasks.empty()) break;
      complete_stages.push_back(stage.results);
    }
    return complete_stages;
  }

  void AddStage(const StagePlan& plan) {
    Stage& stage = stages_.emplace_back();
    stage.results.resize(plan.tasks.size());
    for (const pb::Task& task : plan.tasks) stage.pending_tasks.insert(task.id().index());
    build_.stages.push_back({.name = plan.name,
                             .task_count = plan.tasks.size(),
                             .task_cpu_seconds = std::vector<double>(plan.tasks.size()),
                             .task_end_seconds = std::vector<double>(plan.tasks.size())});
    for (const pb::Task& task : plan.tasks) {
      pb::TaskInput input;
      CHECK(input.ParseFromString(task.input()));
      build_.stages.back().task_kinds.push_back(input.kind());
    }
  }

  // Returns false if tasks of earlier stages must run again first.
  absl::StatusOr<bool> StartStage(StagePlan plan) {
    const uint32_t stage_index = plan.tasks[0].id().stage();
    if (stage_index == stages_.size()) {
      AddStage(plan);
    } else {
      std::erase_if(plan.tasks, [&](const pb::Task& task) {
        return !stages_[stage_index].pending_tasks.contains(task.id().index());
      });
      ASSIGN_OR_RETURN(const auto producers, collector_.FindMissingInputs(plan));
      for (const pb::TaskId& task : producers) {
        stages_[task.stage()].pending_tasks.insert(task.index());
      }
      build_.restored_task_count += producers.size();
      if (!producers.empty()) return false;
    }
    collector_.StartStage(plan);
    return true;
  }

  // Makes one attempt of each pending task and returns the errors.
  std::vector<absl::Status> RunStage(const StagePlan& plan) {
    const uint32_t stage_index = plan.tasks[0].id().stage();
    const absl::StatusOr<bool> has_started = StartStage(plan);
    if (!has_started.ok()) return {has_started.status()};
    if (!*has_started) return {};
    Stage& stage = stages_[stage_index];
    const std::vector<uint32_t> pending(stage.pending_tasks.begin(), stage.pending_tasks.end());
    std::vector<absl::StatusOr<pb::TaskResult>> results(pending.size());
    std::vector<double> cpu_seconds(pending.size());
    LocalStageStats& stats = build_.stages[stage_index];
    const auto start_time = Clock::now();
    RunInParallel(pending.size(), options_.thread_count, [&](size_t index) {
      const std::string prefix = GetAttemptPrefix(
          GetStagePrefix(spec_.object_prefix(), stage_index), pending[index], GenerateRandomId());
      const double start = GetThreadCpuSeconds();
      results[index] = RunTask(plan.tasks[pending[index]], prefix, store_);
      cpu_seconds[index] = GetThreadCpuSeconds() - start;
      stats.task_end_seconds[pending[index]] = ToSeconds(Clock::now() - start_time);
    });

    std::vector<absl::Status> errors;
    StageResults committed_results;
    for (size_t index = 0; index < pending.size(); ++index) {
      stats.task_cpu_seconds[pending[index]] = cpu_seconds[index];
      stats.cpu_seconds += cpu_seconds[index];
      stats.max_task_cpu_seconds = std::max(stats.max_task_cpu_seconds, cpu_seconds[index]);
      if (!results[index].ok()) {
        errors.push_back(results[index].status());
        continue;
      }
      stats.bytes_written += results[index]->summary().offset() + results[index]->summary().size();
      for (const auto& [name, size] : results[index]->transient_object_sizes()) {
        stats.bytes_written += size;
      }
      committed_results.push_back(*results[index]);
      stage.results[pending[index]] = *results[index];
      stage.pending_tasks.erase(pending[index]);
      error_count_ = 0;
    }
    if (errors.empty() && !std::exchange(stage.was_complete, true) && options_.on_stage_complete) {
      options_.on_stage_complete(plan, stage.results);
    }
    collector_.RecordCommits(committed_results);
    collector_.WaitForDeletions();
    return errors;
  }

  // Returns the error that ends the build, if any.
  absl::Status HandleErrors(const std::vector<absl::Status>& errors) {
    for (const absl::Status& error : errors) {
      const auto [action, damaged_task] = ClassifyBuildError(error);
      if (action == BuildErrorAction::kFail) return error;
      if (action == BuildErrorAction::kRecompute && damaged_task.stage() != kPlannerStage &&
          stages_[damaged_task.stage()].pending_tasks.insert(damaged_task.index()).second) {
        ++build_.recomputed_task_count;
        error_count_ = 0;
      }
    }
    return !errors.empty() && ++error_count_ > kMaxErrorCount ? errors[0] : absl::OkStatus();
  }

  const pb::BuildSpec& spec_;
  ObjectStore& store_;
  const LocalBuildOptions& options_;
  std::vector<Stage> stages_;
  StageOutputCache output_cache_;
  TransientCollector collector_;
  LocalBuild build_;
  int error_count_ = 0;
};

}  // namespace

absl::StatusOr<LocalBuild> RunLocalBuild(const pb::BuildSpec& spec, ObjectStore& store,
                                         const LocalBuildOptions& options) {
  return LocalScheduler(spec, store, options).Run();
}

pb::BuildSpec WriteBuildInput(const std::filesystem::path& input_directory, Metric metric,
                              MatrixView vectors, std::span<const uint64_t> ids) {
  std::filesystem::create_directories(input_directory);
  pb::BuildSpec spec;
  spec.set_index("test");
  spec.set_version(1);
  spec.set_object_prefix("test/1");
  spec.set_metric(metric);
  spec.add_inputs((input_directory / "vectors.fbin").string());
  CHECK_OK(WriteVectors(spec.inputs(0), vectors));
  if (!ids.empty()) {
    spec.set_ids_file((input_directory / "ids.u64bin").string());
    CHECK_OK(WriteIds(spec.ids_file(), ids));
  }
  return spec;
}

}  // namespace flashvec
