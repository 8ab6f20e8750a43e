#include "build/writes/region_search.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "build/planning/stage_builder.h"
#include "build/task/float_matrix.h"
#include "build/writes/change_sample.h"
#include "build/writes/removed_groups.h"
#include "index/kernels/exact_search.h"
#include "index/kernels/kmeans.h"
#include "index/query/changed_regions.h"
#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// The changed rows that also serve as queries, since the sample may have none near them.
constexpr size_t kRowQueryCount = 4096;
// With all queries together, chance then yields a region in about one build of 100.
constexpr size_t kMinConcentratedRowCount = 20;
// The multiple of `min_count` at which FindConcentratedRows stops.
constexpr size_t kMaxConcentratedRowRatio = 4;
constexpr size_t kRowsPerRegion = 16;
// Limits the rows of each kind of region, which every query scans, to 128 KiB up to 512 dimensions.
constexpr size_t kMaxRegionValueCount = 32'768;
constexpr size_t kMinRegionLimit = 4;
// Beyond this share of the live rows, even scattered removed rows precede many answers.
constexpr double kMaxCompleteRemovedShare = 0.05;

// Each row stands for as many rows of the index as its weight.
struct RegionRows {
  Matrix rows;
  std::vector<float> weights;
};

struct JoinedSample {
  void AddRows(const pb::ChangeSample::Rows& part) {
    row_count += part.row_count();
    if (part.has_sample()) rows.AppendRows(ViewFloatMatrix(part.sample()));
  }

  MatrixView GetFirstRows(size_t count) const {
    return rows.view().SliceRows(0, std::min(count, rows.row_count()));
  }
  MatrixView GetSample() const { return GetFirstRows(GetChangeSampleSize(rows.dimension())); }

  Matrix rows;
  uint64_t row_count = 0;
};

// Also adds the rows of `changed` that have one of `group_indices`.
void AddConcentratedRows(Metric metric, MatrixView queries, const JoinedSample& changed,
                         const JoinedSample& live, std::span<const uint64_t> group_indices,
                         RegionRows& result) {
  const MatrixView rows = changed.GetSample();
  const MatrixView reference = live.GetFirstRows(rows.row_count());
  if (reference.row_count() < kMinConcentratedRowCount) return;
  std::set<uint64_t> indices(group_indices.begin(), group_indices.end());
  // A row finds itself too.
  for (const GroundTruth& results :
       {FindConcentratedRows(metric, rows, reference, queries, kMinConcentratedRowCount),
        FindConcentratedRows(kL2, rows, reference,
                             changed.GetFirstRows(std::min(rows.row_count(), kRowQueryCount)),
                             kMinConcentratedRowCount + 1)}) {
    for (const ExactNeighbor& row : results | std::views::join) indices.insert(row.id);
  }
  result.rows.AppendRows(GatherRows(rows, indices));
  result.weights.resize(result.rows.row_count(), static_cast<float>(changed.row_count) /
                                                     static_cast<float>(rows.row_count()));
}

void AddSampledRows(const pb::ChangedRegion& region, RegionRows& result) {
  std::vector<float> vector(result.rows.dimension());
  const size_t count = region.sample().size() / vector.size();
  for (size_t row = 0; row < count; ++row) {
    for (size_t i = 0; i < vector.size(); ++i) {
      vector[i] = region.sample(static_cast<int>(i * count + row));
    }
    result.rows.AppendRow(vector);
    result.weights.push_back(static_cast<float>(region.row_count() / static_cast<double>(count)));
  }
}

size_t GetMaxRegionCount(size_t dimension) {
  return std::clamp(kMaxRegionValueCount / kRowsPerRegion / dimension, kMinRegionLimit,
                    kMaxChangedRegionCount / 2);
}

// The rows that the regions of one kind can store.
size_t GetRowCapacity(size_t dimension) { return GetMaxRegionCount(dimension) * kRowsPerRegion; }

// A search for groups can miss a small one. Adds all of `removed` instead if the regions can hold
// them, and returns whether it did.
bool AddAllRemovedRows(const JoinedSample& removed, const JoinedSample& live, RegionRows& result) {
  const double row_count = std::accumulate(result.weights.begin(), result.weights.end(),
                                           static_cast<double>(removed.row_count));
  const size_t capacity = GetRowCapacity(removed.rows.dimension());
  if (removed.rows.row_count() != removed.row_count || row_count > static_cast<double>(capacity) ||
      row_count > kMaxCompleteRemovedShare * static_cast<double>(live.row_count)) {
    return false;
  }
  result.rows.AppendRows(removed.rows);
  result.weights.resize(result.rows.row_count(), 1);
  return true;
}

void AddRegions(const RegionRows& changed, bool is_removed, pb::ProbeModel& model) {
  if (changed.weights.empty()) return;
  const size_t dimension = changed.rows.dimension();
  const size_t count =
      std::clamp<size_t>(changed.weights.size() / kRowsPerRegion, 1, GetMaxRegionCount(dimension));
  for (const std::vector<uint32_t>& members :
       ListClusterMembers(RunKMeans(changed.rows, count, /*seed=*/1).assignments, count)) {
    pb::ChangedRegion& region = *model.add_changed_regions();
    region.set_is_removed(is_removed);
    for (const uint32_t row : members) {
      region.set_row_count(region.row_count() + changed.weights[row]);
    }
    const size_t sampled_count = is_removed && changed.weights.size() <= GetRowCapacity(dimension)
                                     ? members.size()
                                     : std::min(members.size(), kRowsPerRegion);
    for (size_t i = 0; i < dimension; ++i) {
      for (size_t row = 0; row < sampled_count; ++row) {
        region.add_sample(changed.rows.row(members[row * members.size() / sampled_count])[i]);
      }
    }
  }
}

// The model of the version that a rebuild or a recalibration starts from; empty for other builds.
absl::StatusOr<pb::ProbeModel> ReadBaseModel(const TaskContext& context) {
  const pb::BuildSpec& spec = context.spec();
  if (!spec.has_base_manifest() && !spec.has_rebuilt_manifest()) return pb::ProbeModel();
  ASSIGN_OR_RETURN(
      const pb::VersionManifest base,
      ReadManifest(context.store(),
                   spec.has_base_manifest() ? spec.base_manifest() : spec.rebuilt_manifest()));
  return base.probe_model();
}

}  // namespace

GroundTruth FindConcentratedRows(Metric metric, MatrixView changed, MatrixView reference,
                                 MatrixView queries, size_t min_count) {
  const GroundTruth nearest_references = SearchExactly(metric, reference, queries, 1);
  std::vector<ExactNeighbor> bounds;
  bounds.reserve(queries.row_count());
  for (const auto& nearest : nearest_references) bounds.push_back(nearest[0]);
  ExactSearch search(metric, queries, kMaxConcentratedRowRatio * min_count);
  search.SetBounds(bounds);
  search.AddVectors(changed, /*first_id=*/0);
  GroundTruth results = std::move(search).Finish();
  for (size_t query = 0; query < results.size(); ++query) {
    std::erase_if(results[query],
                  [&](const ExactNeighbor& row) { return row.distance >= bounds[query].distance; });
    if (results[query].size() < min_count) results[query].clear();
  }
  return results;
}

absl::Status AddChangeSamples(BuildHistory& history, pb::TaskInput& task) {
  if (history.CountStages(pb::STAGE_MERGE_WRITES) == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const StageOutput* merge, history.GetOutput(pb::STAGE_MERGE_WRITES));
  AddBlobs(merge->blobs.Find(pb::BLOB_CHANGE_SAMPLE), task);
  if (history.layout().query_source() == pb::QUERY_SOURCE_BASE_VECTORS) return absl::OkStatus();
  ASSIGN_OR_RETURN(const StageOutput* pin, history.GetOutput(pb::STAGE_PIN));
  AddBlobs(pin->blobs.Find(pb::BLOB_QUERY_SAMPLE), task);
  return absl::OkStatus();
}

absl::Status SetChangedRegions(const TaskContext& context, pb::ProbeModel& model) {
  const Matrix no_rows(0, context.layout().dimension());
  ASSIGN_OR_RETURN(const auto parts,
                   context.ReadMessages<pb::ChangeSample>(pb::BLOB_CHANGE_SAMPLE));
  JoinedSample live{no_rows};
  JoinedSample written{no_rows};
  JoinedSample removed{no_rows};
  for (const pb::ChangeSample& part : parts) {
    live.AddRows(part.live());
    written.AddRows(part.written());
    removed.AddRows(part.removed());
  }
  RegionRows written_rows{no_rows};
  RegionRows removed_rows{no_rows};
  ASSIGN_OR_RETURN(const pb::ProbeModel base_model, ReadBaseModel(context));
  for (const pb::ChangedRegion& region : base_model.changed_regions()) {
    // A merge samples all written rows again, but only the rows that it removes itself.
    if (region.is_removed() || parts.empty()) {
      AddSampledRows(region, region.is_removed() ? removed_rows : written_rows);
    }
  }
  ASSIGN_OR_RETURN(const auto logs, context.ReadMessages<pb::FloatMatrix>(pb::BLOB_QUERY_SAMPLE));
  // Without a log, the queries are like the rows. The last ones are seldom in the reference sample.
  const size_t row_count = std::min(live.rows.row_count(), kRowQueryCount);
  const MatrixView queries =
      logs.empty() ? live.rows.view().SliceRows(live.rows.row_count() - row_count, row_count)
                   : ViewFloatMatrix(logs[0]);
  const Metric metric = context.spec().metric();
  AddConcentratedRows(metric, queries, written, live, /*group_indices=*/{}, written_rows);
  if (!AddAllRemovedRows(removed, live, removed_rows)) {
    const std::vector<uint64_t> group_indices = FindRemovedGroups(
        metric, removed.GetSample(), live.GetSample(), GetRowCapacity(no_rows.dimension()));
    AddConcentratedRows(metric, queries, removed, live, group_indices, removed_rows);
  }
  model.clear_changed_regions();
  AddRegions(written_rows, /*is_removed=*/false, model);
  AddRegions(removed_rows, /*is_removed=*/true, model);
  return absl::OkStatus();
}

}  // namespace flashvec
