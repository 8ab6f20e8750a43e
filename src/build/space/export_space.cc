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
                                                    const pb::VersionManifest& served) {
  pb::RowSample sample;
  sample.set_metric(context.spec().metric());
  sample.set_dimension(context.layout().dimension());
  sample.set_has_explicit_ids(context.layout().id_bucket_count() > 0);
  RETURN_IF_ERROR(AddSampledRows(context, kRetainedSampleKey, sample));
  const uint64_t revision = context.spec().base_revision();
  ASSIGN_OR_RETURN(std::string evidence,
                   FindSpaceChange(context.store(), served, sample, revision));
  if (!evidence.empty() || ViewRows(sample).row_count() >= kMinDistributionRowCount ||
      context.spec().requires_served_space()) {
    return evidence;
  }
  // An upsert may move its row anywhere, so with those rows only the distributions can be compared.
  // They are no reason to refuse a build.
  RETURN_IF_ERROR(AddSampledRows(context, kHiddenSampleKey, sample));
  sample.set_has_explicit_ids(false);
  return FindSpaceChange(context.store(), served, sample, revision);
}

absl::StatusOr<uint64_t> CompareWithServedVersion(const TaskContext& context, uint64_t row_count) {
  const pb::BuildSpec& spec = context.spec();
  ASSIGN_OR_RETURN(const auto served, ReadManifest(context.store(), spec.served_manifest()));
  if (served.model_tag() != spec.model_tag()) return 0;
  if (!context.input().has_snapshot()) {
    if (!spec.allow_space_change()) return served.space_id();
    ASSIGN_OR_RETURN(const LiveRows rows,
                     EstimateLiveRows(context.store(), served, spec.base_revision()));
    const bool can_compare = std::min(row_count, rows.min_count) >= kMinDistributionRowCount;
    return can_compare ? served.space_id() : spec.version();
  }
  ASSIGN_OR_RETURN(const std::string evidence, FindSpaceChangeOfExport(context, served));
  if (evidence.empty()) return context.layout().space_id();
  if (spec.requires_served_space()) return MakeSpaceChangeError(served.version(), evidence);
  return spec.version();
}

}  // namespace

absl::StatusOr<uint64_t> ChooseSpaceId(const TaskContext& context, uint64_t row_count) {
  const uint64_t assumed_id = context.layout().space_id();
  if (!context.spec().has_served_manifest() || assumed_id == context.spec().version()) {
    return assumed_id;
  }
  const absl::StatusOr<uint64_t> space_id = CompareWithServedVersion(context, row_count);
  // The publication refuses the version if it lacks upserts as a result.
  return IsMissingOrDamaged(space_id.status()) ? assumed_id : space_id;
}

}  // namespace flashvec
