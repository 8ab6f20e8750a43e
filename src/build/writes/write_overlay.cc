#include "build/writes/write_overlay.h"

#include <algorithm>
#include <utility>

#include "util/status_macros.h"
#include "writelog/log_reader.h"

namespace flashvec {

absl::StatusOr<WriteOverlay> WriteOverlay::Read(ObjectStore& store,
                                                const pb::VersionManifest& manifest,
                                                uint64_t last_revision, bool keeps_vectors) {
  const WriteSchema schema = GetWriteSchema(manifest);
  WriteOverlay overlay(keeps_vectors ? schema.dimension : 0);
  const auto add_record = [&](const pb::WriteRecord& record) {
    ProjectedWrite write = ProjectRecord(record, schema);
    overlay.has_signed_ids_ |= write.has_signed_ids;
    if (!keeps_vectors) write.vectors.clear();
    ForEachRowChange(write, schema.attributes.size(),
                     [&](uint64_t id, const RowChange& change) { overlay.AddChange(id, change); });
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(
      ReadLogRecords(store, manifest.index(), manifest.base_revision(), last_revision, add_record));
  return overlay;
}

bool WriteOverlay::IsHidden(uint64_t id) const {
  const auto entry = changes_.find(id);
  return entry != changes_.end() && entry->second.kind != pb::WRITE_KIND_UPDATE;
}

void WriteOverlay::ApplyTo(VectorBatch& rows) {
  if (changes_.empty()) return;
  VectorBatch live{.vectors = Matrix(0, rows.vectors.dimension()), .id_range = rows.id_range};
  live.vectors.ReserveRows(rows.ids.size());
  const bool has_attributes = !rows.attribute_tuples.empty();
  for (size_t index = 0; index < rows.ids.size(); ++index) {
    const uint64_t id = rows.ids[index];
    RowChange row{.tuple = has_attributes ? std::move(rows.attribute_tuples[index]) : ""};
    if (const auto entry = changes_.find(id); entry != changes_.end()) {
      ApplyChange(entry->second, row);
      if (row.kind != pb::WRITE_KIND_UPDATE) {
        entry->second = std::move(row);
        continue;
      }
    }
    live.ids.push_back(id);
    live.vectors.AppendRow(rows.vectors.row(index));
    if (has_attributes) live.attribute_tuples.push_back(std::move(row.tuple));
  }
  rows = std::move(live);
}

VectorBatch WriteOverlay::GetUpsertedRows() const {
  VectorBatch rows{Matrix(0, dimension_), GetUpsertedIds()};
  rows.vectors.ReserveRows(rows.ids.size());
  for (const uint64_t id : rows.ids) {
    const RowChange& row = changes_.at(id);
    rows.vectors.AppendRow(row.vector);
    if (!row.tuple.empty()) rows.attribute_tuples.push_back(row.tuple);
  }
  return rows;
}

std::vector<uint64_t> WriteOverlay::GetUpsertedIds() const {
  std::vector<uint64_t> ids;
  for (const auto& [id, change] : changes_) {
    if (change.kind == pb::WRITE_KIND_UPSERT) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace flashvec
