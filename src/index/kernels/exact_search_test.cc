#include "index/kernels/exact_search.h"

#include <algorithm>

#include <gmock/gmock.h>

#include "index/testing/list_fixtures.h"

namespace flashvec {
namespace {

class ExactSearchTest : public ::testing::TestWithParam<Metric> {
 protected:
  const Metric metric_ = GetParam();
  const Matrix vectors_ = MakeAnisotropicVectors(metric_, 2500, 21, 1);
  const Matrix queries_ = MakeAnisotropicVectors(metric_, 35, 21, 2);
};

TEST_P(ExactSearchTest, MatchesReferenceDistances) {
  const auto results = SearchExactly(metric_, vectors_, queries_, 40);
  for (size_t query = 0; query < queries_.row_count(); ++query) {
    std::vector<float> distances;
    distances.reserve(vectors_.row_count());
    for (size_t row = 0; row < vectors_.row_count(); ++row) {
      distances.push_back(ComputeDistance(metric_, queries_.row(query), vectors_.row(row)));
    }
    std::vector<float> sorted = distances;
    std::ranges::sort(sorted);
    ASSERT_EQ(results[query].size(), 40U);
    for (size_t i = 0; i < 40; ++i) {
      EXPECT_NEAR(results[query][i].distance, sorted[i], 1e-4);
      EXPECT_NEAR(distances[results[query][i].id], sorted[i], 1e-4);
    }
  }
}

TEST_P(ExactSearchTest, BlocksInAnyOrderEqualOneSearch) {
  const auto expected = SearchExactly(metric_, vectors_, queries_, 100);
  ExactSearch search(metric_, queries_, 100);
  search.AddVectors(vectors_.view().SliceRows(1777, 723), 1777);
  search.AddVectors(vectors_.view().SliceRows(50, 1727), 50);
  search.AddVectors(vectors_.view().SliceRows(0, 50), 0);
  EXPECT_EQ(std::move(search).Finish(), expected);
}

TEST_P(ExactSearchTest, BoundsAreInclusive) {
  const auto expected = SearchExactly(metric_, vectors_, queries_, 7);
  std::vector<ExactNeighbor> bounds;
  bounds.reserve(expected.size());
  for (const auto& neighbors : expected) bounds.push_back(neighbors.back());
  ExactSearch search(metric_, queries_, 100);
  search.SetBounds(bounds);
  search.AddVectors(vectors_, uint64_t{0});
  EXPECT_EQ(std::move(search).Finish(), expected);
}

INSTANTIATE_TEST_SUITE_P(Metrics, ExactSearchTest, ::testing::Values(kL2, kInnerProduct, kCosine));

TEST(ExactSearchTiesTest, KeepsTheSameTiesInAnyBlockOrder) {
  const Matrix zeros(2000, 3);
  const MatrixView query = zeros.view().SliceRows(0, 1);
  ExactSearch search(kL2, query, 2, /*max_tie_count=*/5);
  search.AddVectors(zeros.view().SliceRows(1000, 1000), 1000);
  search.AddVectors(zeros.view().SliceRows(0, 1000), 0);
  const GroundTruth neighbors = std::move(search).Finish();
  EXPECT_EQ(neighbors[0].size(), 7U);
  EXPECT_EQ(neighbors, SearchExactly(kL2, zeros, query, 7));
}

TEST(ExactSearchTiesTest, OrdersInnerProductsThatAreEqualInFloat32) {
  Matrix vectors(100, 64);
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    std::ranges::fill(vectors.row(row), 100'000.0F);
    vectors.row(row)[row % 64] += static_cast<float>(row) / 128;
  }
  const GroundTruth neighbors =
      SearchExactly(kInnerProduct, vectors, vectors.view().SliceRows(0, 1), 10);
  ASSERT_EQ(neighbors[0].size(), 10U);
  for (size_t rank = 0; rank < 10; ++rank) EXPECT_EQ(neighbors[0][rank].id, 99 - rank);
}

}  // namespace
}  // namespace flashvec
