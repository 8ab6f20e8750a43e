#include "build/run_task.h"

#include <string>
#include <utility>

#include <absl/strings/str_cat.h>

#include "build/audit/audit_tasks.h"
#include "build/compaction/compaction_tasks.h"
#include "build/compaction/demand_queries.h"
#include "build/compaction/stand_in_queries.h"
#include "build/stages/exact_neighbors.h"
#include "build/stages/id_index.h"
#include "build/stages/merge_writes.h"
#include "build/stages/query_assignment.h"
#include "build/stages/routed_writes.h"
#include "build/stages/stages.h"
#include "build/task/build_error.h"
#include "build/task/shuffle.h"
#include "build/task/task_context.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using TaskFunction = absl::Status (*)(TaskContext&);

constexpr std::pair<pb::TaskKind, TaskFunction> kTaskFunctions[] = {
    {pb::TASK_PIN, RunPinTask},
    {pb::TASK_ROUTE_ROWS, RunRouteRowsTask},
    {pb::TASK_ROUTE_WRITES, RunRouteWritesTask},
    {pb::TASK_MERGE_WRITES, RunMergeWritesTask},
    {pb::TASK_SCAN, RunScanTask},
    {pb::TASK_CHECK_IDS, RunCheckIdsTask},
    {pb::TASK_CHECK_SPACE, RunCheckSpaceTask},
    {pb::TASK_TRAIN_TREE, RunTrainTreeTask},
    {pb::TASK_TRAIN_CODEC, RunTrainCodecTask},
    {pb::TASK_BOUND_QUERIES, RunBoundQueriesTask},
    {pb::TASK_ROUTE_SAMPLE, RunRouteSampleTask},
    {pb::TASK_TRAIN_PARTITIONS, RunTrainPartitionsTask},
    {pb::TASK_BUILD_TREE, RunBuildTreeTask},
    {pb::TASK_ASSIGN, RunAssignTask},
    {pb::TASK_ASSIGN_QUERIES, RunAssignQueriesTask},
    {pb::TASK_STORE_ROWS, RunStoreRowsTask},
    {pb::TASK_SEARCH, RunSearchTask},
    {pb::TASK_SIZE_LISTS, RunSizeListsTask},
    {pb::TASK_CLUSTER, RunClusterTask},
    {pb::TASK_PRICE, RunPriceTask},
    {pb::TASK_TRIAL, RunTrialTask},
    {pb::TASK_SPILL, RunSpillTask},
    {pb::TASK_PACK, RunPackTask},
    {pb::TASK_VERIFY, RunVerifyTask},
    {pb::TASK_BUILD_ROUTER, RunBuildRouterTask},
    {pb::TASK_JOIN_GRAPH, RunJoinGraphTask},
    {pb::TASK_VERIFY_ROWS, RunVerifyRowsTask},
    {pb::TASK_VERIFY_METADATA, RunVerifyMetadataTask},
    {pb::TASK_DESIGN_SHARDS, RunDesignShardsTask},
    {pb::TASK_MEASURE, RunMeasureTask},
    {pb::TASK_CALIBRATE, RunCalibrateTask},
    {pb::TASK_CHECK_INPUTS, RunCheckInputsTask},
    {pb::TASK_SHUFFLE, RunShuffleTask},
    {pb::TASK_ROUTE_ID_ROWS, RunRouteIdRowsTask},
    {pb::TASK_PACK_ID_BUCKETS, RunPackIdBucketsTask},
    {pb::TASK_VERIFY_ID_BUCKETS, RunVerifyIdBucketsTask},
    {pb::TASK_PIN_COMPACTION, RunPinCompactionTask},
    {pb::TASK_WIDEN_CODEC, RunWidenCodecTask},
    {pb::TASK_BOUND_STAND_INS, RunBoundStandInsTask},
    {pb::TASK_READ_ENTRIES, RunReadEntriesTask},
    {pb::TASK_ROUTE_QUERIES, RunRouteQueriesTask},
    {pb::TASK_CHOOSE_LISTS, RunChooseListsTask},
    {pb::TASK_JOIN_ENTRIES, RunJoinEntriesTask},
    {pb::TASK_SEARCH_LIVE_ROWS, RunSearchLiveRowsTask},
    {pb::TASK_PROPOSE_ENTRIES, RunProposeEntriesTask},
    {pb::TASK_REPACK, RunRepackTask},
    {pb::TASK_UPDATE_ROUTER, RunUpdateRouterTask},
    {pb::TASK_MEASURE_COUNTS, RunMeasureCountsTask},
    {pb::TASK_SCALE_COUNTS, RunScaleCountsTask},
    {pb::TASK_CHECK_RECALL, RunCheckRecallTask},
    {pb::TASK_MEASURE_ANSWERS, RunMeasureAnswersTask},
    {pb::TASK_SEARCH_EXACTLY, RunSearchExactlyTask},
};

absl::StatusOr<TaskFunction> FindTaskFunction(pb::TaskKind kind) {
  for (const auto& [known_kind, function] : kTaskFunctions) {
    if (known_kind == kind) return function;
  }
  return absl::UnimplementedError(absl::StrCat("this release has no task kind ", kind));
}

}  // namespace

absl::StatusOr<pb::TaskResult> RunTask(const pb::Task& task, std::string_view attempt_prefix,
                                       ObjectStore& store, std::stop_token stop_token) {
  pb::TaskInput input;
  if (!input.ParseFromString(task.input())) return absl::InternalError("malformed task input");
  ASSIGN_OR_RETURN(const TaskFunction run, FindTaskFunction(input.kind()));
  TaskContext context(task.id(), std::move(input), store, std::string(attempt_prefix),
                      std::move(stop_token));
  RETURN_IF_ERROR(AttributeDamagedObject(run(context), context.spec().object_prefix()));
  return context.Commit();
}

}  // namespace flashvec
