#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "index/delta/attribute_tags.h"
#include "index/kernels/dense_kernels.h"
#include "util/record_arena.h"

namespace flashvec {

struct RoundedQuery;

// Neighboring written rows, as 4-bit residuals. One thread appends while others scan.
class RowCell {
 public:
  static constexpr size_t kCapacity = 128;

  // Ascending.
  std::span<const RecordHandle> GetRows() const {
    return {rows_.data(), extent_.load(std::memory_order_acquire).size};
  }
  bool IsFull() const { return GetRows().size() == kCapacity; }

  void AppendRow(RecordHandle row, std::span<const float> vector,
                 std::span<const AttributeTag> tags);

  // Parallel to GetRows().
  std::atomic<AttributeTag>* GetTags(size_t dimension, size_t column_index) const;

  // Scores the rows up to `last_row`, and returns their count. About 99 in 100 scores are at most
  // `function` of the query and the row. Meanwhile loads `next_cell`, if not null, into the CPU
  // cache.
  size_t ComputeLowerBounds(PairFunction function, std::span<const float> query, float query_norm,
                            RoundedQuery& rounded, RecordHandle last_row, const RowCell* next_cell,
                            std::array<float, kCapacity>& scores) const;

 private:
  friend class RowCellPool;

  struct alignas(uint64_t) Extent {
    uint32_t size;
    RecordHandle last_row;
  };

  RowCell() = default;

  // The scales, the codes and the squared norms of kCapacity residuals, their origin and the tags
  // follow the object.
  float* GetData() { return reinterpret_cast<float*>(this + 1); }
  const float* GetData() const { return reinterpret_cast<const float*>(this + 1); }

  std::atomic<Extent> extent_;
  // Padded, so that the data start at a cache line.
  std::array<RecordHandle, kCapacity + 14> rows_;
};

// Allocates cells in huge pages, since a query scans hundreds of them at random. Thread-safe.
class RowCellPool : public std::enable_shared_from_this<RowCellPool> {
 public:
  explicit RowCellPool(size_t attribute_count) : attribute_count_(attribute_count) {}

  // All `centroid` arguments have one dimension. `radius` is the expected distance of the rows.
  std::shared_ptr<RowCell> CreateCell(std::span<const float> centroid, float radius);

  // Includes the free cells.
  size_t GetMemoryBytes() const;

 private:
  const size_t attribute_count_;
  mutable std::mutex mutex_;
  RecordArena arena_;
  std::vector<void*> free_cells_;
};

}  // namespace flashvec
