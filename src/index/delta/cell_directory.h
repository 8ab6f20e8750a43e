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
  // No row is farther from its centroid than this multiple of the outer radius, or nearer than the
  // inner radius divided by it.
  static constexpr float kMaxRadiusRatio = 1.5F;

  CentroidBlock centroids;
  std::vector<std::shared_ptr<const RowCell>> cells;
  // The root mean square distance of a cell's rows from its centroid as `centroids` stores it. The
  // first is smaller if a row is unusually near, and the second larger if one is unusually far,
  // like the first rows of a new topic.
  std::array<float, kCapacity> inner_radii = {};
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
  // Moves the centroid of the cell of `match` to the mean of `vectors`, which it now holds.
  void RecenterCell(const CellMatch& match, MatrixView vectors);
  std::shared_ptr<RowCell> RemoveCell(const RowCell& cell);

  size_t cell_count() const { return cell_count_; }

  // Later changes of the directory do not affect the result.
  std::shared_ptr<const CellPages> SharePages();

  // Approximate, and without the cells themselves.
  size_t GetMemoryBytes() const;

 private:
  // See CellPage.
  struct RadiusRange {
    // `geometry` is the one cell of `vectors`.
    static RadiusRange Measure(const Cells& geometry, MatrixView vectors);
    // Returns whether a row at this distance from the centroid has changed the range.
    bool AddRow(float squared_distance);

    float inner = 0;
    float outer = 0;
  };
  struct Page {
    Page SelectCells(std::span<const uint32_t> indices) const;
    CellPage CreateCellPage(PairFunction function) const;

    Cells geometry;
    std::vector<std::shared_ptr<RowCell>> cells;
    std::vector<RadiusRange> radius_ranges;
    // Both are computed from the above on demand. The first ignores RecenterCell.
    CentroidBlock euclidean_centroids;
    std::shared_ptr<const CellPage> shared;
  };

  std::span<const uint32_t> FindNearestPages(std::span<const float> vector, size_t count);
  void InsertCell(std::shared_ptr<RowCell> cell, std::span<const float> centroid, float radius,
                  RadiusRange range);
  // `index` may be the number of pages.
  void SetPage(size_t index, Page page, std::span<const float> centroid);
  void SplitPage(size_t index);
  // Moves its cells to the other pages.
  void RemovePage(size_t index);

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
