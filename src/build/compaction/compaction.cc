#include "build/compaction/compaction.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "build/calibration/calibration_rounds.h"
#include "build/compaction/base_version.h"
#include "build/compaction/demand_queries.h"
#include "build/compaction/stand_in_queries.h"
#include "build/planning/build_layout.h"
#include "build/planning/key_division.h"
#include "build/planning/stage_builder.h"
#include "build/stages/draft_manifest.h"
#include "build/stages/exact_neighbors.h"
#include "build/stages/id_index.h"
#include "build/stages/merge_writes.h"
#include "build/stages/snapshot.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/verification/multiset_digest.h"
#include "build/writes/region_search.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr size_t kRoutedQueriesPerTask = 4096;
// Every task that chooses lists reads the routed queries of the new topics.
constexpr uint64_t kMinUpsertsPerTask = 16'384;
// The first of the gate's queries also determine one factor for all list counts.
constexpr size_t kScalingQueryCount = 3 * kCalibrationBlockSize;

class CompactionPlanner {
 public:
  CompactionPlanner(BuildHistory& history, pb::VersionManifest base, const StageOutput& merge)
      : history_(history),
        base_(std::move(base)),
        merge_(merge),
        upserted_count_(SumRecordCounts(merge.blobs.Find(pb::BLOB_UPSERTED_ROWS))),
        live_count_(upserted_count_ + SumRecordCounts(merge.blobs.Find(pb::BLOB_RETAINED_ROWS))) {}

  absl::StatusOr<StagePlan> PlanNextStage() {
    const pb::StageKind last_kind = history_.GetLastStageKind();
    ASSIGN_OR_RETURN(const StageOutput* last, history_.GetOutput(last_kind));
    for (const pb::TaskSummary& summary : last->summaries) {
      if (!summary.retraining_reason().empty()) return PlanRetraining(summary.retraining_reason());
    }
    switch (last_kind) {
      case pb::STAGE_MERGE_WRITES:
        return PlanFirstStage();
      case pb::STAGE_CHECK_SPACE:
        return PlanReadEntries();
      case pb::STAGE_READ_ENTRIES:
        return PlanAssign(*last);
      case pb::STAGE_ASSIGN:
        return PlanStoreRows(*last);
      case pb::STAGE_STORE_ROWS:
        return PlanPack(*last);
      case pb::STAGE_PACK:
        return PlanVerify(*last);
      default:
        return PlanGateOrManifest(*last);
    }
  }

 private:
  absl::StatusOr<StagePlan> PlanRetraining(const std::string& reason) {
    ASSIGN_OR_RETURN(StagePlan plan, PlanPinMergedRowsStage(history_, pb::TASK_PIN));
    plan.warnings.push_back("the compaction trains new lists, because " + reason);
    return plan;
  }

  absl::StatusOr<StagePlan> PlanFirstStage() {
    const bool can_repack = base_.has_router_directory() && base_.has_stored_rows();
    // Training needs rows. Empty lists keep the schema of the index for later upserts.
    if (live_count_ == 0 && can_repack) return PlanReadEntries();
    if (!history_.spec().is_compaction() || !can_repack) {
      return PlanPinMergedRowsStage(history_, pb::TASK_PIN);
    }
    const bool has_queries = base_.has_query_sample() ||
                             base_.recall_report().query_source() == pb::QUERY_SOURCE_BASE_VECTORS;
    if (!base_.has_partition_tree() || !has_queries) {
      return PlanRetraining("the version lacks its partition tree or its calibration queries");
    }
    // The probe model has no list count for a k above its number of rows.
    const uint64_t max_k = std::min<uint64_t>(live_count_, base_.promise().max_k());
    if (max_k != base_.probe_model().knots().rbegin()->k()) {
      return PlanRetraining("the index has fewer rows than its largest k");
    }
    if (2 * upserted_count_ > live_count_ ||
        2 * live_count_ < GetListTraining(base_).vector_count()) {
      return PlanRetraining("most rows have changed");
    }
    return PlanPinMergedRowsStage(history_, pb::TASK_PIN_COMPACTION);
  }

  QueryRange GetGateQueries() const {
    if (live_count_ == 0) return {};
    return GetRoundQueries(history_.spec().promise(), pb::CALIBRATION_ROUND_GATE,
                           history_.layout().query_count(), live_count_);
  }

  bool HasScaledCounts() const { return history_.CountStages(pb::STAGE_CALIBRATE) > 0; }

  static uint32_t GetFirstQueryOfBlock(size_t query) { return query - query % kQueryBlockSize; }

  // A task that reads the manifest of a very large index needs the memory of several threads.
  void ReserveManifestMemory(pb::TaskInput& task) const {
    task.set_extra_thread_count(
        CountExtraThreads(history_.spec(), history_.layout(), pb::TASK_MEASURE));
  }

  // Each task gets the codec and the id of the new lists.
  absl::Status AddPartitionTasks(pb::TaskKind kind, StageBuilder& stage,
                                 absl::FunctionRef<void(pb::TaskInput&)> add_inputs) {
    ASSIGN_OR_RETURN(const pb::Blob codec, GetCodecBlob(history_));
    const pb::MultisetDigest rows = SumDigests(merge_, &pb::TaskSummary::row_digest);
    const pb::MultisetDigest writes = SumDigests(merge_, &pb::TaskSummary::received_row_digest);
    const uint64_t list_set_id =
        CombineHashes(base_.list_set_id(), CombineHashes(rows.first_sum(), writes.first_sum()));
    stage.AddKeyedTasks(kind, base_.partitions_size(), [&](pb::TaskInput& task) {
      ReserveManifestMemory(task);
      task.set_list_set_id(list_set_id);
      AddBlob(codec, task);
      add_inputs(task);
    });
    return absl::OkStatus();
  }

  absl::StatusOr<StagePlan> PlanReadEntries() {
    StageBuilder stage(history_, pb::STAGE_READ_ENTRIES);
    pb::TaskInput& codec_task = stage.AddTask(pb::TASK_WIDEN_CODEC);
    ReserveManifestMemory(codec_task);
    if (live_count_ == 0) return stage.Finish();

    ASSIGN_OR_RETURN(const StageOutput* pin, history_.GetOutput(pb::STAGE_PIN));
    ASSIGN_OR_RETURN(const StageOutput* scan, history_.GetOutput(pb::STAGE_SCAN));
    ASSIGN_OR_RETURN(const pb::TaskSummary scan_total, SumScanSummaries(history_));
    codec_task.set_max_id(scan_total.max_id());
    AddBlobs(scan->blobs.Find(pb::BLOB_ATTRIBUTE_KEYS), codec_task);
    AddBlobs(scan->blobs.Find(pb::BLOB_CORE_SAMPLE), codec_task);
    const QueryRange gate = GetGateQueries();
    for (size_t query = GetFirstQueryOfBlock(gate.begin); query < gate.end;
         query += kQueryBlockSize) {
      pb::TaskInput& task = stage.AddTask(pb::TASK_BOUND_QUERIES);
      task.set_first_key(query);
      task.set_key_count(std::min<size_t>(kQueryBlockSize, gate.end - query));
      AddBlobs(pin->blobs.Find(pb::BLOB_QUERY_SAMPLE), task);
      AddBlobs(scan->blobs.Find(pb::BLOB_CORE_SAMPLE), task);
    }
    if (upserted_count_ > 0) {
      pb::TaskInput& task = stage.AddTask(pb::TASK_BOUND_STAND_INS);
      UseStandInQueries(GetListTraining(base_).recall().k(), task);
      AddBlobs(scan->blobs.Find(pb::BLOB_CORE_SAMPLE), task);
      ReserveManifestMemory(task);
      for (const pb::BlobKind kind : {pb::BLOB_UPSERTED_ROWS, pb::BLOB_RETAINED_ROWS}) {
        uint64_t row_count = 0;
        for (uint32_t bucket = 0;
             bucket < history_.layout().merge_bucket_count() && row_count < kTopicSampleSize;
             ++bucket) {
          AddBlobs(merge_.blobs.Find(kind, bucket), task);
          row_count += SumRecordCounts(merge_.blobs.Find(kind, bucket));
        }
      }
      const size_t query_count = CountDemandQueries(base_);
      for (size_t query = 0; query < query_count; query += kRoutedQueriesPerTask) {
        pb::TaskInput& route_task = stage.AddTask(pb::TASK_ROUTE_QUERIES);
        ReserveManifestMemory(route_task);
        route_task.set_first_key(query);
        route_task.set_key_count(std::min(kRoutedQueriesPerTask, query_count - query));
        AddBlobs(scan->blobs.Find(pb::BLOB_CORE_SAMPLE), route_task);
      }
    }
    stage.AddKeyedTasks(pb::TASK_READ_ENTRIES, base_.partitions_size(),
                        [&](pb::TaskInput& task) { ReserveManifestMemory(task); });
    return stage.Finish();
  }

  absl::StatusOr<StagePlan> PlanAssign(const StageOutput& entries) {
    StageBuilder stage(history_, pb::STAGE_ASSIGN);
    if (upserted_count_ > 0) AddChooseListsTasks(entries, stage);
    stage.AddKeyedTasks(pb::TASK_JOIN_ENTRIES, history_.layout().merge_bucket_count(),
                        [&](pb::TaskInput& task) {
                          AddKeyedBlobs(entries.blobs, pb::BLOB_LIST_ENTRIES, task);
                          AddKeyedBlobs(merge_.blobs, pb::BLOB_RETAINED_ROWS, task);
                        });
    RETURN_IF_ERROR(AddExactSearchTasks(/*uses_stand_ins=*/false, stage));
    return stage.Finish();
  }

  void AddChooseListsTasks(const StageOutput& entries, StageBuilder& stage) const {
    const uint64_t bucket_count = history_.layout().merge_bucket_count();
    const uint64_t buckets_per_task =
        std::max(DivideRoundingUp(kMinUpsertsPerTask * bucket_count, upserted_count_),
                 DivideRoundingUp(bucket_count, GetMaxKeyedTaskCount(live_count_)));
    for (uint64_t bucket = 0; bucket < bucket_count; bucket += buckets_per_task) {
      pb::TaskInput& task = stage.AddTask(pb::TASK_CHOOSE_LISTS);
      ReserveManifestMemory(task);
      task.set_first_key(bucket);
      task.set_key_count(std::min(buckets_per_task, bucket_count - bucket));
      AddKeyedBlobs(merge_.blobs, pb::BLOB_UPSERTED_ROWS, task);
      AddBlobs(entries.blobs.Find(pb::BLOB_ROUTED_QUERIES), task);
    }
  }

  // Adds tasks that find the exact neighbors of the gate's queries or of the stand-ins, among all
  // rows and among the upserted ones.
  absl::Status AddExactSearchTasks(bool uses_stand_ins, StageBuilder& stage) {
    ASSIGN_OR_RETURN(const StageOutput* entries, history_.GetOutput(pb::STAGE_READ_ENTRIES));
    ASSIGN_OR_RETURN(const pb::Snapshot live_rows, DescribeMergedRows(history_));
    ASSIGN_OR_RETURN(const auto upserted_rows,
                     DescribeMergedRows(history_, {pb::BLOB_UPSERTED_ROWS}));
    for (const pb::BlobKind kind :
         {uses_stand_ins ? pb::BLOB_STAND_IN_NEIGHBORS : pb::BLOB_NEIGHBORS,
          pb::BLOB_UPSERTED_NEIGHBORS}) {
      if (kind != pb::BLOB_NEIGHBORS && upserted_count_ == 0) break;
      const pb::Snapshot& rows = kind == pb::BLOB_UPSERTED_NEIGHBORS ? upserted_rows : live_rows;
      for (pb::Snapshot& part : SplitSnapshot(rows, GetInputTaskRowCount(live_count_))) {
        pb::TaskInput& task = stage.AddTask(pb::TASK_SEARCH_LIVE_ROWS);
        *task.mutable_snapshot() = std::move(part);
        task.set_neighbor_kind(kind);
        if (uses_stand_ins) {
          AddStandInQueries(*entries, task);
          continue;
        }
        task.set_first_key(GetFirstQueryOfBlock(GetGateQueries().begin));
        task.set_key_count(GetGateQueries().end - task.first_key());
        AddKeyedBlobs(entries->blobs, pb::BLOB_QUERY_BLOCK, task);
      }
    }
    return absl::OkStatus();
  }

  void AddStandInQueries(const StageOutput& entries, pb::TaskInput& task) const {
    UseStandInQueries(GetListTraining(base_).recall().k(), task);
    AddBlobs(entries.blobs.Find(pb::BLOB_QUERY_BLOCK, kStandInBlockKey), task);
  }

  absl::StatusOr<StagePlan> PlanStoreRows(const StageOutput& assign) {
    StageBuilder stage(history_, pb::STAGE_STORE_ROWS);
    ASSIGN_OR_RETURN(const StageOutput* entries, history_.GetOutput(pb::STAGE_READ_ENTRIES));
    RETURN_IF_ERROR(AddPartitionTasks(pb::TASK_PROPOSE_ENTRIES, stage, [&](pb::TaskInput& task) {
      AddBlobs(entries->blobs.Find(pb::BLOB_TRAINING_QUERIES), task);
      AddKeyedBlobs(assign.blobs, pb::BLOB_VECTORS, task);
    }));
    RETURN_IF_ERROR(AddExactSearchTasks(/*uses_stand_ins=*/true, stage));
    return stage.Finish();
  }

  static void AddProposalBlobs(const StageOutput& store_rows, pb::TaskInput& task) {
    for (const auto kind : {pb::BLOB_STORED_ROWS, pb::BLOB_OWN_PROPOSALS, pb::BLOB_PROPOSALS}) {
      AddKeyedBlobs(store_rows.blobs, kind, task);
    }
  }

  absl::StatusOr<StagePlan> PlanPack(const StageOutput& store_rows) {
    StageBuilder stage(history_, pb::STAGE_PACK);
    // The verify stage reads the proposals again.
    for (const pb::Blob& blob : store_rows.blobs.GetAll()) stage.RetainBlob(blob);
    stage.SetCostBlobs(store_rows.blobs.Find(pb::BLOB_PROPOSALS));
    RETURN_IF_ERROR(AddPartitionTasks(
        pb::TASK_REPACK, stage, [&](pb::TaskInput& task) { AddProposalBlobs(store_rows, task); }));
    RETURN_IF_ERROR(AddRouteIdRowsTasks(history_, stage));
    return stage.Finish();
  }

  absl::StatusOr<StagePlan> PlanVerify(const StageOutput& pack) {
    ASSIGN_OR_RETURN(const StageOutput* store_rows, history_.GetOutput(pb::STAGE_STORE_ROWS));
    StageBuilder stage(history_, pb::STAGE_VERIFY);
    pb::TaskInput& router_task = stage.AddTask(pb::TASK_UPDATE_ROUTER);
    ReserveManifestMemory(router_task);
    AddBlobs(pack.blobs.Find(pb::BLOB_ROUTER_SECTIONS), router_task);
    stage.SetCostBlobs(store_rows->blobs.Find(pb::BLOB_PROPOSALS));
    RETURN_IF_ERROR(AddPartitionTasks(pb::TASK_VERIFY, stage, [&](pb::TaskInput& task) {
      AddKeyedBlobs(pack.blobs, pb::BLOB_LISTS, task);
      AddKeyedBlobs(pack.blobs, pb::BLOB_GROUP_BLOCKS, task);
      AddProposalBlobs(*store_rows, task);
    }));
    stage.AddKeyedTasks(pb::TASK_VERIFY_ROWS, base_.partitions_size(), [&](pb::TaskInput& task) {
      AddKeyedBlobs(store_rows->blobs, pb::BLOB_STORED_ROWS, task);
    });
    RETURN_IF_ERROR(AddPackIdBucketsTasks(history_, stage));
    return stage.Finish();
  }

  absl::StatusOr<StagePlan> PlanGateOrManifest(const StageOutput& last) {
    ASSIGN_OR_RETURN(pb::VersionManifest manifest, AssembleManifest());
    if (live_count_ > 0) {
      ASSIGN_OR_RETURN(const StageOutput* output,
                       history_.GetOutput({pb::STAGE_READ_ENTRIES, pb::STAGE_CALIBRATE}));
      ASSIGN_OR_RETURN(const pb::Blob blob, output->blobs.FindUnique(pb::BLOB_CALIBRATION_STATE));
      if (history_.GetLastStageKind() == pb::STAGE_MEASURE) {
        if (!HasScaledCounts()) RETURN_IF_ERROR(CheckIdBuckets(history_, last, manifest));
        return PlanRecallCheck(*output, last);
      }
      ASSIGN_OR_RETURN(const auto state, history_.reader().ReadMessage<pb::CalibrationState>(blob));
      if (state.round() != pb::CALIBRATION_ROUND_DONE) return PlanMeasure(blob, manifest);
      *manifest.mutable_probe_model() = state.model();
      ASSIGN_OR_RETURN(const pb::Blob training, output->blobs.FindUnique(pb::BLOB_LIST_TRAINING));
      ASSIGN_OR_RETURN(*manifest.mutable_list_training(),
                       history_.reader().ReadMessage<pb::ListTraining>(training));
      // The limits below the range of k stay as callers know them.
      *manifest.mutable_recall_report()->mutable_results() = state.report().results();
    }
    StagePlan plan{.name = "done", .progress_begin = 1, .progress_end = 1};
    ASSIGN_OR_RETURN(plan.manifest, history_.WritePlanMessage("manifest", manifest));
    return plan;
  }

  absl::StatusOr<StagePlan> PlanMeasure(const pb::Blob& state, const pb::VersionManifest& draft) {
    ASSIGN_OR_RETURN(const auto manifest, history_.WritePlanMessage("draft-manifest", draft));
    ASSIGN_OR_RETURN(const StageOutput* entries, history_.GetOutput(pb::STAGE_READ_ENTRIES));
    ASSIGN_OR_RETURN(const StageOutput* assign, history_.GetOutput(pb::STAGE_ASSIGN));
    ASSIGN_OR_RETURN(const StageOutput* verify, history_.GetOutput(pb::STAGE_VERIFY));
    ASSIGN_OR_RETURN(const StageOutput* store_rows, history_.GetOutput(pb::STAGE_STORE_ROWS));
    const pb::BuildLayout& layout = history_.layout();
    StageBuilder stage(history_, pb::STAGE_MEASURE);
    const auto add_tasks = [&](pb::TaskKind kind, pb::BlobKind neighbor_kind, QueryRange queries) {
      for (size_t query = queries.begin; query < queries.end; query += layout.queries_per_task()) {
        pb::TaskInput& task = stage.AddTask(kind);
        ReserveManifestMemory(task);
        task.set_first_key(query);
        task.set_key_count(std::min<size_t>(layout.queries_per_task(), queries.end - query));
        task.set_neighbor_kind(neighbor_kind);
        *task.mutable_manifest() = manifest;
        AddBlob(state, task);
        const uint32_t key = GetNeighborKey(layout, query);
        const StageOutput* search = neighbor_kind == pb::BLOB_NEIGHBORS ? assign : store_rows;
        AddBlobs(search->blobs.Find(neighbor_kind, key), task);
        AddBlobs(search->blobs.Find(pb::BLOB_UPSERTED_NEIGHBORS, key), task);
        if (neighbor_kind == pb::BLOB_STAND_IN_NEIGHBORS) {
          AddStandInQueries(*entries, task);
          continue;
        }
        AddBlobs(entries->blobs.Find(pb::BLOB_QUERY_BLOCK, GetFirstQueryOfBlock(query)), task);
      }
    };
    const QueryRange gate = GetGateQueries();
    if (HasScaledCounts()) {
      add_tasks(pb::TASK_MEASURE, pb::BLOB_NEIGHBORS, gate);
      return stage.Finish();
    }
    AddVerifyMetadataTask(*verify, stage);
    RETURN_IF_ERROR(AddVerifyIdBucketsTasks(history_, stage));
    add_tasks(pb::TASK_MEASURE_COUNTS, pb::BLOB_NEIGHBORS,
              {gate.begin, std::min(gate.end, gate.begin + kScalingQueryCount)});
    if (upserted_count_ > 0) {
      add_tasks(pb::TASK_MEASURE_COUNTS, pb::BLOB_STAND_IN_NEIGHBORS, {0, kStandInCount});
    }
    StagePlan plan = stage.Finish();
    AddIdIndexWarning(draft, plan.warnings);
    return plan;
  }

  absl::StatusOr<StagePlan> PlanRecallCheck(const StageOutput& previous,
                                            const StageOutput& measure) {
    StageBuilder stage(history_, pb::STAGE_CALIBRATE);
    pb::TaskInput& task =
        stage.AddTask(HasScaledCounts() ? pb::TASK_CHECK_RECALL : pb::TASK_SCALE_COUNTS);
    ReserveManifestMemory(task);
    AddBlobs(previous.blobs.Find(pb::BLOB_CALIBRATION_STATE), task);
    AddBlobs(previous.blobs.Find(pb::BLOB_LIST_TRAINING), task);
    AddBlobs(measure.blobs.GetAll(), task);
    if (!HasScaledCounts()) RETURN_IF_ERROR(AddChangeSamples(history_, task));
    return stage.Finish();
  }

  // Returns FAILED_PRECONDITION unless the lists and the stored rows have exactly the live rows.
  absl::StatusOr<pb::VersionManifest> AssembleManifest() {
    const pb::BuildSpec& spec = history_.spec();
    pb::VersionManifest manifest = base_;
    *manifest.mutable_list_training() = GetListTraining(base_);
    SetVersionIdentity(spec, manifest);
    manifest.set_base_revision(spec.base_revision());
    manifest.set_vector_count(live_count_);
    const pb::Snapshot& rows = merge_.summaries[0].merged_rows();
    manifest.set_has_signed_ids(rows.has_signed_ids());
    RETURN_IF_ERROR(SetVerifiedLists(history_, rows, manifest));
    ChooseIdIndexLocation(spec, manifest);
    if (live_count_ > 0) RETURN_IF_ERROR(SetRowSample(history_, manifest));

    ASSIGN_OR_RETURN(const StageOutput* verify, history_.GetOutput(pb::STAGE_VERIFY));
    const pb::MultisetDigest stored_rows = SumDigests(*verify, &pb::TaskSummary::row_digest);
    *manifest.mutable_stored_rows()->mutable_row_digest() = stored_rows;
    ASSIGN_OR_RETURN(const pb::MultisetDigest live_rows, GetMergedRowDigest(history_));
    if (!AreDigestsEqual(stored_rows, live_rows) || live_rows.count() != live_count_ ||
        !AreDigestsEqual(manifest.id_digest(), SumDigests(merge_, &pb::TaskSummary::id_digest))) {
      return absl::FailedPreconditionError(
          "the primary entries or the stored rows are not the rows of merge-writes");
    }
    RETURN_IF_ERROR(CheckSpillCopies(history_));
    return manifest;
  }

  BuildHistory& history_;
  const pb::VersionManifest base_;
  const StageOutput& merge_;
  const uint64_t upserted_count_;
  const uint64_t live_count_;
};

}  // namespace

bool IsCompactionStageNext(const BuildHistory& history) {
  const pb::StageKind last_kind = history.GetLastStageKind();
  return (last_kind == pb::STAGE_MERGE_WRITES && history.spec().has_rebuilt_manifest()) ||
         (last_kind == pb::STAGE_CHECK_SPACE && history.layout().reuses_lists()) ||
         history.CountStages(pb::STAGE_READ_ENTRIES, /*since=*/pb::STAGE_PIN) > 0;
}

absl::StatusOr<StagePlan> PlanCompactionStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(auto base, ReadManifest(history.store(), history.spec().rebuilt_manifest()));
  ASSIGN_OR_RETURN(const StageOutput* merge, history.GetOutput(pb::STAGE_MERGE_WRITES));
  return CompactionPlanner(history, std::move(base), *merge).PlanNextStage();
}

}  // namespace flashvec
