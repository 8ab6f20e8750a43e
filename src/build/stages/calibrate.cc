#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "build/calibration/calibration.h"
#include "build/planning/build_layout.h"
#include "build/planning/stage_builder.h"
#include "build/stages/calibration_validation.h"
#include "build/stages/draft_manifest.h"
#include "build/stages/drift_correction.h"
#include "build/stages/exact_neighbors.h"
#include "build/stages/id_index.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/task/float_matrix.h"
#include "build/writes/region_search.h"
#include "build/writes/written_ids.h"
#include "index/codec_selection/codec_selection.h"
#include "index/encoding/distance_resolution.h"
#include "storage/objects/store_index_source.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The state after the last calibrate stage of the current shards; empty before the first, and after
// one that failed.
absl::StatusOr<BlobSpan> FindStateBlob(BuildHistory& history) {
  if (history.CountStages(pb::STAGE_CALIBRATE, pb::STAGE_SHARD) == 0) return BlobSpan();
  ASSIGN_OR_RETURN(const StageOutput* output, history.GetOutput(pb::STAGE_CALIBRATE));
  return output->blobs.Find(pb::BLOB_CALIBRATION_STATE);
}

absl::StatusOr<pb::CalibrationState> ReadState(const BlobReader& reader, BlobSpan state,
                                               const pb::BuildSpec& spec,
                                               const pb::BuildLayout& layout) {
  if (state.empty()) {
    return StartCalibration(spec.promise(), spec.metric(), layout.query_source(),
                            layout.query_count(), layout.vector_count());
  }
  ASSIGN_OR_RETURN(auto message, reader.ReadMessage<pb::CalibrationState>(state[0]));
  RETURN_IF_ERROR(ValidateCalibrationState(message, layout));
  return message;
}

absl::StatusOr<pb::CalibrationState> ReadState(const TaskContext& context) {
  return ReadState(context.reader(), context.blobs().Find(pb::BLOB_CALIBRATION_STATE),
                   context.spec(), context.layout());
}

absl::StatusOr<pb::CalibrationSamples> MeasureQueries(const TaskContext& context,
                                                      const pb::CalibrationState& state,
                                                      const pb::QueryBlock& block,
                                                      CalibrationQueries queries) {
  ASSIGN_OR_RETURN(const auto manifest, ReadManifest(context.store(), context.input().manifest()));
  ASSIGN_OR_RETURN(const auto source, StoreIndexSource::Open(context.store(), manifest,
                                                             GetListCacheBytes(context.spec())));
  std::vector<std::vector<FilterCase>> filter_cases;
  if (state.round() == pb::CALIBRATION_ROUND_FILTERS ||
      state.round() == pb::CALIBRATION_ROUND_GATE) {
    ASSIGN_OR_RETURN(filter_cases, ReadFilterCases(context, block, manifest.codec().attributes()));
  }
  ASSIGN_OR_RETURN(GroundTruth exact_neighbors, ReadExactNeighbors(context));
  for (size_t row = 0; row < exact_neighbors.size(); ++row) {
    const std::span<const float> query = queries.vectors.row(row);
    SubtractOriginDistance(manifest.codec(), query, exact_neighbors[row]);
    if (filter_cases.empty()) continue;
    for (FilterCase& filter_case : filter_cases[row]) {
      SubtractOriginDistance(manifest.codec(), query, filter_case.exact_neighbors);
    }
  }
  std::vector<uint64_t> written_ids;
  if (state.round() == pb::CALIBRATION_ROUND_GATE) {
    ASSIGN_OR_RETURN(written_ids, ReadWrittenIds(context.store(), manifest));
  }
  queries.written_ids = written_ids;
  queries.exact_neighbors = exact_neighbors;
  queries.filter_cases = filter_cases;
  LocalSearcher searcher = source->CreateSearcher();
  return MeasureCalibrationQueries(state, searcher, queries, context.stop_token());
}

// `pending_failure_count` counts failed calibrations that `history` does not have yet.
absl::StatusOr<bool> CanSkipLess(BuildHistory& history, size_t pending_failure_count = 0) {
  if (history.CountStages(pb::STAGE_SHARD) == 0) return false;
  ASSIGN_OR_RETURN(const size_t failure_count, history.CountFailedCalibrations());
  ASSIGN_OR_RETURN(const StageOutput* output, history.GetOutput(pb::STAGE_SHARD));
  ASSIGN_OR_RETURN(const pb::Blob cut_blob, output->blobs.FindUnique(pb::BLOB_SHARDS));
  ASSIGN_OR_RETURN(const auto cut, history.reader().ReadMessage<pb::ShardCut>(cut_blob));
  return cut.shards_size() > 1 && failure_count + pending_failure_count < kMaxCalibrationAttempts;
}

absl::StatusOr<bool> CanRaisePrecision(BuildHistory& history) {
  const pb::BuildSpec& spec = history.spec();
  if (spec.has_base_manifest() || spec.bits_per_dimension() > 0) return false;
  ASSIGN_OR_RETURN(const pb::Blob blob, GetCodecBlob(history));
  ASSIGN_OR_RETURN(const auto codec, history.reader().ReadMessage<pb::Codec>(blob));
  return codec.encoding() != kRawEncoding &&
         history.CountStages(pb::STAGE_RAISE_PRECISION) < kMaxPrecisionStep;
}

// A precise tier replaces a repeat with more bits, and a recalibration keeps such a tier.
absl::StatusOr<bool> MayAddPreciseTier(BuildHistory& history) {
  if (history.spec().has_base_manifest()) {
    ASSIGN_OR_RETURN(const auto base,
                     ReadManifest(history.store(), history.spec().base_manifest()));
    return base.probe_model().has_tier_limits();
  }
  // A correction has been started for requests that need more bits.
  if (history.spec().has_correction()) return false;
  ASSIGN_OR_RETURN(const pb::Blob blob, GetCodecBlob(history));
  ASSIGN_OR_RETURN(const auto codec, history.reader().ReadMessage<pb::Codec>(blob));
  if (codec.precise_list_encoding() != kRawEncoding) return false;
  return CanRaisePrecision(history);
}

absl::Status SetQuerySample(BuildHistory& history, pb::VersionManifest& manifest) {
  manifest.clear_query_sample();
  if (history.layout().query_source() == pb::QUERY_SOURCE_BASE_VECTORS) return absl::OkStatus();
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  ASSIGN_OR_RETURN(const pb::Blob sample, pin->blobs.FindUnique(pb::BLOB_QUERY_SAMPLE));
  *manifest.mutable_query_sample() = history.reader().GetObjectRef(sample);
  // This read gets a damaged sample recomputed.
  return history.reader().Read(sample).status();
}

absl::StatusOr<StagePlan> FinishBuild(BuildHistory& history, const pb::CalibrationState& state) {
  ASSIGN_OR_RETURN(pb::VersionManifest manifest, AssembleDraftManifest(history));
  RETURN_IF_ERROR(AddPartitionGraph(history, manifest));
  RETURN_IF_ERROR(SetQuerySample(history, manifest));
  *manifest.mutable_probe_model() = state.model();
  *manifest.mutable_recall_report() = state.report();
  StagePlan plan{.name = "done", .progress_begin = 1, .progress_end = 1};
  ASSIGN_OR_RETURN(plan.manifest, history.WritePlanMessage("manifest", manifest));
  return plan;
}

}  // namespace

absl::StatusOr<StagePlan> PlanMeasureStage(BuildHistory& history) {
  const pb::BuildLayout& layout = history.layout();
  ASSIGN_OR_RETURN(const StageOutput* train, history.GetOutput(pb::STAGE_TRAIN));
  ASSIGN_OR_RETURN(const StageOutput* assign, history.GetOutput(pb::STAGE_ASSIGN));
  ASSIGN_OR_RETURN(const BlobSpan state_blob, FindStateBlob(history));
  ASSIGN_OR_RETURN(const auto state,
                   ReadState(history.reader(), state_blob, history.spec(), layout));
  ASSIGN_OR_RETURN(pb::VersionManifest draft, AssembleDraftManifest(history));
  // The pilot would take skipped shards for a loss of routing, and score more groups until it
  // asked them all.
  if (state.round() == pb::CALIBRATION_ROUND_PILOT) {
    draft.clear_home_skipped_share();
    draft.clear_max_skipped_share();
  }
  ASSIGN_OR_RETURN(const pb::ObjectRef manifest, history.WritePlanMessage("draft-manifest", draft));

  StageBuilder stage(history, pb::STAGE_MEASURE);
  const uint32_t end_query = state.first_query() + state.query_count();
  for (uint32_t query = state.first_query(); query < end_query;
       query += layout.queries_per_task()) {
    pb::TaskInput& task = stage.AddTask(pb::TASK_MEASURE);
    task.set_first_key(query);
    task.set_key_count(std::min(layout.queries_per_task(), end_query - query));
    *task.mutable_manifest() = manifest;
    AddBlobs(state_blob, task);
    ASSIGN_OR_RETURN(
        const pb::Blob block,
        train->blobs.FindUnique(pb::BLOB_QUERY_BLOCK, query - query % kQueryBlockSize));
    AddBlob(block, task);
    AddBlobs(assign->blobs.Find(pb::BLOB_NEIGHBORS, GetNeighborKey(layout, query)), task);
  }
  StagePlan plan = stage.Finish();
  if (state_blob.empty()) AddIdIndexWarning(draft, plan.warnings);
  return plan;
}

absl::Status RunMeasureTask(TaskContext& context) {
  const uint32_t first_query = context.input().first_key();
  const uint32_t query_count = context.input().key_count();
  const uint32_t offset = first_query % kQueryBlockSize;
  ASSIGN_OR_RETURN(const pb::CalibrationState state, ReadState(context));
  ASSIGN_OR_RETURN(const auto block,
                   context.ReadMessage<pb::QueryBlock>(pb::BLOB_QUERY_BLOCK, first_query - offset));
  CalibrationQueries queries{first_query,
                             ViewFloatMatrix(block.vectors()).SliceRows(offset, query_count)};
  if (!block.own_ids().empty()) queries.own_ids = {block.own_ids().data() + offset, query_count};
  if (!block.weights().empty()) queries.weights = {block.weights().data() + offset, query_count};
  Denylist denylist;
  if (state.round() == pb::CALIBRATION_ROUND_GATE) {
    ASSIGN_OR_RETURN(denylist, Denylist::Read(context.store(), context.spec().denylist()));
  }
  queries.denied_count = denylist.size();
  queries.is_denied = [&denylist](uint64_t id) { return denylist.Contains(id); };

  ASSIGN_OR_RETURN(const pb::CalibrationSamples samples,
                   MeasureQueries(context, state, block, queries));
  return context.WriteMessage(pb::BLOB_RECALL_SAMPLES, first_query, samples);
}

absl::StatusOr<StagePlan> PlanCalibrateStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* measure, history.GetOutput(pb::STAGE_MEASURE));
  ASSIGN_OR_RETURN(const BlobSpan state_blob, FindStateBlob(history));
  ASSIGN_OR_RETURN(const pb::Blob snapshot, GetSnapshotBlob(history));
  StageBuilder stage(history, pb::STAGE_CALIBRATE);
  ASSIGN_OR_RETURN(const bool can_skip_less, CanSkipLess(history, /*pending_failure_count=*/1));
  ASSIGN_OR_RETURN(const bool can_raise_precision, CanRaisePrecision(history));
  ASSIGN_OR_RETURN(const bool may_add_precise_tier, MayAddPreciseTier(history));
  pb::TaskInput& task = stage.AddTask(pb::TASK_CALIBRATE);
  task.set_may_add_precise_tier(may_add_precise_tier && !can_skip_less);
  task.set_is_last_calibration_attempt(!can_skip_less && !can_raise_precision);
  AddBlobs(state_blob, task);
  AddBlobs(measure->blobs.Find(pb::BLOB_RECALL_SAMPLES), task);
  RETURN_IF_ERROR(AddChangeSamples(history, task));
  // This may be the last stage of the build.
  AddBlob(snapshot, stage.AddTask(pb::TASK_CHECK_INPUTS));
  return stage.Finish();
}

absl::Status RunCalibrateTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const pb::CalibrationState state, ReadState(context));
  ASSIGN_OR_RETURN(const auto samples,
                   context.ReadMessages<pb::CalibrationSamples>(pb::BLOB_RECALL_SAMPLES));
  RETURN_IF_ERROR(ValidateRoundSamples(state, samples));
  absl::StatusOr<pb::CalibrationState> next = FinishCalibrationTask(context, state, samples);
  if (absl::IsOutOfRange(next.status())) {
    spdlog::warn("{}: calibration failed: {}", context.spec().object_prefix(),
                 next.status().message());
    context.summary().set_unreachable_target(next.status().message());
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(next.status());
  if (state.round() == pb::CALIBRATION_ROUND_PILOT) {
    RETURN_IF_ERROR(SetChangedRegions(context, *next->mutable_model()));
  }
  return context.WriteMessage(pb::BLOB_CALIBRATION_STATE, 0, *next);
}

absl::StatusOr<StagePlan> PlanAfterCalibrateStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* output, history.GetOutput(pb::STAGE_CALIBRATE));
  const BlobSpan state_blob = output->blobs.Find(pb::BLOB_CALIBRATION_STATE);
  if (state_blob.empty()) {
    const std::string& reason = output->summaries[0].unreachable_target();
    ASSIGN_OR_RETURN(const bool can_skip_less, CanSkipLess(history));
    ASSIGN_OR_RETURN(const bool can_raise_precision, CanRaisePrecision(history));
    if (!can_skip_less && !can_raise_precision) return absl::OutOfRangeError(reason);
    ASSIGN_OR_RETURN(StagePlan plan,
                     can_skip_less ? PlanMeasureStage(history) : PlanRaisePrecisionStage(history));
    plan.warnings.push_back(absl::StrCat("calibration is repeated with ",
                                         can_skip_less ? "more shards per query" : "more bits",
                                         ", because ", reason));
    return plan;
  }
  ASSIGN_OR_RETURN(const auto state,
                   ReadState(history.reader(), state_blob, history.spec(), history.layout()));
  return state.round() == pb::CALIBRATION_ROUND_DONE ? FinishBuild(history, state)
                                                     : PlanMeasureStage(history);
}

}  // namespace flashvec
