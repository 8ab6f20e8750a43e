#include <algorithm>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>
#include <absl/strings/str_cat.h>

#include "build/calibration/calibration.h"
#include "build/planning/build_layout.h"
#include "build/planning/stage_builder.h"
#include "build/space/export_space.h"
#include "build/space/live_rows.h"
#include "build/space/row_sample.h"
#include "build/space/space_change.h"
#include "build/stages/attributes.h"
#include "build/stages/merge_writes.h"
#include "build/stages/query_assignment.h"
#include "build/stages/query_sample.h"
#include "build/stages/snapshot.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/task/float_matrix.h"
#include "build/task/shuffle.h"
#include "build/task/stored_rows.h"
#include "build/verification/multiset_digest.h"
#include "storage/objects/version_files.h"
#include "util/hash.h"
#include "util/status_macros.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

// Seeds of the independent hashes of an id.
constexpr uint64_t kSampleSeed = 11;
constexpr uint64_t kBucketSeed = 12;

absl::StatusOr<pb::Snapshot> ReadBaseSnapshot(const pb::BuildSpec& spec, ObjectStore& store,
                                              pb::BuildLayout& layout) {
  ASSIGN_OR_RETURN(const pb::VersionManifest base,
                   ReadManifest(store, spec.has_base_manifest() ? spec.base_manifest()
                                                                : spec.rebuilt_manifest()));
  if (base.metric() != spec.metric()) {
    return absl::InvalidArgumentError(absl::StrCat("metric is ", GetMetricName(spec.metric()),
                                                   ", but version ", base.version(), " has ",
                                                   GetMetricName(base.metric())));
  }
  ASSIGN_OR_RETURN(pb::Snapshot snapshot, ReadVersionSnapshot(store, base));
  RETURN_IF_ERROR(CheckSnapshotUnchanged(snapshot, store));
  snapshot.set_has_signed_ids(base.has_signed_ids());
  for (const pb::AttributeColumn& column : base.codec().attributes()) {
    layout.add_attribute_type_keys(MakeTypeKey(column));
  }
  if (snapshot.vector_count() == 0 && !MergesWrites(spec)) {
    return absl::FailedPreconditionError(absl::StrCat("version ", base.version(), " has no rows"));
  }
  return snapshot;
}

// Sampling by id makes the samples, and so the lists, independent of the order of the rows and of
// their division into files.
bool IsSampled(uint64_t id, uint64_t sample_count, uint64_t vector_count) {
  return CombineHashes(kSampleSeed, id) % vector_count < sample_count;
}

uint32_t GetBucket(uint64_t id, uint32_t bucket_count) {
  return CombineHashes(kBucketSeed, id) % bucket_count;
}

class RowScanner {
 public:
  explicit RowScanner(TaskContext& context)
      : context_(context),
        layout_(context.layout()),
        format_(context.GetVectorFormat()),
        attributes_(context.spec()),
        ids_(context, pb::BLOB_IDS),
        row_sample_(context, pb::BLOB_SAMPLED_ROWS),
        core_sample_(context, pb::BLOB_CORE_SAMPLE),
        tree_sample_(context, pb::BLOB_TREE_SAMPLE) {}

  absl::Status AddBatch(const InputBatch& batch) {
    pb::TaskSummary& summary = context_.summary();
    AddRowsToDigest(batch, *summary.mutable_row_digest());
    summary.set_min_id(std::min(summary.min_id(), batch.id_range.min_id));
    summary.set_max_id(std::max(summary.max_id(), batch.id_range.max_id));
    RETURN_IF_ERROR(attributes_.AddBatch(batch));
    for (size_t row = 0; row < batch.ids.size(); ++row) {
      const uint64_t id = batch.ids[row];
      AddToDigest(id, *summary.mutable_id_digest());
      RETURN_IF_ERROR(AddId(id, batch.first_row + row));
      RETURN_IF_ERROR(AddToSamples(batch, row));
    }
    return context_.CheckCancelled();
  }

  absl::Status Flush() {
    RETURN_IF_ERROR(attributes_.WriteKeys(context_));
    RETURN_IF_ERROR(ids_.Flush());
    RETURN_IF_ERROR(row_sample_.Flush());
    RETURN_IF_ERROR(core_sample_.Flush());
    return tree_sample_.Flush();
  }

 private:
  absl::Status AddId(uint64_t id, uint64_t row) {
    if (layout_.id_bucket_count() == 0) return absl::OkStatus();
    payload_.clear();
    AppendVarint(id, payload_);
    AppendVarint(row, payload_);
    return ids_.Add(GetBucket(id, layout_.id_bucket_count()), payload_);
  }

  absl::Status AddToSamples(const InputBatch& batch, size_t row) {
    const uint64_t id = batch.ids[row];
    const bool is_core = IsSampled(id, layout_.core_sample_count(), layout_.vector_count());
    const bool is_in_tree_sample =
        IsSampled(id, layout_.tree_sample_count(), layout_.vector_count());
    const bool is_in_row_sample = IsInRowSample(id, layout_.vector_count());
    if (!is_core && !is_in_tree_sample && !is_in_row_sample) return absl::OkStatus();
    payload_.clear();
    format_.Append(id, batch.stored_vectors.row(row), payload_);
    if (is_in_row_sample) RETURN_IF_ERROR(row_sample_.Add(0, payload_));
    if (is_core) {
      const auto& tuples = batch.attribute_tuples;
      RETURN_IF_ERROR(core_sample_.Add(0, tuples.empty() ? payload_ : payload_ + tuples[row]));
    }
    if (!is_in_tree_sample) return absl::OkStatus();
    // A bucket only divides the work of routing the sample, and one per task saves requests.
    return tree_sample_.Add(context_.summary().id().index() % layout_.coarse_cluster_count(),
                            payload_);
  }

  TaskContext& context_;
  const pb::BuildLayout& layout_;
  const VectorFormat format_;
  AttributeCollector attributes_;
  ShuffleWriter ids_;
  ShuffleWriter row_sample_;
  ShuffleWriter core_sample_;
  ShuffleWriter tree_sample_;
  std::string payload_;
};

// Sets the fields of `layout` that do not follow from the result.
absl::StatusOr<pb::Snapshot> PinRows(TaskContext& context, bool pins_merged_rows,
                                     pb::BuildLayout& layout) {
  const pb::BuildSpec& spec = context.spec();
  if (pins_merged_rows) {
    layout.set_merge_bucket_count(context.layout().merge_bucket_count());
    *layout.mutable_attribute_type_keys() = context.layout().attribute_type_keys();
    layout.set_default_attribute_types(context.layout().default_attribute_types());
    return context.input().snapshot();
  }
  if (spec.has_base_manifest() || spec.has_rebuilt_manifest()) {
    return ReadBaseSnapshot(spec, context.store(), layout);
  }
  for (int i = 0; MergesWrites(spec) && i < spec.input_options().attribute_columns_size(); ++i) {
    layout.add_attribute_type_keys();
  }
  std::vector<std::string> warnings;
  ASSIGN_OR_RETURN(pb::Snapshot snapshot,
                   PinSnapshot(spec, context.store(), warnings, /*preferred_embedding_column=*/{},
                               layout.mutable_default_attribute_types()));
  if (MergesWrites(spec) && spec.is_input_revision_unknown()) {
    warnings.emplace_back(
        "the build replays every write of the index over its input, also over newer values; pass "
        "--as-of-revision with the result of `flashvec get-revision` from before the export");
  }
  for (const std::string& warning : warnings) {
    context.summary().add_warnings(SanitizeMessage(warning));
  }
  return snapshot;
}

// BuildSpec.min_vector_count, scaled by the effect of the merged writes on the served version.
absl::StatusOr<uint64_t> ComputeMinRowCount(const TaskContext& context) {
  const pb::BuildSpec& spec = context.spec();
  if (spec.min_vector_count() == 0 || spec.base_revision() == 0) return spec.min_vector_count();
  ASSIGN_OR_RETURN(const auto served, ReadManifest(context.store(), spec.served_manifest()));
  ASSIGN_OR_RETURN(const LiveRows rows,
                   EstimateLiveRows(context.store(), served, spec.base_revision()));
  return static_cast<uint64_t>(absl::uint128(spec.min_vector_count()) * rows.min_count /
                               std::max<uint64_t>(served.vector_count(), 1));
}

}  // namespace

absl::StatusOr<StagePlan> PlanPinStage(BuildHistory& history) {
  StageBuilder stage(history, pb::STAGE_PIN);
  stage.AddTask(pb::TASK_PIN);
  return stage.Finish();
}

absl::Status RunPinTask(TaskContext& context) {
  const pb::BuildSpec& spec = context.spec();
  pb::BuildLayout& layout = *context.summary().mutable_layout();
  bool pins_merged_rows = context.input().has_snapshot();
  ASSIGN_OR_RETURN(pb::Snapshot snapshot, PinRows(context, pins_merged_rows, layout));
  ASSIGN_OR_RETURN(const SpaceChoice space, ChooseSpace(context, snapshot));
  if (pins_merged_rows && space != GetSpaceChoice(context.layout())) {
    pins_merged_rows = false;
    layout.Clear();
    ASSIGN_OR_RETURN(snapshot, PinRows(context, pins_merged_rows, layout));
  }
  layout.set_space_id(space.space_id);
  layout.set_rejects_unverified_spaces(space.rejects_unverified_spaces);
  RETURN_IF_ERROR(context.WriteMessage(pb::BLOB_SNAPSHOT, 0, snapshot));
  // Only the input of a merge can be empty, and a layout cannot.
  snapshot.set_vector_count(std::max<uint64_t>(snapshot.vector_count(), 1));
  layout.MergeFrom(ChooseBuildLayout(spec, snapshot));
  if (MergesWrites(spec) && !pins_merged_rows) return PinLogRanges(context);

  // The publication compares with the version that is served then.
  absl::StatusOr<uint64_t> min_count = ComputeMinRowCount(context);
  if (IsMissingOrDamaged(min_count.status())) min_count = 0;
  RETURN_IF_ERROR(min_count.status());
  if (snapshot.vector_count() < *min_count) {
    return absl::FailedPreconditionError(
        absl::StrCat("the input has ", snapshot.vector_count(), " rows, fewer than the required ",
                     *min_count, "; it may be a partial export, so it needs --allow-shrink"));
  }
  if (!spec.has_base_manifest()) RETURN_IF_ERROR(CheckManifestSize(spec, layout));
  RETURN_IF_ERROR(CheckTaskMemory(spec, layout));
  const VectorFormat format(spec.metric(), layout.dimension(),
                            static_cast<ElementType>(layout.element_type()));
  RETURN_IF_ERROR(CheckTaskOutputSize(spec, layout.vector_count(), format.payload_bytes(),
                                      context.store().max_object_bytes()));

  RETURN_IF_ERROR(WriteQuerySamples(context, layout));
  RETURN_IF_ERROR(CheckQuerySource(
      spec, layout,
      absl::StrCat(spec.queries_file().empty() ? "the nodes' live sample" : spec.queries_file(),
                   " has fewer than ", kMinCalibrationQueryCount, " distinct ones")));
  return PinQueryLog(context, layout);
}

absl::StatusOr<StagePlan> PlanScanStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(std::vector<pb::Snapshot> parts, ReadSnapshotParts(history));
  StageBuilder stage(history, pb::STAGE_SCAN);
  for (pb::Snapshot& part : parts) {
    *stage.AddTask(pb::TASK_SCAN).mutable_snapshot() = std::move(part);
  }
  StagePlan plan = stage.Finish();
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  plan.warnings.assign(pin->summaries[0].warnings().begin(), pin->summaries[0].warnings().end());
  return plan;
}

absl::Status RunScanTask(TaskContext& context) {
  RowScanner scanner(context);
  RETURN_IF_ERROR(ReadSnapshot(context.input().snapshot(), context.spec().metric(), context.store(),
                               [&](const InputBatch& batch) { return scanner.AddBatch(batch); }));
  return scanner.Flush();
}

absl::StatusOr<StagePlan> PlanCheckIdsStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const pb::Blob snapshot, GetSnapshotBlob(history));
  ASSIGN_OR_RETURN(const StageOutput* scan, history.GetOutput(pb::STAGE_SCAN));
  const uint64_t id_count = SumRecordCounts(scan->blobs.Find(pb::BLOB_IDS));
  if (id_count != history.layout().vector_count()) {
    return absl::FailedPreconditionError(absl::StrCat(
        "the shuffle delivered ", id_count, " ids, expected ", history.layout().vector_count()));
  }
  ASSIGN_OR_RETURN(const IdRange id_range, GetScannedIdRange(history));
  RETURN_IF_ERROR(id_range.CheckFitsOneType());
  StageBuilder stage(history, pb::STAGE_CHECK_IDS);
  stage.AddKeyedTasks(pb::TASK_CHECK_IDS, history.layout().id_bucket_count(),
                      [&](pb::TaskInput& task) {
                        AddBlob(snapshot, task);
                        AddKeyedBlobs(scan->blobs, pb::BLOB_IDS, task);
                      });
  return stage.Finish();
}

absl::Status RunCheckIdsTask(TaskContext& context) {
  return context.ForEachKey([&](uint32_t bucket) {
    absl::flat_hash_map<uint64_t, uint64_t> row_by_id;
    return context.ReadRecords(context.blobs().Find(pb::BLOB_IDS, bucket), [&](Record record) {
      ASSIGN_OR_RETURN(const uint64_t id, ConsumeVarint(record.payload));
      ASSIGN_OR_RETURN(const uint64_t row, ConsumeVarint(record.payload));
      const auto [entry, is_new] = row_by_id.emplace(id, row);
      if (is_new) return absl::OkStatus();
      ASSIGN_OR_RETURN(const auto snapshot, context.ReadMessage<pb::Snapshot>(pb::BLOB_SNAPSHOT));
      return MakeRepeatedIdError(snapshot, id, entry->second, row);
    });
  });
}

absl::Status RunCheckInputsTask(TaskContext& context) {
  ASSIGN_OR_RETURN(const auto snapshot, context.ReadMessage<pb::Snapshot>(pb::BLOB_SNAPSHOT));
  return CheckSnapshotUnchanged(snapshot, context.store());
}

}  // namespace flashvec
