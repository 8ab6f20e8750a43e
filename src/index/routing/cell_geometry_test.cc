#include "index/routing/cell_geometry.h"

#include <initializer_list>
#include <span>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

// Cells in one dimension, with radius 1.
Cells MakeCells(std::initializer_list<float> positions) {
  Cells cells(1);
  for (const float position : positions) {
    cells.Append(std::span(&position, 1), /*radius=*/1, /*bias=*/0);
  }
  return cells;
}

// Lists in one dimension, each with one row on either side of its position.
Cells MakeListCells(std::initializer_list<float> positions) {
  Matrix vectors(0, 1);
  std::vector<std::vector<uint32_t>> lists;
  for (const float position : positions) {
    const auto row = static_cast<uint32_t>(vectors.row_count());
    lists.push_back({row, row + 1});
    for (const float value : {position - 1, position + 1}) vectors.AppendRow({&value, 1});
  }
  return MakeHotListCells(kL2, /*max_centroid_norm=*/0, vectors, lists, lists);
}

TEST(CellGeometryTest, MovesListCentroidsAwayFromTheirNeighbors) {
  const Cells cells = MakeListCells({9, 10, 11});
  EXPECT_LT(cells.centroids.row(0)[0], 9);
  EXPECT_FLOAT_EQ(cells.centroids.row(1)[0], 10);
  EXPECT_GT(cells.centroids.row(2)[0], 11);
}

TEST(CellGeometryTest, IgnoresListsOfADistantCluster) {
  const Cells cells = MakeListCells({0, 1000});
  EXPECT_FLOAT_EQ(cells.centroids.row(0)[0], 0);
  EXPECT_FLOAT_EQ(cells.centroids.row(1)[0], 1000);
}

TEST(CellGeometryTest, ParentFollowsItsLongestChildOnlyUnderInnerProduct) {
  const Cells children = MakeCells({1, 1, 4});
  Cells parents(1);
  AppendParentCell(PairFunction::kSquaredDistance, children, parents);
  AppendParentCell(PairFunction::kNegatedDotProduct, children, parents);
  EXPECT_FLOAT_EQ(parents.centroids.row(0)[0], 2);
  EXPECT_NEAR(parents.centroids.row(1)[0], 4, 0.01);
}

}  // namespace
}  // namespace flashvec
