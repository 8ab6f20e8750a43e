#include "index/delta/row_index.h"

#include <cmath>
#include <cstring>
#include <new>
#include <utility>

#include <absl/container/inlined_vector.h>

#include "index/attributes/attribute_tuple.h"
#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

// A row is an outlier beyond this multiple of the radius of its nearest cell.
constexpr float kMaxRadiusRatio = 2.5F;

using RowTags = absl::InlinedVector<AttributeTag, kMaxAttributeColumnCount>;

}  // namespace

const WrittenRow* RowSnapshot::FindRow(uint64_t id, uint64_t revision) const {
  for (RecordHandle handle = latest_rows->FindValue(id); handle != 0;) {
    const WrittenRow& row = GetRow(handle);
    if (row.revision <= revision) return revision < row.end_revision ? &row : nullptr;
    handle = row.previous_row;
  }
  return nullptr;
}

RecordHandle RowIndex::FindLiveRow(uint64_t id) const {
  const RecordHandle handle = latest_rows_.table().FindValue(id);
  return handle != 0 && GetRow(handle).end_revision == UINT64_MAX ? handle : 0;
}

void RowIndex::InsertRow(uint64_t id, std::span<const float> vector, std::string_view tuple,
                         uint64_t revision, float scale) {
  const size_t vector_offset = WrittenRow::GetVectorOffset(tuple.size());
  const RecordHandle handle = rows_->AllocateRecord(vector_offset + vector.size_bytes());
  char* record = rows_->GetRecord(handle);
  new (record) WrittenRow{.id = id,
                          .revision = revision,
                          .previous_row = latest_rows_.table().FindValue(id),
                          .scale = scale,
                          .tuple_size = static_cast<uint32_t>(tuple.size()),
                          .dimension = static_cast<uint32_t>(dimension_)};
  tuple.copy(record + sizeof(WrittenRow), tuple.size());
  std::memcpy(record + vector_offset, vector.data(), vector.size_bytes());
  latest_rows_.SetValue(id, handle);
  last_row_ = handle;

  RowTags tags;
  for (const pb::AttributeColumn& column : *columns_) {
    tags.push_back(ComputeAttributeTag(column, ConsumeKey(tuple)));
  }
  const CellMatch match = directory_.FindNearestCell(vector);
  if (match.cell != nullptr &&
      std::sqrt(match.squared_distance) <= kMaxRadiusRatio * match.radius) {
    AppendToCell(handle, tags, *match.cell);
    directory_.RecordAppend(match);
    if (match.cell->IsFull()) SplitCell(*directory_.RemoveCell(match));
    return;
  }
  if (outliers_ == nullptr) outliers_ = cells_->CreateCell(vector, /*radius=*/0);
  AppendToCell(handle, tags, *outliers_);
  if (outliers_->IsFull()) SplitCell(*std::exchange(outliers_, nullptr));
}

void RowIndex::RemoveRow(uint64_t id, uint64_t revision) {
  if (const RecordHandle row = FindLiveRow(id)) {
    GetRow(row).end_revision.store(revision, std::memory_order_relaxed);
  }
}

void RowIndex::MarkUpdated(uint64_t id, size_t column_index) {
  const RecordHandle row = FindLiveRow(id);
  if (row == 0) return;
  const RowCell& cell = *GetRow(row).cell;
  const auto position = std::ranges::lower_bound(cell.GetRows(), row) - cell.GetRows().begin();
  cell.GetTags(dimension_, column_index)[position].store(kAnyValueTag, std::memory_order_relaxed);
}

void RowIndex::AppendToCell(RecordHandle handle, std::span<const AttributeTag> tags,
                            RowCell& cell) const {
  GetRow(handle).cell = &cell;
  cell.AppendRow(handle, GetRow(handle).GetVector(), tags);
}

void RowIndex::SplitCell(const RowCell& cell) {
  std::vector<std::pair<RecordHandle, RowTags>> rows;
  Matrix vectors(0, dimension_);
  for (size_t position = 0; position < RowCell::kCapacity; ++position) {
    const RecordHandle handle = cell.GetRows()[position];
    if (GetRow(handle).end_revision != UINT64_MAX) continue;
    auto& [row, tags] = rows.emplace_back();
    row = handle;
    for (int column = 0; column < columns_->size(); ++column) {
      tags.push_back(cell.GetTags(dimension_, column)[position]);
    }
    vectors.AppendRow(GetRow(handle).GetVector());
  }
  const size_t part_count = rows.size() > RowCell::kCapacity * 3 / 4 ? 2 : 1;
  const Clustering parts = RunKMeans(vectors, part_count, /*seed=*/last_row_);
  for (const std::vector<uint32_t>& members : ListClusterMembers(parts.assignments, part_count)) {
    Cells geometry(dimension_);
    const Matrix member_vectors = GatherRows(vectors, members);
    AppendMeanCell(member_vectors, geometry);
    auto part = cells_->CreateCell(geometry.centroids.row(0), geometry.radii[0]);
    for (const uint32_t member : members) {
      AppendToCell(rows[member].first, rows[member].second, *part);
    }
    directory_.AddCell(std::move(part), geometry, member_vectors);
  }
}

size_t RowIndex::GetMemoryBytes() const {
  return rows_->GetMemoryBytes() + directory_.GetMemoryBytes() + cells_->GetMemoryBytes() +
         latest_rows_.GetMemoryBytes();
}

}  // namespace flashvec
