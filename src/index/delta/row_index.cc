#include "index/delta/row_index.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <new>
#include <utility>

#include "index/attributes/attribute_tuple.h"
#include "index/kernels/kmeans.h"
#include "index/routing/cell_geometry.h"

namespace flashvec {
namespace {

// A row is an outlier beyond this multiple of the radius of its nearest cell.
constexpr float kMaxRadiusRatio = 2.5F;
// The later rows of a cell are less extreme than the mean of its first ones. With that centroid,
// the best cells would understate the cosines of the others; see cell_ranking.h.
constexpr size_t kRowsPerRecentering = 16;
// More live rows are divided between two cells, and fewer join those of the nearest cell.
constexpr size_t kMaxUnsplitRowCount = RowCell::kCapacity * 3 / 4;
constexpr size_t kMinUnmergedRowCount = RowCell::kCapacity / 4;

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
  AdvanceRevision(revision);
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

  for (PostingWriter& postings : postings_) postings.InsertRow(handle, ConsumeKey(tuple));
  const CellMatch match = directory_.FindNearestCell(vector);
  if (match.cell != nullptr &&
      std::sqrt(match.squared_distance) <= kMaxRadiusRatio * match.radius) {
    AppendToCell(handle, *match.cell);
    directory_.RecordAppend(match);
    if (match.cell->IsFull()) {
      ReplaceCell(*directory_.RemoveCell(*match.cell));
    } else if (match.cell->GetRows().size() % kRowsPerRecentering == 0) {
      directory_.RecenterCell(match, GatherVectors(match.cell->GetRows()));
    }
    return;
  }
  if (outliers_ == nullptr) outliers_ = cells_->CreateCell(vector, /*radius=*/0);
  AppendToCell(handle, *outliers_);
  if (outliers_->IsFull()) ReplaceCell(*std::exchange(outliers_, nullptr));
}

bool RowIndex::RemoveRow(uint64_t id, uint64_t revision) {
  const RecordHandle row = FindLiveRow(id);
  if (row == 0) return false;
  AdvanceRevision(revision);
  GetRow(row).end_revision.store(revision, std::memory_order_relaxed);
  for (PostingWriter& postings : postings_) postings.RemoveRow(row);
  RowCell& cell = *GetRow(row).cell;
  if (&cell != outliers_.get() && 2 * size_t{++cell.removed_count} > cell.GetRows().size()) {
    ReplaceCell(*directory_.RemoveCell(cell));
  }
  return true;
}

bool RowIndex::UpdateRow(uint64_t id, size_t column_index, std::string_view key,
                         uint64_t revision) {
  const RecordHandle row = FindLiveRow(id);
  if (row == 0) return false;
  AdvanceRevision(revision);
  postings_[column_index].UpdateRow(row, key);
  return true;
}

void RowIndex::AdvanceRevision(uint64_t revision) {
  if (std::exchange(revision_, revision) == revision) return;
  for (PostingWriter& postings : postings_) postings.FlushChanges();
}

RowSnapshot RowIndex::TakeSnapshot() {
  RowSnapshot snapshot = {.rows = rows_,
                          .latest_rows = latest_rows_.ShareTable(),
                          .pages = directory_.SharePages(),
                          .outliers = outliers_,
                          .last_row = last_row_,
                          .cell_count = directory_.cell_count(),
                          .min_row_bytes = sizeof(WrittenRow) + dimension_ * sizeof(float)};
  for (PostingWriter& postings : postings_) {
    postings.FlushChanges();
    snapshot.postings.push_back(postings.runs());
  }
  return snapshot;
}

void RowIndex::AppendToCell(RecordHandle handle, RowCell& cell) const {
  GetRow(handle).cell = &cell;
  cell.AppendRow(handle, GetRow(handle).GetVector());
}

void RowIndex::AppendLiveRows(const RowCell& cell, std::vector<RecordHandle>& rows) const {
  for (const RecordHandle handle : cell.GetRows()) {
    if (GetRow(handle).end_revision == UINT64_MAX) rows.push_back(handle);
  }
}

void RowIndex::ReplaceCell(const RowCell& cell) {
  std::vector<RecordHandle> rows;
  AppendLiveRows(cell, rows);
  if (rows.empty()) return;
  if (rows.size() < kMinUnmergedRowCount && directory_.cell_count() > 0) {
    const CellMatch match = directory_.FindNearestCell(GetRow(rows.front()).GetVector());
    AppendLiveRows(*directory_.RemoveCell(*match.cell), rows);
    std::ranges::sort(rows);
  }
  AddCells(rows);
}

Matrix RowIndex::GatherVectors(std::span<const RecordHandle> rows) const {
  Matrix vectors(0, dimension_);
  vectors.ReserveRows(rows.size());
  for (const RecordHandle handle : rows) vectors.AppendRow(GetRow(handle).GetVector());
  return vectors;
}

void RowIndex::AddCells(std::span<const RecordHandle> rows) {
  const Matrix vectors = GatherVectors(rows);
  const size_t part_count = rows.size() > kMaxUnsplitRowCount ? 2 : 1;
  const Clustering parts = RunKMeans(vectors, part_count, /*seed=*/last_row_);
  for (const std::vector<uint32_t>& members : ListClusterMembers(parts.assignments, part_count)) {
    std::vector<RecordHandle> member_rows;
    member_rows.reserve(members.size());
    for (const uint32_t member : members) member_rows.push_back(rows[member]);
    if (members.size() >= RowCell::kCapacity) {
      AddCells(member_rows);
      continue;
    }
    Cells geometry(dimension_);
    const Matrix member_vectors = GatherRows(vectors, members);
    AppendMeanCell(member_vectors, geometry);
    auto part = cells_->CreateCell(geometry.centroids.row(0), geometry.radii[0]);
    for (const RecordHandle handle : member_rows) AppendToCell(handle, *part);
    directory_.AddCell(std::move(part), geometry, member_vectors);
  }
}

size_t RowIndex::GetMemoryBytes() const {
  size_t byte_count = rows_->GetMemoryBytes() + directory_.GetMemoryBytes() +
                      cells_->GetMemoryBytes() + latest_rows_.GetMemoryBytes();
  for (const PostingWriter& postings : postings_) byte_count += postings.GetMemoryBytes();
  return byte_count;
}

}  // namespace flashvec
