#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "index/kernels/dense_kernels.h"
#include "util/record_arena.h"

namespace flashvec {

struct RoundedQuery;

// Neighboring written rows, as 4-bit residuals. One thread appends while others scan.
class RowCell {
 public:
  static constexpr size_t kCapacity = 128;
  using Scores = std::array<float, kCapacity>;

  // Ascending.
  std::span<const RecordHandle> GetRows() const {
    return {rows_.data(), extent_.load(std::memory_order_acquire).size};
  }
  // Those up to `last_row`.
  std::span<const RecordHandle> GetRows(RecordHandle last_row) const;
  bool IsFull() const { return GetRows().size() == kCapacity; }

  void AppendRow(RecordHandle row, std::span<const float> vector);

  // Estimates `function` of the query and each of the first `row_count` rows. Meanwhile loads
  // `next_cell`, if not null, into the CPU cache.
  void EstimateScores(PairFunction function, std::span<const float> query, RoundedQuery& rounded,
                      size_t row_count, const RowCell* next_cell, Scores& scores) const;
  // Returns those `scores` less `error_count` of their standard errors.
  Scores ComputeLowerBounds(PairFunction function, std::span<const float> query, float query_norm,
                            float error_count, const Scores& scores) const;

  // Only for the writer. The second is set by the CellDirectory that has the cell.
  uint32_t removed_count = 0;
  uint32_t page = 0;

 private:
  friend class RowCellPool;

  struct alignas(uint64_t) Extent {
    uint32_t size;
    RecordHandle last_row;
  };

  RowCell() = default;

  // The scales, the errors, the codes and the squared norms of kCapacity residuals, and their
  // origin, follow the object.
  float* GetData() { return reinterpret_cast<float*>(this + 1); }
  const float* GetData() const { return reinterpret_cast<const float*>(this + 1); }

  std::atomic<Extent> extent_;
  // Padded, so that the data start at a cache line.
  std::array<RecordHandle, kCapacity + 12> rows_;
};

// Allocates cells in huge pages, since a query scans hundreds of them at random. Thread-safe.
class RowCellPool : public std::enable_shared_from_this<RowCellPool> {
 public:
  // All `centroid` arguments have one dimension. `radius` is the expected distance of the rows.
  std::shared_ptr<RowCell> CreateCell(std::span<const float> centroid, float radius);

  // Includes the free cells.
  size_t GetMemoryBytes() const;

 private:
  mutable std::mutex mutex_;
  RecordArena arena_;
  std::vector<void*> free_cells_;
};

}  // namespace flashvec
