#include "build/space/live_rows.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "build/space/row_sample.h"
#include "build/space/space_change.h"
#include "build/space/written_id_counter.h"
#include "storage/objects/object_ref.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"
#include "writelog/row_change.h"

namespace flashvec {
namespace {

constexpr double kStandardErrorCount = 3;

// `hit_count` rows of the sample have been upserted or deleted.
void EstimateCounts(uint64_t base_count, double hit_count, const WrittenIdCounter& written_ids,
                    LiveRows& rows) {
  const auto total = static_cast<double>(base_count);
  const auto sampled_count = static_cast<double>(rows.sample.ids_size());
  const double share = hit_count / std::max(1.0, sampled_count);
  const double variance =
      (hit_count + 1) * (1 - share) * std::max(0.0, 1 - sampled_count / std::max(1.0, total));
  const double margin = kStandardErrorCount * std::sqrt(variance) / std::max(1.0, sampled_count);
  // The sign selects the end of the interval.
  const auto count_rows = [&](double sign) {
    const auto hidden_count =
        static_cast<uint64_t>(std::round(std::clamp(share - sign * margin, 0.0, 1.0) * total));
    const double error_count = sign * kStandardErrorCount;
    return base_count - std::min(hidden_count, written_ids.EstimateIdCount(-error_count)) +
           written_ids.EstimateLiveCount(error_count);
  };
  rows.min_count = count_rows(-1);
  rows.max_count = count_rows(1);
}

}  // namespace

absl::StatusOr<LiveRows> EstimateLiveRows(ObjectStore& store, const pb::VersionManifest& manifest,
                                          uint64_t revision, std::span<const uint64_t> added_ids) {
  LiveRows rows{manifest.vector_count(), manifest.vector_count()};
  pb::RowSample& sample = rows.sample;
  if (manifest.has_row_sample()) {
    RETURN_IF_ERROR(ReadMessageWithRetries(store, manifest.row_sample(), sample));
  }
  if (revision <= manifest.base_revision()) return rows;

  absl::flat_hash_map<uint64_t, RowChange> sampled_rows;
  std::vector<uint64_t> ids(sample.ids().begin(), sample.ids().end());
  for (size_t row = 0; row < ids.size(); ++row) {
    const std::span<const float> vector = ViewRows(sample).row(row);
    sampled_rows[ids[row]].vector.assign(vector.begin(), vector.end());
  }
  for (const uint64_t id : added_ids) {
    if (manifest.has_row_sample() && sampled_rows.try_emplace(id).second) ids.push_back(id);
  }
  WrittenIdCounter written_ids;
  WriteSchema schema = GetWriteSchema(manifest);
  schema.attributes.clear();
  const auto apply_change = [&](uint64_t id, const RowChange& change) {
    written_ids.SetState(id, /*is_live=*/change.kind == pb::WRITE_KIND_UPSERT);
    const auto row = sampled_rows.find(id);
    if (row != sampled_rows.end()) ApplyChange(change, row->second);
  };
  const auto apply_record = [&](const pb::WriteRecord& record) {
    // Without attributes, an update has no ids.
    ForEachRowChange(ProjectRecord(record, schema), /*column_count=*/0, apply_change);
    return absl::OkStatus();
  };
  const absl::Status status =
      ReadLogRecords(store, manifest.index(), manifest.base_revision(), revision, apply_record);
  if (IsMissingOrDamaged(status) || absl::IsOutOfRange(status)) return rows;
  RETURN_IF_ERROR(status);
  const auto hit_count = std::ranges::count_if(
      sample.ids(), [&](uint64_t id) { return sampled_rows[id].kind != pb::WRITE_KIND_UPDATE; });
  EstimateCounts(manifest.vector_count(), static_cast<double>(hit_count), written_ids, rows);
  sample.clear_ids();
  sample.clear_values();
  for (const uint64_t id : ids) {
    std::vector<float>& vector = sampled_rows[id].vector;
    if (sampled_rows[id].kind == pb::WRITE_KIND_UPSERT) {
      RETURN_IF_ERROR(CanonicalizeVector(manifest.metric(), vector));
    }
    if (!vector.empty()) sample.add_ids(id);
    sample.mutable_values()->Add(vector.begin(), vector.end());
  }
  return rows;
}

}  // namespace flashvec
