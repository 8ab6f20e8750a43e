#include <string>

#include <absl/strings/str_cat.h>

#include "build/calibration/calibration.h"
#include "build/planning/stage_builder.h"
#include "build/space/query_fit.h"
#include "build/space/row_sample.h"
#include "build/space/space_change.h"
#include "build/stages/check_schema.h"
#include "build/stages/stage_products.h"
#include "build/stages/stages.h"
#include "build/task/float_matrix.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::StatusOr<pb::RowSample> CollectRowSample(const TaskContext& context) {
  ASSIGN_OR_RETURN(const VectorRecords rows, context.ReadVectors(pb::BLOB_SAMPLED_ROWS));
  pb::RowSample sample;
  sample.set_metric(context.spec().metric());
  sample.set_dimension(context.layout().dimension());
  sample.set_has_explicit_ids(context.layout().id_bucket_count() > 0);
  sample.mutable_ids()->Assign(rows.ids.begin(), rows.ids.end());
  *sample.mutable_values() = ToFloatMatrix(rows.vectors).values();
  return sample;
}

// Empty if the version has none.
absl::StatusOr<pb::RowSample> ReadRowSample(const TaskContext& context,
                                            const pb::VersionManifest& manifest) {
  pb::RowSample sample;
  if (manifest.has_row_sample()) {
    RETURN_IF_ERROR(ReadMessageWithRetries(context.store(), manifest.row_sample(), sample));
  }
  return sample;
}

// Returns whether `sample` is in another space than the served or rebuilt version, and sets its
// `previous_space`. Otherwise the summary gets the space_version of that version.
absl::StatusOr<bool> CompareWithServedVersion(TaskContext& context, pb::RowSample& sample) {
  const pb::BuildSpec& spec = context.spec();
  const bool is_rebuild = spec.has_rebuilt_manifest();
  if (!is_rebuild && !spec.has_served_manifest()) return false;
  ASSIGN_OR_RETURN(
      const auto served,
      ReadManifest(context.store(), is_rebuild ? spec.rebuilt_manifest() : spec.served_manifest()));
  std::string evidence;
  if (!is_rebuild) {
    ASSIGN_OR_RETURN(evidence,
                     FindSpaceChange(context.store(), served, sample, spec.base_revision()));
  }
  if (evidence.empty()) {
    context.summary().set_space_version(served.space_version());
  } else if (spec.requires_served_space()) {
    return MakeSpaceChangeError(served.version(), evidence);
  } else if (served.model_tag() == spec.model_tag()) {
    context.summary().mutable_layout()->set_space_id(spec.version());
  }
  if (spec.requires_served_schema()) RETURN_IF_ERROR(CheckScannedSchema(context, served));
  absl::StatusOr<pb::RowSample> served_sample = ReadRowSample(context, served);
  if (IsMissingOrDamaged(served_sample.status())) return !evidence.empty();
  RETURN_IF_ERROR(served_sample.status());
  *sample.mutable_previous_space() =
      evidence.empty() ? served_sample->previous_space() : *served_sample;
  sample.mutable_previous_space()->clear_previous_space();
  return !evidence.empty();
}

// Gives the version a space id of its own if `sample` is in another space than the stored version
// of a tag that is not served.
absl::Status CompareWithStoredVersion(TaskContext& context, const pb::RowSample& sample) {
  const pb::BuildSpec& spec = context.spec();
  if (!spec.has_space_manifest() || spec.space_manifest().key() == spec.served_manifest().key()) {
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const auto stored, ReadManifest(context.store(), spec.space_manifest()));
  ASSIGN_OR_RETURN(const std::string evidence,
                   FindSpaceChange(context.store(), stored, sample, spec.base_revision()));
  if (!evidence.empty()) context.summary().mutable_layout()->set_space_id(spec.version());
  return absl::OkStatus();
}

absl::Status CheckQueryFile(const TaskContext& context, const pb::RowSample& sample) {
  const pb::BuildSpec& spec = context.spec();
  if (context.layout().query_source() != pb::QUERY_SOURCE_FILE || spec.allow_unrelated_queries()) {
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const auto message, context.ReadMessage<pb::FloatMatrix>(pb::BLOB_QUERY_SAMPLE));
  const MatrixView queries = ViewFloatMatrix(message);
  const bool prefers_served =
      sample.has_previous_space() && sample.previous_space().dimension() == sample.dimension() &&
      DoQueriesPreferOtherRows(queries, ViewRows(sample), ViewRows(sample.previous_space()));
  if (!prefers_served && !AreQueriesUnrelated(queries, ViewRows(sample))) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "the queries in ", spec.queries_file(), " are not in the embedding space of the vectors: ",
      prefers_served ? "they match the served version or an earlier one, which is in another space"
                     : "they match them no better than randomly rotated queries do",
      "; pass --queries from the model that produced the vectors, or --allow-unrelated-queries if "
      "callers do send such queries"));
}

// A recalibration has no new rows, so only its queries can be from another space.
absl::Status CheckRecalibration(const TaskContext& context) {
  ASSIGN_OR_RETURN(const auto base, ReadManifest(context.store(), context.spec().base_manifest()));
  ASSIGN_OR_RETURN(const pb::RowSample sample, ReadRowSample(context, base));
  return CheckQueryFile(context, sample);
}

}  // namespace

absl::Status CheckQuerySource(const pb::BuildSpec& spec, const pb::BuildLayout& layout,
                              std::string_view cause) {
  if (!spec.requires_real_queries() || layout.query_source() != pb::QUERY_SOURCE_BASE_VECTORS) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("recall under metric ", GetMetricName(spec.metric()),
                   " can only be calibrated on real queries, but ", cause,
                   "; pass a sample of query vectors with --queries, or the input itself if the "
                   "queries are items"));
}

absl::StatusOr<StagePlan> PlanCheckSpaceStage(BuildHistory& history) {
  StageBuilder stage(history, pb::STAGE_CHECK_SPACE);
  pb::TaskInput& task = stage.AddTask(pb::TASK_CHECK_SPACE);
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  AddBlobs(pin->blobs.Find(pb::BLOB_QUERY_SAMPLE), task);
  if (!history.spec().has_base_manifest()) {
    ASSIGN_OR_RETURN(const StageOutput* scan, history.GetOutput(pb::STAGE_SCAN));
    AddBlobs(scan->blobs.Find(pb::BLOB_SAMPLED_ROWS), task);
    if (history.spec().requires_served_schema()) {
      AddBlobs(scan->blobs.Find(pb::BLOB_ATTRIBUTE_KEYS), task);
      ASSIGN_OR_RETURN(const bool has_signed_ids, HasSignedIds(history));
      task.set_has_signed_ids(has_signed_ids);
    }
  }
  return stage.Finish();
}

absl::Status RunCheckSpaceTask(TaskContext& context) {
  pb::BuildLayout& layout = *context.summary().mutable_layout();
  layout = context.layout();
  if (context.spec().has_base_manifest()) return CheckRecalibration(context);

  ASSIGN_OR_RETURN(pb::RowSample sample, CollectRowSample(context));
  context.summary().set_space_version(context.spec().version());
  absl::StatusOr<bool> is_other_space = CompareWithServedVersion(context, sample);
  // The version may have expired. The publication compares with the one that is served then.
  if (IsMissingOrDamaged(is_other_space.status())) is_other_space = true;
  RETURN_IF_ERROR(is_other_space.status());
  if (absl::Status status = CompareWithStoredVersion(context, sample);
      !IsMissingOrDamaged(status)) {
    RETURN_IF_ERROR(status);
  }

  if (*is_other_space && layout.query_source() == pb::QUERY_SOURCE_LIVE_SAMPLE) {
    layout.set_query_source(pb::QUERY_SOURCE_BASE_VECTORS);
    layout.set_query_count(
        GetCalibrationQueryCount(context.spec().promise(), layout.vector_count()));
    RETURN_IF_ERROR(CheckQuerySource(context.spec(), layout,
                                     "the nodes' live sample is from another embedding space"));
  }
  RETURN_IF_ERROR(CheckQueryFile(context, sample));
  return context.WriteMessage(pb::BLOB_ROW_SAMPLE, 0, sample);
}

}  // namespace flashvec
