#include "build/space/export_space.h"

#include <algorithm>
#include <string>

#include "build/space/live_rows.h"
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
                                                    const pb::VersionManifest& compared) {
  pb::RowSample sample;
  sample.set_metric(context.spec().metric());
  sample.set_dimension(context.layout().dimension());
  sample.set_has_explicit_ids(context.layout().id_bucket_count() > 0);
  RETURN_IF_ERROR(AddSampledRows(context, kRetainedSampleKey, sample));
  const uint64_t revision = context.spec().base_revision();
  ASSIGN_OR_RETURN(std::string evidence,
                   FindSpaceChange(context.store(), compared, sample, revision));
  if (!evidence.empty() || ViewRows(sample).row_count() >= kMinDistributionRowCount ||
      context.spec().requires_served_space()) {
    return evidence;
  }
  // An upsert may move its row anywhere, so with those rows only the distributions can be compared.
  // They are no reason to refuse a build.
  RETURN_IF_ERROR(AddSampledRows(context, kHiddenSampleKey, sample));
  sample.set_has_explicit_ids(false);
  return FindSpaceChange(context.store(), compared, sample, revision);
}

absl::StatusOr<bool> IsInOtherSpace(const TaskContext& context, uint64_t row_count) {
  const pb::BuildSpec& spec = context.spec();
  if (!context.input().has_snapshot() && !spec.allow_space_change()) return false;
  ASSIGN_OR_RETURN(const auto compared, ReadManifest(context.store(), spec.space_manifest()));
  if (!context.input().has_snapshot()) {
    ASSIGN_OR_RETURN(const LiveRows rows,
                     EstimateLiveRows(context.store(), compared, spec.base_revision()));
    return std::min(row_count, rows.min_count) < kMinDistributionRowCount;
  }
  ASSIGN_OR_RETURN(const std::string evidence, FindSpaceChangeOfExport(context, compared));
  if (!evidence.empty() && spec.requires_served_space()) {
    return MakeSpaceChangeError(compared.version(), evidence);
  }
  return !evidence.empty();
}

}  // namespace

absl::StatusOr<uint64_t> ChooseSpaceId(const TaskContext& context, uint64_t row_count) {
  const pb::BuildSpec& spec = context.spec();
  const uint64_t assumed_id =
      context.input().has_snapshot() ? context.layout().space_id() : spec.assumed_space_id();
  if (!spec.has_space_manifest() || assumed_id == spec.version()) return assumed_id;
  const absl::StatusOr<bool> is_in_other_space = IsInOtherSpace(context, row_count);
  if (IsMissingOrDamaged(is_in_other_space.status())) return assumed_id;
  RETURN_IF_ERROR(is_in_other_space.status());
  return *is_in_other_space ? spec.version() : assumed_id;
}

}  // namespace flashvec
