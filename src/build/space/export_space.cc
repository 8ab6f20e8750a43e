#include "build/space/export_space.h"

#include <algorithm>
#include <set>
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

// Tests whether upserts are from the model of a sample of the export. The nearest sampled row of
// another model's upsert has its id only by chance.
class UpsertMatcher {
 public:
  UpsertMatcher(Metric metric, const pb::RowSample& sample) : metric_(metric) {
    if (ViewRows(sample).row_count() < kMinDistributionRowCount) return;
    rows_ = metric == kCosine ? NormalizeRows(ViewRows(sample)) : Matrix(ViewRows(sample));
    for (int row = 0; row < sample.ids_size(); ++row) rows_by_id_[sample.ids(row)] = row;
  }

  // A call has one model, so its sampled rows vouch for the others. It needs at least one.
  bool MatchesCall(const pb::WriteRecord& record) const {
    const size_t dimension = record.dimension();
    Matrix vectors(0, dimension);
    std::vector<size_t> sample_rows;
    for (int row = 0; row < record.ids_size(); ++row) {
      const auto sample_row = rows_by_id_.find(record.ids(row));
      if (sample_row == rows_by_id_.end()) continue;
      vectors.AppendRow({record.vectors().data() + row * dimension, dimension});
      sample_rows.push_back(sample_row->second);
    }
    if (sample_rows.empty()) return false;
    if (metric_ == kCosine) vectors = NormalizeRows(vectors);
    const GroundTruth neighbors = SearchExactly(kL2, rows_, vectors, 1);
    size_t match_count = 0;
    for (size_t row = 0; row < sample_rows.size(); ++row) {
      if (neighbors[row][0].id == sample_rows[row]) ++match_count;
    }
    return 2 * match_count > sample_rows.size();
  }

 private:
  const Metric metric_;
  Matrix rows_;
  absl::flat_hash_map<uint64_t, size_t> rows_by_id_;
};

// Whether JoinableSpaces.unverified_ids have an upsert that may be from another model.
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
  const UpsertMatcher matcher(spec.metric(), sample);
  bool has_unrelated_call = false;
  const auto check_record = [&](const pb::WriteRecord& record) {
    has_unrelated_call =
        record.kind() == pb::WRITE_KIND_UPSERT && record.model_tag() == spec.model_tag() &&
        record.dimension() == dimension &&
        std::ranges::count(spec.joinable_spaces().unverified_ids(), record.space_id()) != 0 &&
        !matcher.MatchesCall(record);
    return has_unrelated_call ? absl::CancelledError("the result is known") : absl::OkStatus();
  };
  // A later build may replay those from before this export too.
  ASSIGN_OR_RETURN(const LogRange log, ReadLogRange(context.store(), spec.index()));
  const absl::Status status = ReadLogRecords(context.store(), spec.index(),
                                             std::min(log.start_revision, spec.base_revision()),
                                             spec.base_revision(), check_record);
  // The log was trimmed meanwhile.
  if (absl::IsOutOfRange(status)) return absl::UnavailableError(status.message());
  if (has_unrelated_call || IsMissingOrDamaged(status)) return true;
  RETURN_IF_ERROR(status);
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

absl::StatusOr<SpaceChoice> ChooseSpace(const TaskContext& context, const pb::Snapshot& snapshot) {
  const pb::BuildSpec& spec = context.spec();
  SpaceChoice choice = context.input().has_snapshot() ? GetSpaceChoice(context.layout())
                                                      : SpaceChoice{spec.assumed_space_id()};
  if (spec.has_space_manifest() && choice.space_id != spec.version()) {
    const absl::StatusOr<bool> is_in_other_space = IsInOtherSpace(context, snapshot.vector_count());
    if (!IsMissingOrDamaged(is_in_other_space.status())) {
      RETURN_IF_ERROR(is_in_other_space.status());
    }
    if (is_in_other_space.value_or(false)) choice.space_id = spec.version();
  }
  if (!spec.joinable_spaces().unverified_ids().empty() && !choice.rejects_unverified_spaces) {
    ASSIGN_OR_RETURN(choice.rejects_unverified_spaces,
                     HasUnrelatedUpserts(context, snapshot.dimension()));
  }
  return choice;
}

std::vector<uint64_t> ListJoinedSpaceIds(const pb::BuildSpec& spec, const pb::BuildLayout& layout) {
  const pb::JoinableSpaces& spaces = spec.joinable_spaces();
  std::set<uint64_t> ids;
  if (layout.space_id() != spec.version()) {
    ids.insert(spaces.inherited_ids().begin(), spaces.inherited_ids().end());
    if (spaces.has_provisional_id()) ids.insert(spec.version());
  }
  if (!layout.rejects_unverified_spaces()) {
    ids.insert(spaces.unverified_ids().begin(), spaces.unverified_ids().end());
  }
  return {ids.begin(), ids.end()};
}

}  // namespace flashvec
