// The stages of a build, in order; see docs/internals/build-pipeline.md. A Plan function runs in
// the controller and hands each task the blobs that it needs. A Run function runs in a worker.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "build/planning/build_history.h"
#include "build/planning/stage_builder.h"
#include "build/planning/stage_plan.h"
#include "build/task/task_context.h"

namespace flashvec {

// scan.cc: pins the input, validates every row, and computes the digests and the samples.
absl::StatusOr<StagePlan> PlanPinStage(BuildHistory& history);
absl::StatusOr<StagePlan> PlanScanStage(BuildHistory& history);
absl::StatusOr<StagePlan> PlanCheckIdsStage(BuildHistory& history);
absl::Status RunPinTask(TaskContext& context);
absl::Status RunScanTask(TaskContext& context);
absl::Status RunCheckIdsTask(TaskContext& context);
absl::Status RunCheckInputsTask(TaskContext& context);

// check_space.cc: compares the embedding spaces of the input, the queries and the served version.
absl::StatusOr<StagePlan> PlanCheckSpaceStage(BuildHistory& history);
absl::Status RunCheckSpaceTask(TaskContext& context);
// FAILED_PRECONDITION, with `cause`, if `spec` requires real queries and `layout` has none.
absl::Status CheckQuerySource(const pb::BuildSpec& spec, const pb::BuildLayout& layout,
                              std::string_view cause);

// train.cc: the partition tree, the codec and the query bounds, from the samples.
absl::StatusOr<StagePlan> PlanTrainStage(BuildHistory& history);
absl::StatusOr<StagePlan> PlanRouteSampleStage(BuildHistory& history);
absl::StatusOr<StagePlan> PlanTrainPartitionsStage(BuildHistory& history);
absl::StatusOr<StagePlan> PlanBuildTreeStage(BuildHistory& history);
absl::StatusOr<StagePlan> PlanRaisePrecisionStage(BuildHistory& history);
absl::Status RunTrainTreeTask(TaskContext& context);
absl::Status RunTrainCodecTask(TaskContext& context);
absl::Status RunRouteSampleTask(TaskContext& context);
absl::Status RunTrainPartitionsTask(TaskContext& context);
absl::Status RunBuildTreeTask(TaskContext& context);

// assign.cc: sends each vector to its partition.
absl::StatusOr<StagePlan> PlanAssignStage(BuildHistory& history);
absl::Status RunAssignTask(TaskContext& context);

// search.cc: stores each partition's rows, and finds the partitions that each training query needs.
absl::StatusOr<StagePlan> PlanStoreRowsStage(BuildHistory& history);
absl::StatusOr<StagePlan> PlanSearchStage(BuildHistory& history);
absl::Status RunStoreRowsTask(TaskContext& context);
absl::Status RunSearchTask(TaskContext& context);

// cluster.cc: finds each partition's lists and proposes each row to the lists that its queries
// read. For a fleet, it first clusters a sample to choose the number of copies.
bool NeedsSizeListsStage(const pb::BuildSpec& spec);
absl::StatusOr<StagePlan> PlanSizeListsStage(BuildHistory& history);
absl::StatusOr<StagePlan> PlanClusterStage(BuildHistory& history);
absl::StatusOr<StagePlan> PlanPriceStage(BuildHistory& history);
// A trial, or the spill stage after the last one.
absl::StatusOr<StagePlan> PlanTrialOrSpillStage(BuildHistory& history);
absl::Status RunSizeListsTask(TaskContext& context);
absl::Status RunClusterTask(TaskContext& context);
absl::Status RunPriceTask(TaskContext& context);
absl::Status RunTrialTask(TaskContext& context);
absl::Status RunSpillTask(TaskContext& context);

// pack.cc: fills and encodes the lists.
absl::StatusOr<StagePlan> PlanPackStage(BuildHistory& history);
absl::Status RunPackTask(TaskContext& context);

// verify.cc: reads the lists back, and meanwhile assembles the router and the partition graph.
absl::StatusOr<StagePlan> PlanVerifyStage(BuildHistory& history);
absl::Status RunVerifyTask(TaskContext& context);
absl::Status RunBuildRouterTask(TaskContext& context);
absl::Status RunJoinGraphTask(TaskContext& context);
// Adds a task that reads the router and the other small outputs of `verify` back.
pb::TaskInput& AddVerifyMetadataTask(const StageOutput& verify, StageBuilder& stage);

// For the next stage, whose own task occupies one worker: tasks that read the router, the partition
// graph and the stored rows back.
absl::Status AddRemainingVerifyTasks(BuildHistory& history, StageBuilder& stage);
absl::Status RunVerifyRowsTask(TaskContext& context);
absl::Status RunVerifyMetadataTask(TaskContext& context);

// shard.cc: divides the partitions among overlapping shards.
absl::StatusOr<StagePlan> PlanShardStage(BuildHistory& history);
absl::Status RunDesignShardsTask(TaskContext& context);

// calibrate.cc: alternates between measuring a round of queries and reducing it.
absl::StatusOr<StagePlan> PlanMeasureStage(BuildHistory& history);
absl::StatusOr<StagePlan> PlanCalibrateStage(BuildHistory& history);
// The next round, another attempt with fewer skipped groups or more precision, or the manifest.
absl::StatusOr<StagePlan> PlanAfterCalibrateStage(BuildHistory& history);
absl::Status RunMeasureTask(TaskContext& context);
absl::Status RunCalibrateTask(TaskContext& context);

}  // namespace flashvec
