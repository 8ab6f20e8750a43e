#include "build/space/export_space.h"

#include <string>

#include "build/space/row_sample.h"
#include "build/space/space_change.h"
#include "build/task/float_matrix.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::Status AddSampledRows(const TaskContext& context, uint32_t key, pb::RowSample& sample) {
  ASSIGN_OR_RETURN(const VectorRecords rows, context.ReadVectors(pb::BLOB_SAMPLED_ROWS, key));
  sample.mutable_ids()->Add(rows.ids.begin(), rows.ids.end());
  sample.mutable_values()->MergeFrom(ToFloatMatrix(rows.vectors).values());
  return absl::OkStatus();
}

absl::StatusOr<std::string> FindSpaceChangeOfExport(const TaskContext& context,
                                                    const pb::VersionManifest& served) {
  pb::RowSample sample;
  sample.set_metric(context.spec().metric());
  sample.set_dimension(context.layout().dimension());
  sample.set_has_explicit_ids(context.layout().id_bucket_count() > 0);
  RETURN_IF_ERROR(AddSampledRows(context, kRetainedSampleKey, sample));
  if (ViewRows(sample).row_count() < kMinDistributionRowCount) {
    // An upsert may move its row anywhere, so only the distributions can be compared. They are no
    // reason to refuse a build.
    if (context.spec().requires_served_space()) return "";
    RETURN_IF_ERROR(AddSampledRows(context, kHiddenSampleKey, sample));
    sample.set_has_explicit_ids(false);
  }
  return FindSpaceChange(context.store(), served, sample, context.spec().base_revision());
}

absl::StatusOr<uint64_t> CompareWithServedVersion(const TaskContext& context) {
  const pb::BuildSpec& spec = context.spec();
  ASSIGN_OR_RETURN(const auto served, ReadManifest(context.store(), spec.served_manifest()));
  if (served.model_tag() != spec.model_tag()) return 0;
  if (!context.input().has_snapshot()) return served.space_id();
  ASSIGN_OR_RETURN(const std::string evidence, FindSpaceChangeOfExport(context, served));
  if (evidence.empty()) return context.layout().space_id();
  if (spec.requires_served_space()) return MakeSpaceChangeError(served.version(), evidence);
  return spec.version();
}

}  // namespace

absl::StatusOr<uint64_t> ChooseSpaceId(const TaskContext& context) {
  const uint64_t assumed_id = context.layout().space_id();
  if (!context.spec().has_served_manifest() || assumed_id == context.spec().version()) {
    return assumed_id;
  }
  const absl::StatusOr<uint64_t> space_id = CompareWithServedVersion(context);
  // The publication refuses the version if it lacks upserts as a result.
  return IsMissingOrDamaged(space_id.status()) ? assumed_id : space_id;
}

}  // namespace flashvec
