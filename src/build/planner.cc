#include "build/planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_cat.h>

#include "build/calibration/calibration.h"
#include "build/compaction/compaction.h"
#include "build/planning/build_history.h"
#include "build/planning/stage_builder.h"
#include "build/stages/drift_correction.h"
#include "build/stages/merge_writes.h"
#include "build/stages/stages.h"
#include "build/task/shuffle.h"
#include "index/attributes/attribute_tuple.h"
#include "index/encoding/codec.h"
#include "index/recall_promise.h"
#include "index/routing/shard_map.h"
#include "util/check_range.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint32_t kMaxCopies = 32;
constexpr uint32_t kMaxShardCount = 65'536;
constexpr double kMaxShardOverlap = 64;

void FillDefaults(pb::BuildSpec& spec) {
  pb::RecallPromise& promise = *spec.mutable_promise();
  if (promise.target() == 0) promise.set_target(0.9);
  if (promise.min_k() == 0) promise.set_min_k(1);
  if (promise.max_k() == 0) promise.set_max_k(10'000);
  // The successor of a format 1 or 2 version keeps its promise, and so its precision.
  if (!promise.has_max_excluded_ids() && !spec.has_base_manifest() &&
      !spec.has_rebuilt_manifest()) {
    promise.set_max_excluded_ids(kMaxExcludeIdCount);
  }
  if (spec.shard_count() == 0) spec.set_shard_count(1);
  if (spec.replica_count() == 0) spec.set_replica_count(2);
  if (spec.worker_memory_bytes() == 0) spec.set_worker_memory_bytes(uint64_t{2} << 30);
  if (spec.shuffle_fan_out() == 0) spec.set_shuffle_fan_out(256);
}

absl::Status ValidateShardOptions(const pb::BuildSpec& spec) {
  const double overlap = spec.shard_overlap();
  if (overlap != 0 && !(overlap >= 1 && overlap <= kMaxShardOverlap)) {
    return absl::InvalidArgumentError(
        absl::StrCat("shard_overlap is ", overlap, "; expected 1 to ", kMaxShardOverlap));
  }
  if (!(spec.home_skipped_share() >= 0 && spec.home_skipped_share() <= kMaxSkippedShare)) {
    return absl::InvalidArgumentError(absl::StrCat(
        "home_skipped_share is ", spec.home_skipped_share(), "; expected 0 to ", kMaxSkippedShare));
  }
  return CheckRange("shard_count", spec.shard_count(), 1, kMaxShardCount);
}

absl::Status ValidateListOptions(const pb::BuildSpec& spec) {
  if (!pb::Encoding_IsValid(spec.encoding())) {
    return absl::InvalidArgumentError(absl::StrCat("encoding ", spec.encoding(), " is unknown"));
  }
  if (spec.list_bytes() % kListAlignment != 0) {
    return absl::InvalidArgumentError(absl::StrCat("list_bytes is ", spec.list_bytes(),
                                                   ", but must be a multiple of ", kListAlignment));
  }
  if (!std::isfinite(spec.bits_per_dimension()) || spec.bits_per_dimension() < 0) {
    return absl::InvalidArgumentError(absl::StrCat(
        "bits_per_dimension is ", spec.bits_per_dimension(), ", but must be positive"));
  }
  if (spec.copies() > 0) RETURN_IF_ERROR(CheckRange("copies", spec.copies(), 1, kMaxCopies));
  return CheckRange("shuffle_fan_out", spec.shuffle_fan_out(), 2, 4096);
}

absl::Status ValidateAttributeColumns(const v1::InputOptions& options) {
  const auto& names = options.attribute_columns();
  for (const std::string& name : names) {
    if (std::ranges::count(names, name) == 1) continue;
    return absl::InvalidArgumentError(absl::StrCat("attribute_columns repeats '", name, "'"));
  }
  if (const std::string& name = options.selective_attribute();
      !name.empty() && std::ranges::count(names, name) == 0) {
    return absl::InvalidArgumentError(
        absl::StrCat("selective_attribute is '", name, "'; expected one of attribute_columns"));
  }
  return CheckRange("the number of attribute_columns", names.size(), 0, kMaxAttributeColumnCount);
}

// Empty if the last stage left nothing to shuffle.
absl::StatusOr<StagePlan> PlanShuffleStage(BuildHistory& history) {
  StageBuilder stage(history, pb::STAGE_SHUFFLE);
  ASSIGN_OR_RETURN(const StageOutput* output, history.GetOutput(history.GetLastStageKind()));
  const ShufflePass pass = history.PlanShufflePass(output->blobs);
  if (pass.task_inputs.empty()) return StagePlan();
  for (const std::vector<const pb::Blob*>& segments : pass.task_inputs) {
    pb::TaskInput& task = stage.AddTask(pb::TASK_SHUFFLE);
    for (const pb::Blob* segment : segments) AddBlob(*segment, task);
  }
  for (const pb::Blob* blob : pass.remaining_blobs) stage.RetainBlob(*blob);
  return stage.Finish();
}

absl::StatusOr<StagePlan> PlanSuccessor(BuildHistory& history) {
  const pb::BuildLayout& layout = history.layout();
  if (IsCompactionStageNext(history)) return PlanCompactionStage(history);
  switch (history.GetLastStageKind()) {
    case pb::STAGE_PIN: {
      ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
      return pin->summaries[0].log_range_ends().empty() ? PlanScanStage(history)
                                                        : PlanRouteWritesStage(history);
    }
    case pb::STAGE_ROUTE_WRITES:
      return PlanMergeWritesStage(history);
    case pb::STAGE_MERGE_WRITES:
      return PlanPinMergedRowsStage(history, pb::TASK_PIN);
    case pb::STAGE_SCAN:
      return layout.id_bucket_count() > 0 ? PlanCheckIdsStage(history)
                                          : PlanCheckSpaceStage(history);
    case pb::STAGE_CHECK_IDS:
      return PlanCheckSpaceStage(history);
    case pb::STAGE_CHECK_SPACE:
      return PlanTrainStage(history);
    case pb::STAGE_TRAIN:
      return layout.coarse_cluster_count() > 1 ? PlanRouteSampleStage(history)
                                               : PlanAssignStage(history);
    case pb::STAGE_ROUTE_SAMPLE:
      return PlanTrainPartitionsStage(history);
    case pb::STAGE_TRAIN_PARTITIONS:
      return PlanBuildTreeStage(history);
    case pb::STAGE_BUILD_TREE:
      return PlanAssignStage(history);
    case pb::STAGE_ASSIGN:
      if (!history.spec().has_base_manifest()) return PlanStoreRowsStage(history);
      return history.spec().reshard() ? PlanShardStage(history) : PlanMeasureStage(history);
    case pb::STAGE_STORE_ROWS:
      return PlanSearchStage(history);
    case pb::STAGE_SEARCH:
      return NeedsSizeListsStage(history.spec()) ? PlanSizeListsStage(history)
                                                 : PlanClusterStage(history);
    case pb::STAGE_SIZE_LISTS:
    case pb::STAGE_RAISE_PRECISION:
      return PlanClusterStage(history);
    case pb::STAGE_CLUSTER:
    case pb::STAGE_TRIAL:
      return PlanPriceStage(history);
    case pb::STAGE_PRICE:
      return PlanTrialOrSpillStage(history);
    case pb::STAGE_SPILL:
      return PlanPackStage(history);
    case pb::STAGE_PACK:
      return PlanVerifyStage(history);
    case pb::STAGE_VERIFY:
      return PlanShardStage(history);
    case pb::STAGE_SHARD:
      return PlanMeasureStage(history);
    case pb::STAGE_MEASURE:
      return PlanCalibrateStage(history);
    case pb::STAGE_CALIBRATE:
      return PlanAfterCalibrateStage(history);
    default:
      return absl::FailedPreconditionError("the build was started by another release");
  }
}

}  // namespace

absl::StatusOr<pb::BuildSpec> NormalizeBuildSpec(pb::BuildSpec spec) {
  FillDefaults(spec);
  if (spec.inputs().empty() && !spec.has_base_manifest() && !spec.has_rebuilt_manifest()) {
    return absl::InvalidArgumentError("inputs is empty");
  }
  if (spec.metric() == v1::METRIC_UNSPECIFIED || !v1::Metric_IsValid(spec.metric())) {
    return absl::InvalidArgumentError(
        "metric must be l2, ip or cosine; the first version of a model tag needs --metric");
  }
  RETURN_IF_ERROR(ValidateRecallPromise(spec.promise()));
  RETURN_IF_ERROR(ValidateListOptions(spec));
  RETURN_IF_ERROR(ValidateAttributeColumns(spec.input_options()));
  RETURN_IF_ERROR(ValidateShardOptions(spec));
  return spec;
}

absl::StatusOr<StagePlan> PlanNextStage(const pb::BuildSpec& spec,
                                        std::span<const StageResults> complete_stages,
                                        ObjectStore& store, StageOutputCache* cache) {
  StageOutputCache local_cache;
  if (cache == nullptr) cache = &local_cache;
  const absl::Cleanup evict_entries = [cache] { cache->EvictUnusedEntries(); };
  ASSIGN_OR_RETURN(pb::BuildSpec normalized_spec, NormalizeBuildSpec(spec));
  BuildHistory history(std::move(normalized_spec), complete_stages, store, *cache);
  RETURN_IF_ERROR(history.Initialize());
  if (spec.correction().has_shortfall_region()) return PlanShortfallRegion(history);
  if (complete_stages.empty()) return PlanPinStage(history);
  ASSIGN_OR_RETURN(StagePlan shuffle, PlanShuffleStage(history));
  if (!shuffle.tasks.empty()) return shuffle;
  ASSIGN_OR_RETURN(StagePlan plan, PlanSuccessor(history));
  if (plan.manifest || !plan.tasks.empty()) return plan;
  return absl::FailedPreconditionError(
      "the outputs of the earlier stages leave no task for stage " + plan.name);
}

}  // namespace flashvec
