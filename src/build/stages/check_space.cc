#include <optional>
#include <string>

#include <absl/strings/str_cat.h>

#include "build/calibration/calibration.h"
#include "build/planning/stage_builder.h"
#include "build/space/query_fit.h"
#include "build/space/row_sample.h"
#include "build/space/space_change.h"
#include "build/stages/stages.h"
#include "build/task/float_matrix.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The space of the served version, if the input is in another.
struct OtherSpace {
  // Empty if the version has none.
  pb::RowSample sample;
};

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

// Sets the summary's space_version to that of the served version if `sample` is in its space.
absl::StatusOr<std::optional<OtherSpace>> CompareWithServedVersion(TaskContext& context,
                                                                   const pb::RowSample& sample) {
  const pb::BuildSpec& spec = context.spec();
  if (spec.has_rebuilt_manifest()) {
    ASSIGN_OR_RETURN(const auto rebuilt, ReadManifest(context.store(), spec.rebuilt_manifest()));
    context.summary().set_space_version(rebuilt.space_version());
  }
  if (!spec.has_served_manifest()) return std::nullopt;
  ASSIGN_OR_RETURN(const auto served, ReadManifest(context.store(), spec.served_manifest()));
  ASSIGN_OR_RETURN(const std::string evidence, FindSpaceChange(context.store(), served, sample));
  if (evidence.empty()) {
    context.summary().set_space_version(served.space_version());
    return std::nullopt;
  }
  if (spec.requires_served_space()) return MakeSpaceChangeError(served.version(), evidence);
  OtherSpace other;
  if (served.has_row_sample()) {
    RETURN_IF_ERROR(ReadMessage(context.store(), served.row_sample(), other.sample));
  }
  return other;
}

absl::Status CheckQueryFile(const TaskContext& context, const pb::RowSample& sample,
                            const std::optional<OtherSpace>& other) {
  const pb::BuildSpec& spec = context.spec();
  if (context.layout().query_source() != pb::QUERY_SOURCE_FILE || spec.allow_unrelated_queries()) {
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const auto message, context.ReadMessage<pb::FloatMatrix>(pb::BLOB_QUERY_SAMPLE));
  const MatrixView queries = ViewFloatMatrix(message);
  const bool prefers_served =
      other && other->sample.dimension() == sample.dimension() &&
      DoQueriesPreferOtherRows(queries, ViewRows(sample), ViewRows(other->sample));
  if (!prefers_served && !AreQueriesUnrelated(queries, ViewRows(sample))) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "the queries in ", spec.queries_file(), " are not in the embedding space of the vectors: ",
      prefers_served ? "they match the served version, which is in another space"
                     : "they match them no better than randomly rotated queries do",
      "; pass --queries from the model that produced the vectors, or --allow-unrelated-queries if "
      "callers do send such queries"));
}

// A recalibration has no new rows, so only its queries can be from another space.
absl::Status CheckRecalibration(const TaskContext& context) {
  ASSIGN_OR_RETURN(const auto base, ReadManifest(context.store(), context.spec().base_manifest()));
  pb::RowSample sample;
  if (base.has_row_sample()) {
    RETURN_IF_ERROR(ReadMessage(context.store(), base.row_sample(), sample));
  }
  return CheckQueryFile(context, sample, std::nullopt);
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
  }
  return stage.Finish();
}

absl::Status RunCheckSpaceTask(TaskContext& context) {
  pb::BuildLayout& layout = *context.summary().mutable_layout();
  layout = context.layout();
  if (context.spec().has_base_manifest()) return CheckRecalibration(context);

  ASSIGN_OR_RETURN(const pb::RowSample sample, CollectRowSample(context));
  context.summary().set_space_version(context.spec().version());
  absl::StatusOr<std::optional<OtherSpace>> other = CompareWithServedVersion(context, sample);
  // The version may have expired. The publication compares with the one that is served then.
  if (IsMissingOrDamaged(other.status())) other = std::optional(OtherSpace());
  RETURN_IF_ERROR(other.status());

  if (other->has_value() && layout.query_source() == pb::QUERY_SOURCE_LIVE_SAMPLE) {
    layout.set_query_source(pb::QUERY_SOURCE_BASE_VECTORS);
    layout.set_query_count(
        GetCalibrationQueryCount(context.spec().promise(), layout.vector_count()));
    RETURN_IF_ERROR(CheckQuerySource(context.spec(), layout,
                                     "the nodes' live sample is from another embedding space"));
  }
  RETURN_IF_ERROR(CheckQueryFile(context, sample, *other));
  return context.WriteMessage(pb::BLOB_ROW_SAMPLE, 0, sample);
}

}  // namespace flashvec
