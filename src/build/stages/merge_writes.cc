#include "build/stages/merge_writes.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>

#include "build/planning/build_layout.h"
#include "build/planning/stage_builder.h"
#include "build/space/export_space.h"
#include "build/space/row_sample.h"
#include "build/stages/routed_writes.h"
#include "build/stages/snapshot.h"
#include "build/stages/stage_products.h"
#include "build/task/shuffle.h"
#include "build/task/stored_rows.h"
#include "build/task/task_limits.h"
#include "build/verification/multiset_digest.h"
#include "build/writes/change_sample.h"
#include "build/writes/written_ids.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"
#include "writelog/stored_log.h"

namespace flashvec {
namespace {

constexpr uint64_t kBucketSeed = 14;
constexpr uint64_t kLogBytesPerTask = 16 * kMebibyte;
// A delete has 8 bytes in the log, so a bucket then fills about a fifth of the worker memory.
constexpr uint64_t kWorkerBytesPerLogByte = 128;
// Bounds the requests of a task if the segments are small.
constexpr size_t kSegmentsPerTask = 1000;
// A bucket has the rows of several route tasks, which makes its segments larger.
constexpr uint64_t kRouteTasksPerBucket = 4;
constexpr uint64_t kMaxRowsPerBucket = 1'000'000;
// Bounds the size of a manifest; see UnknownRevision.omitted_ids.
constexpr int kMaxOmittedIdCount = 10'000;

// Keeps the key whose type represents both, as DictionaryBuilder does.
void MergeTypeKey(std::string_view key, std::string& type_key) {
  if (!IsSubtype(GetKeyType(key), GetKeyType(type_key))) type_key = key;
}

void CollectTypeKeys(std::string_view tuple,
                     google::protobuf::RepeatedPtrField<std::string>& type_keys) {
  for (std::string& type_key : type_keys) {
    const std::string_view key = ConsumeKey(tuple);
    MergeTypeKey(key, type_key);
  }
}

absl::Status WriteLiveRows(const VectorBatch& rows, uint32_t bucket, ShuffleWriter& writer,
                           TaskContext& context) {
  AddRowsToDigest(rows.ids, rows.vectors, *context.summary().mutable_row_digest(),
                  rows.attribute_tuples);
  const VectorFormat format(kL2, context.layout().dimension(),
                            static_cast<ElementType>(context.input().snapshot().element_type()));
  std::string payload;
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    AddToDigest(rows.ids[row], *context.summary().mutable_id_digest());
    payload.clear();
    format.Append(rows.ids[row], rows.vectors.row(row), payload);
    if (!rows.attribute_tuples.empty()) payload += rows.attribute_tuples[row];
    RETURN_IF_ERROR(writer.Add(bucket, payload));
  }
  return absl::OkStatus();
}

// Adds those of the input's `rows` that ChooseSpace compares.
absl::Status SampleExportRows(const TaskContext& context, const VectorBatch& rows,
                              const WriteOverlay& overlay, ShuffleWriter& sample) {
  if (!ComparesExportSpace(context.spec())) return absl::OkStatus();
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    const uint64_t id = rows.ids[row];
    if (!IsInRowSample(id, context.layout().vector_count())) continue;
    std::string payload;
    context.GetVectorFormat().Append(id, rows.vectors.row(row), payload);
    RETURN_IF_ERROR(
        sample.Add(overlay.IsHidden(id) ? kHiddenSampleKey : kRetainedSampleKey, payload));
  }
  return absl::OkStatus();
}

using InputRowById = absl::flat_hash_map<uint64_t, uint64_t>;

// Adds the rows of a BLOB_ROUTED_ROWS `segment` to `input_row_by_id`, which must lack their ids.
absl::StatusOr<VectorBatch> DecodeRoutedRows(const TaskContext& context, std::string_view segment,
                                             InputRowById& input_row_by_id) {
  const pb::BuildLayout& layout = context.layout();
  // kL2 leaves the values as they are stored.
  const VectorFormat format(kL2, layout.dimension(),
                            static_cast<ElementType>(layout.element_type()));
  VectorBatch rows{Matrix(0, layout.dimension())};
  std::vector<float> vector(layout.dimension());
  while (!segment.empty()) {
    ASSIGN_OR_RETURN(Record record, ConsumeRecord(segment));
    ASSIGN_OR_RETURN(const uint64_t input_row, ConsumeVarint(record.payload));
    ASSIGN_OR_RETURN(const uint64_t id, format.Consume(record.payload, vector));
    if (const auto [entry, is_new] = input_row_by_id.emplace(id, input_row); !is_new) {
      ASSIGN_OR_RETURN(const auto snapshot, context.ReadMessage<pb::Snapshot>(pb::BLOB_SNAPSHOT));
      return MakeRepeatedIdError(snapshot, id, entry->second, input_row);
    }
    rows.ids.push_back(id);
    rows.vectors.AppendRow(vector);
    ASSIGN_OR_RETURN(const std::string_view tuple,
                     ConsumeAttributeTuple(layout.attribute_type_keys_size(), record.payload));
    if (!tuple.empty()) rows.attribute_tuples.emplace_back(tuple);
  }
  return rows;
}

// Adds the lowest ids of the input rows that `overlay` deletes although another model has them.
void AddOmittedIds(const InputRowById& input_row_by_id, WriteOverlay& overlay,
                   pb::TaskSummary& summary) {
  auto& ids = *summary.mutable_omitted_ids();
  for (const auto& [id, change] : overlay.changes()) {
    if (change.IsRecreated() && input_row_by_id.contains(id)) ids.Add(id);
  }
  std::ranges::sort(ids);
  ids.Truncate(std::min(ids.size(), kMaxOmittedIdCount + 1));
}

// `base_written_ids` are the result of ReadWrittenIds for the rebuilt version.
absl::Status MergeBucket(TaskContext& context, uint32_t bucket,
                         std::span<const uint64_t> base_written_ids, ChangeSampler& sampler) {
  ASSIGN_OR_RETURN(WriteOverlay overlay, ReadBucketWrites(context, bucket));
  ShuffleWriter retained_rows(context, pb::BLOB_RETAINED_ROWS);
  ShuffleWriter sample(context, pb::BLOB_SAMPLED_ROWS);
  InputRowById input_row_by_id;
  const auto merge_segment = [&](const pb::Blob&, const std::string& segment) {
    ASSIGN_OR_RETURN(VectorBatch rows, DecodeRoutedRows(context, segment, input_row_by_id));
    AddRowsToDigest(rows.ids, rows.vectors, *context.summary().mutable_received_row_digest(),
                    rows.attribute_tuples);
    RETURN_IF_ERROR(SampleExportRows(context, rows, overlay, sample));
    sampler.AddInputRows(rows, overlay);
    overlay.ApplyTo(rows);
    return WriteLiveRows(rows, bucket, retained_rows, context);
  };
  RETURN_IF_ERROR(
      context.ReadBlobs(context.blobs().Find(pb::BLOB_ROUTED_ROWS, bucket), merge_segment));
  RETURN_IF_ERROR(retained_rows.Flush());
  RETURN_IF_ERROR(sample.Flush());
  AddOmittedIds(input_row_by_id, overlay, context.summary());
  std::vector<uint64_t> written_ids = overlay.GetUpsertedIds();
  for (const uint64_t id : base_written_ids) {
    if (input_row_by_id.contains(id) && !overlay.IsHidden(id)) written_ids.push_back(id);
  }
  written_ids = SampleWrittenIds(std::move(written_ids), context.layout().merge_bucket_count());
  context.summary().mutable_written_ids()->Add(written_ids.begin(), written_ids.end());
  ShuffleWriter upserted_rows(context, pb::BLOB_UPSERTED_ROWS);
  const VectorBatch upserts = overlay.GetUpsertedRows();
  sampler.AddUpsertedRows(upserts);
  RETURN_IF_ERROR(WriteLiveRows(upserts, bucket, upserted_rows, context));
  return upserted_rows.Flush();
}

// The rows of a rebuild must be those that its version was proven to have.
absl::Status CheckRebuiltRows(const BuildHistory& history, const pb::MultisetDigest& row_digest) {
  if (!history.spec().has_rebuilt_manifest()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto base,
                   ReadManifest(history.store(), history.spec().rebuilt_manifest()));
  if (!base.has_stored_rows() || AreDigestsEqual(row_digest, base.stored_rows().row_digest())) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("the ", row_digest.count(),
                   " rows that the build read are not those of version ", base.version()));
}

}  // namespace

uint32_t GetMergeBucket(uint64_t id, uint32_t bucket_count) {
  return CombineHashes(kBucketSeed, id) % bucket_count;
}

absl::Status PinLogRanges(TaskContext& context) {
  const pb::BuildSpec& spec = context.spec();
  const StoredLog log(context.store(), spec.index());
  auto& range_ends = *context.summary().mutable_log_range_ends();
  uint64_t log_bytes = 0;
  for (uint64_t revision = spec.base_revision(); revision > spec.input_revision();) {
    RETURN_IF_ERROR(context.CheckCancelled());
    ASSIGN_OR_RETURN(const auto segments, log.ListSegments(revision - 1, kSegmentsPerTask));
    if (segments.empty()) return log.CreateMissingRecordError(spec.input_revision());
    uint64_t range_bytes = kLogBytesPerTask;
    for (const SegmentObject& segment : segments) {
      if (revision <= spec.input_revision()) break;
      if (range_bytes >= kLogBytesPerTask) {
        range_ends.Add(revision);
        range_bytes = 0;
      }
      range_bytes += segment.info.size;
      log_bytes += segment.info.size;
      revision = segment.previous_revision;
    }
  }
  std::ranges::reverse(range_ends);
  pb::BuildLayout& layout = *context.summary().mutable_layout();
  const uint64_t bucket_row_count = std::min(
      kMaxRowsPerBucket, kRouteTasksPerBucket * GetInputTaskRowCount(layout.vector_count()));
  layout.set_merge_bucket_count(
      1 + std::max(layout.vector_count() / bucket_row_count,
                   log_bytes * kWorkerBytesPerLogByte / spec.worker_memory_bytes()));
  return absl::OkStatus();
}

absl::StatusOr<StagePlan> PlanRouteWritesStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  StageBuilder stage(history, pb::STAGE_ROUTE_WRITES);
  uint64_t revision = history.spec().input_revision();
  for (const uint64_t end_revision : pin->summaries[0].log_range_ends()) {
    pb::BuildSpec& spec = *stage.AddTask(pb::TASK_ROUTE_WRITES).mutable_spec();
    spec.set_input_revision(std::exchange(revision, end_revision));
    spec.set_base_revision(end_revision);
  }
  ASSIGN_OR_RETURN(std::vector<pb::Snapshot> parts, ReadSnapshotParts(history));
  for (pb::Snapshot& part : parts) {
    *stage.AddTask(pb::TASK_ROUTE_ROWS).mutable_snapshot() = std::move(part);
  }
  RETURN_IF_ERROR(
      RequireConsistentMessage(pin->summaries[0], revision == history.spec().base_revision()));
  return stage.Finish();
}

absl::Status RunRouteRowsTask(TaskContext& context) {
  pb::TaskSummary& summary = context.summary();
  const pb::BuildLayout& layout = context.layout();
  *summary.mutable_layout() = layout;
  const VectorFormat format = context.GetVectorFormat();
  ShuffleWriter writer(context, pb::BLOB_ROUTED_ROWS);
  IdRange id_range;
  std::string payload;
  const auto route_batch = [&](const InputBatch& batch) -> absl::Status {
    AddRowsToDigest(batch, *summary.mutable_row_digest());
    id_range.AddRange(batch.id_range);
    for (size_t row = 0; row < batch.ids.size(); ++row) {
      payload.clear();
      AppendVarint(batch.first_row + row, payload);
      format.Append(batch.ids[row], batch.stored_vectors.row(row), payload);
      if (!batch.attribute_tuples.empty()) {
        payload += batch.attribute_tuples[row];
        CollectTypeKeys(batch.attribute_tuples[row],
                        *summary.mutable_layout()->mutable_attribute_type_keys());
      }
      RETURN_IF_ERROR(
          writer.Add(GetMergeBucket(batch.ids[row], layout.merge_bucket_count()), payload));
    }
    return context.CheckCancelled();
  };
  RETURN_IF_ERROR(ReadSnapshot(context.input().snapshot(), context.spec().metric(), context.store(),
                               route_batch));
  summary.set_min_id(id_range.min_id);
  summary.set_max_id(id_range.max_id);
  return writer.Flush();
}

absl::StatusOr<StagePlan> PlanMergeWritesStage(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* route, history.GetOutput(pb::STAGE_ROUTE_WRITES));
  ASSIGN_OR_RETURN(const pb::Blob input_blob, GetSnapshotBlob(history));
  ASSIGN_OR_RETURN(const auto input, history.reader().ReadMessage<pb::Snapshot>(input_blob));
  pb::Snapshot merged = DescribeStoredRows(input, /*segments=*/{}, history.reader());
  pb::BuildLayout layout = history.layout();
  IdRange id_range;
  bool has_signed_writes = false;
  for (const pb::TaskSummary& summary : route->summaries) {
    const auto& type_keys = summary.layout().attribute_type_keys();
    RETURN_IF_ERROR(
        RequireConsistentMessage(summary, type_keys.size() == layout.attribute_type_keys_size()));
    for (int column = 0; column < type_keys.size(); ++column) {
      MergeTypeKey(type_keys[column], *layout.mutable_attribute_type_keys(column));
    }
    if (summary.layout().element_type() != layout.element_type()) {
      merged.set_element_type(static_cast<uint32_t>(ElementType::kFloat32));
    }
    id_range.AddRange({summary.min_id(), summary.max_id()});
    has_signed_writes |= summary.has_signed_writes();
  }
  RETURN_IF_ERROR(id_range.CheckFitsOneType());
  merged.set_has_signed_ids(input.has_signed_ids() || id_range.min_id < 0 ||
                            (has_signed_writes && id_range.max_id <= INT64_MAX));

  StageBuilder stage(history, pb::STAGE_MERGE_WRITES);
  stage.AddKeyedTasks(pb::TASK_MERGE_WRITES, layout.merge_bucket_count(), [&](pb::TaskInput& task) {
    *task.mutable_layout() = layout;
    *task.mutable_snapshot() = merged;
    AddBlob(input_blob, task);
    AddKeyedBlobs(route->blobs, pb::BLOB_ROUTED_ROWS, task);
    AddKeyedBlobs(route->blobs, pb::BLOB_ROUTED_WRITES, task);
  });
  // No later stage reads the input files.
  AddBlob(input_blob, stage.AddTask(pb::TASK_CHECK_INPUTS));
  return stage.Finish();
}

absl::Status RunMergeWritesTask(TaskContext& context) {
  *context.summary().mutable_layout() = context.layout();
  *context.summary().mutable_merged_rows() = context.input().snapshot();
  std::vector<uint64_t> written_ids;
  if (context.spec().has_rebuilt_manifest()) {
    ASSIGN_OR_RETURN(const auto base,
                     ReadManifest(context.store(), context.spec().rebuilt_manifest()));
    ASSIGN_OR_RETURN(written_ids, ReadWrittenIds(context.store(), base));
  }
  ChangeSampler sampler(context, written_ids);
  RETURN_IF_ERROR(context.ForEachKey(
      [&](uint32_t bucket) { return MergeBucket(context, bucket, written_ids, sampler); }));
  return sampler.WriteSample();
}

absl::StatusOr<pb::MultisetDigest> GetMergedRowDigest(BuildHistory& history) {
  ASSIGN_OR_RETURN(const StageOutput* route, history.GetOutput(pb::STAGE_ROUTE_WRITES));
  ASSIGN_OR_RETURN(const StageOutput* merge, history.GetOutput(pb::STAGE_MERGE_WRITES));
  pb::MultisetDigest sent = SumDigests(*route, &pb::TaskSummary::row_digest);
  RETURN_IF_ERROR(CheckRebuiltRows(history, sent));
  MergeDigest(SumDigests(*route, &pb::TaskSummary::sent_row_digest), sent);
  const pb::MultisetDigest received = SumDigests(*merge, &pb::TaskSummary::received_row_digest);
  if (AreDigestsEqual(sent, received)) return SumDigests(*merge, &pb::TaskSummary::row_digest);
  return absl::FailedPreconditionError(
      absl::StrCat("the ", received.count(), " rows and writes that were merged are not the ",
                   sent.count(), " that were read"));
}

absl::StatusOr<pb::UnknownRevision> DescribeUnknownRevision(BuildHistory& history) {
  pb::UnknownRevision unknown;
  unknown.set_max_revision(history.spec().base_revision());
  if (!MergesWrites(history.spec())) return unknown;
  ASSIGN_OR_RETURN(const StageOutput* merge, history.GetOutput(pb::STAGE_MERGE_WRITES));
  auto& ids = *unknown.mutable_omitted_ids();
  for (const pb::TaskSummary& summary : merge->summaries) ids.MergeFrom(summary.omitted_ids());
  std::ranges::sort(ids);
  unknown.set_has_more_omitted_ids(ids.size() > kMaxOmittedIdCount);
  ids.Truncate(std::min(ids.size(), kMaxOmittedIdCount));
  return unknown;
}

absl::StatusOr<StagePlan> PlanPinMergedRowsStage(BuildHistory& history, pb::TaskKind kind) {
  ASSIGN_OR_RETURN(const pb::MultisetDigest digest, GetMergedRowDigest(history));
  if (digest.count() == 0) {
    return absl::FailedPreconditionError(absl::StrCat("the writes up to revision ",
                                                      history.spec().base_revision(),
                                                      " delete every row of the input"));
  }
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  StageBuilder stage(history, pb::STAGE_PIN);
  pb::TaskInput& task = stage.AddTask(kind);
  ASSIGN_OR_RETURN(*task.mutable_snapshot(), DescribeMergedRows(history));
  // Their keys change if a merge task is recomputed.
  task.mutable_snapshot()->clear_files();
  ASSIGN_OR_RETURN(const StageOutput* merge, history.GetOutput(pb::STAGE_MERGE_WRITES));
  *task.mutable_layout() = merge->summaries[0].layout();
  AddBlobs(merge->blobs.Find(pb::BLOB_SAMPLED_ROWS), task);
  StagePlan plan = stage.Finish();
  plan.warnings.assign(pin->summaries[0].warnings().begin(), pin->summaries[0].warnings().end());
  return plan;
}

}  // namespace flashvec
