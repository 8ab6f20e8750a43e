#include "index/kernels/cluster_refinement.h"

#include <algorithm>

#include <gtest/gtest.h>

#include "index/kernels/dense_kernels.h"
#include "index/kernels/kmeans.h"
#include "util/testing/gaussian_matrix.h"

namespace flashvec {
namespace {

using Clusters = std::vector<std::vector<uint32_t>>;

double SumSquaredErrors(MatrixView points, const Clusters& clusters) {
  double sum = 0;
  std::vector<float> mean(points.dimension());
  for (const auto& members : clusters) {
    ComputeMean(GatherRows(points, members), mean);
    for (const uint32_t row : members) sum += ComputeSquaredDistance(points.row(row), mean);
  }
  return sum;
}

TEST(RefineClustersTest, LowersTheErrorAndKeepsEachRowOnceWithinTheCapacity) {
  constexpr uint32_t kRowCount = 1000;
  for (const Matrix& points : {MakeGaussianMatrix(kRowCount, 4), Matrix(kRowCount, 4)}) {
    for (const size_t cluster_count : {2, 50}) {
      Clusters clusters(cluster_count);
      for (uint32_t row = 0; row < kRowCount; ++row) clusters[row % cluster_count].push_back(row);
      const double initial_error = SumSquaredErrors(points, clusters);
      RefineClusters(points, kRowCount / cluster_count, clusters);
      EXPECT_LE(SumSquaredErrors(points, clusters), 0.9 * initial_error);
      std::vector<int> entry_counts(kRowCount);
      for (const auto& members : clusters) {
        EXPECT_EQ(members.size(), kRowCount / cluster_count);
        for (const uint32_t row : members) ++entry_counts[row];
      }
      EXPECT_EQ(std::ranges::count(entry_counts, 1), kRowCount);
    }
  }
}

}  // namespace
}  // namespace flashvec
