#include "build/writes/write_overlay.h"

#include <algorithm>
#include <utility>

#include "index/attributes/attribute_tuple.h"
#include "util/status_macros.h"
#include "writelog/log_reader.h"

namespace flashvec {
namespace {

static_assert(kMaxAttributeColumnCount <= 32);

// Returns `tuple` with the keys of `new_tuple` for the columns in `column_mask`.
std::string ReplaceKeys(std::string_view tuple, std::string_view new_tuple, uint32_t column_mask) {
  std::string result;
  for (; !tuple.empty() && !new_tuple.empty(); column_mask >>= 1) {
    const std::string_view key = ConsumeKey(tuple);
    const std::string_view new_key = ConsumeKey(new_tuple);
    AppendKey((column_mask & 1) != 0 ? new_key : key, result).IgnoreError();
  }
  return result;
}

}  // namespace

absl::Status ForEachRowWrite(const ProjectedWrite& write, size_t column_count,
                             absl::FunctionRef<absl::Status(const RowWrite&)> consume) {
  uint32_t column_mask = 0;
  for (const uint32_t column : write.columns) column_mask |= 1U << column;
  std::string_view keys = write.tuples;
  std::string tuple;
  for (size_t row = 0; row < write.ids.size(); ++row) {
    tuple.clear();
    for (size_t column = 0; column < column_count; ++column) {
      RETURN_IF_ERROR(AppendKey((column_mask >> column & 1) != 0 ? ConsumeKey(keys) : "", tuple));
    }
    const size_t dimension = write.vectors.size() / write.ids.size();
    RETURN_IF_ERROR(consume({write.kind, write.ids[row], column_mask, tuple,
                             std::span(write.vectors).subspan(row * dimension, dimension)}));
  }
  return absl::OkStatus();
}

absl::StatusOr<WriteOverlay> WriteOverlay::Read(ObjectStore& store,
                                                const pb::VersionManifest& manifest,
                                                uint64_t last_revision, bool keeps_vectors) {
  const WriteSchema schema = GetWriteSchema(manifest);
  WriteOverlay overlay(keeps_vectors ? schema.dimension : 0);
  const auto add_record = [&](const pb::WriteRecord& record) {
    const ProjectedWrite write = ProjectRecord(record, schema);
    overlay.has_signed_ids_ |= write.has_signed_ids;
    return ForEachRowWrite(write, schema.attributes.size(), [&](const RowWrite& row_write) {
      overlay.AddWrite(row_write);
      return absl::OkStatus();
    });
  };
  RETURN_IF_ERROR(
      ReadLogRecords(store, manifest.index(), manifest.base_revision(), last_revision, add_record));
  return overlay;
}

void WriteOverlay::AddWrite(const RowWrite& write) {
  if (write.kind == pb::WRITE_KIND_NONE) {
    const auto deleted = entries_.find(write.id);
    if (deleted != entries_.end() && deleted->second.kind == pb::WRITE_KIND_DELETE) {
      entries_.erase(deleted);
    }
    return;
  }
  Entry& entry = entries_[write.id];
  if (write.kind == pb::WRITE_KIND_UPDATE && entry.kind != pb::WRITE_KIND_NONE) {
    entry.tuple = ReplaceKeys(entry.tuple, write.tuple, write.column_mask);
    entry.column_mask |= write.column_mask;
    return;
  }
  entry = {write.kind, write.column_mask, std::string(write.tuple)};
  if (dimension_ > 0) entry.vector.assign(write.vector.begin(), write.vector.end());
}

void WriteOverlay::InheritUnsetAttributes(const VectorBatch& rows) {
  for (size_t row = 0; row < rows.attribute_tuples.size(); ++row) {
    const auto upsert = entries_.find(rows.ids[row]);
    if (upsert == entries_.end() || upsert->second.kind != pb::WRITE_KIND_UPSERT) continue;
    Entry& entry = upsert->second;
    entry.tuple = ReplaceKeys(rows.attribute_tuples[row], entry.tuple, entry.column_mask);
  }
}

bool WriteOverlay::IsHidden(uint64_t id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.kind != pb::WRITE_KIND_UPDATE;
}

void WriteOverlay::ApplyTo(VectorBatch& rows) const {
  if (entries_.empty()) return;
  VectorBatch live{.vectors = Matrix(0, rows.vectors.dimension()), .id_range = rows.id_range};
  live.vectors.ReserveRows(rows.ids.size());
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    const uint64_t id = rows.ids[row];
    if (IsHidden(id)) continue;
    live.ids.push_back(id);
    live.vectors.AppendRow(rows.vectors.row(row));
    if (rows.attribute_tuples.empty()) continue;
    std::string& tuple = live.attribute_tuples.emplace_back(std::move(rows.attribute_tuples[row]));
    if (const auto update = entries_.find(id); update != entries_.end()) {
      tuple = ReplaceKeys(tuple, update->second.tuple, update->second.column_mask);
    }
  }
  rows = std::move(live);
}

VectorBatch WriteOverlay::GetUpsertedRows() const {
  VectorBatch rows{Matrix(0, dimension_), GetUpsertedIds()};
  rows.vectors.ReserveRows(rows.ids.size());
  for (const uint64_t id : rows.ids) {
    const Entry& entry = entries_.at(id);
    rows.vectors.AppendRow(entry.vector);
    if (!entry.tuple.empty()) rows.attribute_tuples.push_back(entry.tuple);
  }
  return rows;
}

std::vector<uint64_t> WriteOverlay::GetUpsertedIds() const {
  std::vector<uint64_t> ids;
  for (const auto& [id, entry] : entries_) {
    if (entry.kind == pb::WRITE_KIND_UPSERT) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace flashvec
