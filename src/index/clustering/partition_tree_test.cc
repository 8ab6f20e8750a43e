#include "index/clustering/partition_tree.h"

#include <numeric>

#include <gmock/gmock.h>

#include "index/kernels/kmeans.h"
#include "index/testing/clustered_index.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using ::testing::Each;
using ::testing::Le;
using ::testing::SizeIs;

std::vector<std::vector<uint32_t>> ListPartitionRows(const PartitionTree& tree,
                                                     MatrixView vectors) {
  std::vector<uint64_t> ids(vectors.row_count());
  std::iota(ids.begin(), ids.end(), 0);
  return ListClusterMembers(tree.AssignPartitions(vectors, ids), tree.partition_count());
}

PartitionTree TrainTree(MatrixView sample, uint32_t partition_count, Metric metric = kL2) {
  return PartitionTree::Build(metric, TrainPartitionCells(sample, partition_count, 1));
}

TEST(PartitionTreeTest, ChoosesEnoughPartitionsForShards) {
  EXPECT_EQ(ChoosePartitionCount(0, 1), 1U);
  EXPECT_EQ(ChoosePartitionCount(3, 8), 3U);
  EXPECT_EQ(ChoosePartitionCount(2'000'000, 1), 50U);
  EXPECT_EQ(ChoosePartitionCount(2'000'000, 40), 200U);
  EXPECT_EQ(ChoosePartitionCount(200'000'000'000, 40), 5'000'000U);
}

TEST(PartitionTreeTest, BalancesUnseenVectorsAfterReload) {
  const PartitionTree tree = TrainTree(MakeClusteredVectors(5000, 16, 3, 0.2F, 1), 20);
  ASSERT_OK_AND_ASSIGN(const auto reloaded, PartitionTree::Parse(tree.Serialize()));
  const Matrix vectors = MakeClusteredVectors(10'000, 16, 3, 0.2F, 2);
  EXPECT_THAT(ListPartitionRows(tree, vectors), Each(SizeIs(Le(1000))));
  EXPECT_EQ(ListPartitionRows(reloaded, vectors), ListPartitionRows(tree, vectors));
}

TEST(PartitionTreeTest, SpreadsIdenticalVectors) {
  Matrix vectors = MakeClusteredVectors(2000, 16, 5, 0.5F, 1);
  vectors.AppendRows(MakeClusteredVectors(8000, 16, 1, 0, 1));
  EXPECT_THAT(ListPartitionRows(TrainTree(vectors, 20), vectors), Each(SizeIs(Le(1200))));
}

TEST(PartitionTreeTest, HeaviestNeighborsAreInTheSameCluster) {
  const Matrix vectors = MakeClusteredVectors(6000, 16, 4, 0.01F, 1);
  const PartitionTree tree = TrainTree(vectors, 24);
  const auto rows = ListPartitionRows(tree, vectors);
  const auto edges = RankPartitions(tree.VoteForPartitions(GatherRows(vectors, rows[0]), 16), 4);
  ASSERT_EQ(edges.size(), 4U);
  EXPECT_EQ(edges[0].partition(), 0U);
  for (const pb::PartitionEdge& edge : edges) {
    EXPECT_LT(ComputeDistance(kL2, vectors.row(rows[0][0]), vectors.row(rows[edge.partition()][0])),
              0.1);
  }
}

TEST(PartitionTreeTest, InnerProductQueriesFindWidePartitionsWithShortCentroids) {
  Cells cells(2);
  cells.Append(std::vector{1.0F, 0.0F}, /*radius=*/1, 0);
  cells.Append(std::vector{1.2F, 1.2F}, /*radius=*/0.1F, 0);
  cells.Append(std::vector{3.0F, 3.0F}, /*radius=*/0.1F, 0);
  ASSERT_OK_AND_ASSIGN(
      const auto tree,
      PartitionTree::Parse(PartitionTree::Build(kInnerProduct, cells).Serialize()));
  const MatrixView query = cells.centroids.view().SliceRows(0, 1);
  const PartitionVotes votes = tree.VoteForPartitions(query, 2);
  EXPECT_THAT(votes, testing::ElementsAre(testing::Key(0), testing::Key(2)));
  EXPECT_THAT(tree.AssignQueryOwners(query), testing::ElementsAre(0));
}

TEST(PartitionTreeTest, LargestIndexKeepsLongRowsInFewPartitions) {
  const Matrix vectors = MakeClusteredVectors(10'000, 16, 1, 2, 1);
  std::vector<uint32_t> rows(vectors.row_count());
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::sort(rows, {}, [&](uint32_t row) { return -ComputeSquaredNorm(vectors.row(row)); });
  const Matrix long_vectors = GatherRows(vectors, std::span(rows).first(300));
  const auto count_partitions = [&](float norm_weight) {
    const auto tree = PartitionTree::Parse(
        PartitionTree::Build(kInnerProduct, TrainPartitionCells(vectors, 60, 1, norm_weight),
                             norm_weight)
            .Serialize());
    return std::ranges::count_if(ListPartitionRows(tree.value(), long_vectors),
                                 [](const auto& members) { return !members.empty(); });
  };
  EXPECT_EQ(ChooseNormWeight(kL2, 5'000'000), 0);
  EXPECT_LT(2 * count_partitions(ChooseNormWeight(kInnerProduct, 5'000'000)), count_partitions(0));
}

TEST(PartitionTreeTest, RejectsTruncatedBytes) {
  const std::string bytes =
      TrainTree(MakeClusteredVectors(50, 4, 2, 1, 1), 3, kInnerProduct).Serialize();
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THAT(PartitionTree::Parse(bytes.substr(0, size)),
                IsError(absl::StatusCode::kDataLoss, ""));
  }
}

}  // namespace
}  // namespace flashvec
