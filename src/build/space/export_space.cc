#include "build/space/export_space.h"

#include <algorithm>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "build/space/live_rows.h"
#include "build/space/row_sample.h"
#include "build/space/space_change.h"
#include "build/stages/merge_writes.h"
#include "build/task/float_matrix.h"
#include "index/kernels/exact_search.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"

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

// The upserts of the assumed space from before the build.
struct EarlierUpserts {
  bool exist = false;
  // The first of those whose id is in a sample, in the order of the log.
  Matrix vectors;
  // For each, the row of its id in that sample.
  std::vector<size_t> sample_rows;
};

absl::StatusOr<EarlierUpserts> ReadEarlierUpserts(const TaskContext& context,
                                                  const pb::RowSample& sample) {
  const pb::BuildSpec& spec = context.spec();
  absl::flat_hash_map<uint64_t, size_t> rows_by_id;
  for (int row = 0; row < sample.ids_size(); ++row) rows_by_id[sample.ids(row)] = row;
  const size_t dimension = sample.dimension();
  EarlierUpserts upserts{.vectors = Matrix(0, dimension)};
  const auto is_complete = [&] {
    return upserts.exist && upserts.sample_rows.size() >= rows_by_id.size();
  };
  const auto add_record = [&](const pb::WriteRecord& record) {
    if (record.kind() != pb::WRITE_KIND_UPSERT || record.model_tag() != spec.model_tag() ||
        record.space_id() != spec.assumed_space_id() || record.dimension() != dimension) {
      return absl::OkStatus();
    }
    upserts.exist = true;
    for (int row = 0; row < record.ids_size() && !is_complete(); ++row) {
      const auto sample_row = rows_by_id.find(record.ids(row));
      if (sample_row == rows_by_id.end()) continue;
      upserts.vectors.AppendRow({record.vectors().data() + row * dimension, dimension});
      upserts.sample_rows.push_back(sample_row->second);
    }
    return is_complete() ? absl::CancelledError("the sample is complete") : absl::OkStatus();
  };
  // A later build may replay those from before this export too.
  ASSIGN_OR_RETURN(const LogRange log, ReadLogRange(context.store(), spec.index()));
  const absl::Status status = ReadLogRecords(context.store(), spec.index(),
                                             std::min(log.start_revision, spec.base_revision()),
                                             spec.base_revision(), add_record);
  // The log was trimmed meanwhile.
  if (absl::IsOutOfRange(status)) return absl::UnavailableError(status.message());
  if (!is_complete()) RETURN_IF_ERROR(status);
  return upserts;
}

// Whether the assumed space, which has no version, has upserts that may be from another model. The
// nearest sampled row of such an upsert has its id only by chance. Most upserts of every prefix
// must have that property, since a writer may have changed its model before the build.
absl::StatusOr<bool> HasUnrelatedUpserts(const TaskContext& context, uint32_t dimension) {
  const pb::BuildSpec& spec = context.spec();
  const bool is_merged = context.input().has_snapshot();
  if (spec.base_revision() == 0 || (MergesWrites(spec) && !is_merged)) return false;
  pb::RowSample sample;
  sample.set_dimension(dimension);
  if (is_merged) {
    RETURN_IF_ERROR(AddSampledRows(context, kRetainedSampleKey, sample));
    RETURN_IF_ERROR(AddSampledRows(context, kHiddenSampleKey, sample));
  }
  ASSIGN_OR_RETURN(const EarlierUpserts upserts, ReadEarlierUpserts(context, sample));
  if (upserts.sample_rows.empty() || ViewRows(sample).row_count() < kMinDistributionRowCount) {
    return upserts.exist;
  }
  const GroundTruth neighbors =
      spec.metric() == kCosine
          ? SearchExactly(kL2, NormalizeRows(ViewRows(sample)), NormalizeRows(upserts.vectors), 1)
          : SearchExactly(kL2, ViewRows(sample), upserts.vectors, 1);
  int excess = 0;
  for (size_t row = 0; row < upserts.sample_rows.size(); ++row) {
    excess += neighbors[row][0].id == upserts.sample_rows[row] ? 1 : -1;
    if (excess < 0) return true;
  }
  return false;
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

absl::StatusOr<uint64_t> ChooseSpaceId(const TaskContext& context, const pb::Snapshot& snapshot) {
  const pb::BuildSpec& spec = context.spec();
  const uint64_t assumed_id =
      context.input().has_snapshot() ? context.layout().space_id() : spec.assumed_space_id();
  if (!ComparesExportSpace(spec) || assumed_id == spec.version()) return assumed_id;
  const absl::StatusOr<bool> is_in_other_space =
      spec.has_space_manifest() ? IsInOtherSpace(context, snapshot.vector_count())
                                : HasUnrelatedUpserts(context, snapshot.dimension());
  if (IsMissingOrDamaged(is_in_other_space.status())) return assumed_id;
  RETURN_IF_ERROR(is_in_other_space.status());
  return *is_in_other_space ? spec.version() : assumed_id;
}

}  // namespace flashvec
