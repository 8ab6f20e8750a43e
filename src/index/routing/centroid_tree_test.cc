#include "index/routing/centroid_tree.h"

#include <set>

#include <gmock/gmock.h>

#include "index/kernels/exact_search.h"
#include "index/testing/clustered_index.h"
#include "util/byte_io.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

constexpr PairFunction kFunction = PairFunction::kSquaredDistance;

CentroidTree BuildAndReloadTree(MatrixView centroids) {
  Cells cells(centroids.dimension());
  for (size_t i = 0; i < centroids.row_count(); ++i) cells.Append(centroids.row(i), 0, 0);
  std::string bytes;
  CentroidTree(kFunction, cells).AppendTo(bytes);
  ByteReader reader(bytes);
  return CentroidTree::Read(kFunction, centroids.dimension(), reader).value();
}

TEST(CentroidTreeTest, DeepTreeFindsNearestLeavesInSmallPartOfItsBytes) {
  const Matrix leaves = MakeClusteredVectors(70'000, 8, 20, 0.3F, 1);
  const Matrix queries = MakeClusteredVectors(50, 8, 20, 0.3F, 2);
  const CentroidTree tree = BuildAndReloadTree(leaves);
  EXPECT_EQ(tree.depth(), 3U);
  const auto expected = SearchExactly(kL2, leaves, queries, 10);
  const uint64_t start_bytes = GetThreadScannedCentroidBytes();
  CentroidTree::SearchState state;
  size_t hit_count = 0;
  for (size_t query = 0; query < queries.row_count(); ++query) {
    const auto found = tree.FindLeaves(queries.row(query), 40, state);
    for (const ExactNeighbor& neighbor : expected[query]) {
      hit_count += std::ranges::count(found, neighbor.id, &ScoredLeaf::leaf);
    }
  }
  EXPECT_GE(hit_count, 480U);
  EXPECT_LT((GetThreadScannedCentroidBytes() - start_bytes) / queries.row_count(),
            tree.GetMemoryBytes() / 10);
}

TEST(CentroidTreeTest, ReturnsEveryLeafIfAskedFor) {
  const Matrix leaves = MakeClusteredVectors(3000, 4, 5, 0.1F, 1);
  CentroidTree::SearchState state;
  const CentroidTree tree = BuildAndReloadTree(leaves);
  std::set<uint32_t> found;
  for (const ScoredLeaf& best : tree.FindLeaves(leaves.row(0), 3000, state)) {
    found.insert(best.leaf);
  }
  EXPECT_EQ(found.size(), 3000U);
}

}  // namespace
}  // namespace flashvec
