// The centroids of a RowIndex, in pages of neighboring cells. A change copies one page.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "index/delta/row_cell.h"
#include "index/routing/centroid_block.h"

namespace flashvec {

// What a query needs of a page. The members are parallel.
struct CellPage {
  static constexpr size_t kCapacity = 64;

  CentroidBlock centroids;
  std::vector<std::shared_ptr<const RowCell>> cells;
  // The root mean square distance of a cell's first rows from their mean.
  std::array<float, kCapacity> radii = {};
  // Larger if a row is unusually far, like the first ones of a new topic.
  std::array<float, kCapacity> outer_radii = {};
};
using CellPages = std::vector<std::shared_ptr<const CellPage>>;

// Valid until the directory changes.
struct CellMatch {
  RowCell* cell = nullptr;
  float squared_distance = 0;
  float radius = 0;
  size_t page = 0;
  size_t index = 0;
};

// Not thread-safe.
class CellDirectory {
 public:
  // Queries score the centroids with `function`.
  CellDirectory(PairFunction function, size_t dimension)
      : function_(function), page_centroids_(0, dimension) {}

  // Approximate, and by Euclidean distance. The result has no cell if the directory is empty.
  CellMatch FindNearestCell(std::span<const float> vector);
  // `geometry` is the one cell of `vectors`, which `cell` holds.
  void AddCell(std::shared_ptr<RowCell> cell, const Cells& geometry, MatrixView vectors);
  // The vector of `match` was appended to its cell.
  void RecordAppend(const CellMatch& match);
  std::shared_ptr<RowCell> RemoveCell(const CellMatch& match);

  // Later changes of the directory do not affect the result.
  std::shared_ptr<const CellPages> SharePages();

  // Approximate, and without the cells themselves.
  size_t GetMemoryBytes() const;

 private:
  struct Page {
    Page SelectCells(std::span<const uint32_t> indices) const;

    Cells geometry;
    std::vector<std::shared_ptr<RowCell>> cells;
    std::vector<float> outer_radii;
    // Both are computed from the above on demand.
    CentroidBlock euclidean_centroids;
    std::shared_ptr<const CellPage> shared;
  };

  std::span<const uint32_t> FindNearestPages(std::span<const float> vector, size_t count);
  void SplitPage(size_t index);

  PairFunction function_;
  std::vector<Page> pages_;
  Matrix page_centroids_;
  PackedVectors packed_page_centroids_;
  // Null after a change.
  std::shared_ptr<const CellPages> shared_pages_;
  size_t cell_count_ = 0;

  std::vector<float> page_distances_;
  Selector selector_;
};

}  // namespace flashvec
