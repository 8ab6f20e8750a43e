// An index in RAM for the rows that were written after a version was built; see
// journal/written-rows.md. A row joins the nearest cell, and a full cell is split, so the cells
// follow the written rows wherever those lie. A cell that has lost half of its rows is replaced.
// The state at a revision is a function of the writes up to it, and identical on every node.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "index/attributes/attribute_dictionary.h"
#include "index/delta/attribute_postings.h"
#include "index/delta/cell_directory.h"
#include "index/delta/written_row.h"
#include "util/concurrent_id_map.h"
#include "util/record_arena.h"

namespace flashvec {

// The cells of a RowIndex at one time, for RowSearch. Thread-safe, also while the index changes.
struct RowSnapshot {
  const WrittenRow& GetRow(RecordHandle handle) const {
    return *reinterpret_cast<const WrittenRow*>(rows->GetRecord(handle));
  }

  // Returns the row that `id` had at `revision`, or null. That is not after the snapshot's own.
  const WrittenRow* FindRow(uint64_t id, uint64_t revision) const;

  std::shared_ptr<const RecordArena> rows;
  // The handle of each id's last row.
  std::shared_ptr<const ConcurrentIdMap::Table> latest_rows;
  std::shared_ptr<const CellPages> pages;
  // May be null.
  std::shared_ptr<const RowCell> outliers;
  // The cells may also have later rows. 0 if none was inserted.
  RecordHandle last_row = 0;
  // Of `pages`.
  size_t cell_count = 0;
  // No record is smaller.
  size_t min_row_bytes = sizeof(WrittenRow);
  // By attribute.
  std::vector<PostingRuns> postings;
};

// Not thread-safe. The `revision` arguments never decrease.
class RowIndex {
 public:
  RowIndex(PairFunction function, size_t dimension,
           const AttributeColumns& columns = pb::Codec::default_instance().attributes())
      : dimension_(dimension),
        directory_(function, dimension),
        postings_(columns.begin(), columns.end()) {}

  // `id` must be absent. See attribute_tuple.h for `tuple`.
  void InsertRow(uint64_t id, std::span<const float> vector, std::string_view tuple,
                 uint64_t revision, float scale = 1);
  // Both return false and do nothing for an absent id. The second only tells filters where to look:
  // the row keeps its tuple, and they take the `key` from the ColumnUpdates.
  bool RemoveRow(uint64_t id, uint64_t revision);
  bool UpdateRow(uint64_t id, size_t column_index, std::string_view key, uint64_t revision);

  // Call it only after the last change of a revision.
  RowSnapshot TakeSnapshot();

  // Includes the removed rows, which are never freed.
  size_t GetMemoryBytes() const;

 private:
  WrittenRow& GetRow(RecordHandle handle) const {
    return *reinterpret_cast<WrittenRow*>(rows_->GetRecord(handle));
  }
  // Returns 0 if `id` has no live row.
  RecordHandle FindLiveRow(uint64_t id) const;
  // The runs of postings end with the revisions, whenever snapshots are taken.
  void AdvanceRevision(uint64_t revision);
  void AppendToCell(RecordHandle handle, RowCell& cell) const;
  // Appends the live rows of `cell`.
  void AppendLiveRows(const RowCell& cell, std::vector<RecordHandle>& rows) const;
  // Adds cells with the live rows of `cell`, which is not in the directory. They replace the
  // nearest cell too if those rows are few.
  void ReplaceCell(const RowCell& cell);
  Matrix GatherVectors(std::span<const RecordHandle> rows) const;
  // `rows` are ascending and not empty.
  void AddCells(std::span<const RecordHandle> rows);

  size_t dimension_;
  std::shared_ptr<RecordArena> rows_ = std::make_shared<RecordArena>();
  ConcurrentIdMap latest_rows_;
  std::shared_ptr<RowCellPool> cells_ = std::make_shared<RowCellPool>();
  CellDirectory directory_;
  // The rows that are far from every cell, so that no centroid would lead a query to them. Every
  // query scans it.
  std::shared_ptr<RowCell> outliers_;
  std::vector<PostingWriter> postings_;
  RecordHandle last_row_ = 0;
  uint64_t revision_ = 0;
};

}  // namespace flashvec
