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

TEST(CellGeometryTest, MovesListCentroidsAwayFromTheirNeighbors) {
  const Cells lists = MakeCells({9, 10, 11});
  for (const PairFunction function :
       {PairFunction::kSquaredDistance, PairFunction::kNegatedDotProduct}) {
    const Cells cells = MakeListCells(function, lists, lists);
    EXPECT_LT(cells.centroids.row(0)[0], 9);
    EXPECT_FLOAT_EQ(cells.centroids.row(1)[0], 10);
    EXPECT_GT(cells.centroids.row(2)[0], 11);
  }
}

TEST(CellGeometryTest, IgnoresListsOfADistantCluster) {
  const Cells lists = MakeCells({0, 1000});
  const Cells cells = MakeListCells(PairFunction::kSquaredDistance, lists, lists);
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
