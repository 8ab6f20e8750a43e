#include "index/kernels/kmeans.h"

#include <gmock/gmock.h>

#include "index/kernels/dense_kernels.h"
#include "index/testing/clustered_index.h"
#include "index/testing/list_fixtures.h"

namespace flashvec {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::Ge;
using ::testing::Le;
using ::testing::SizeIs;

TEST(KMeansTest, RecoversSeparatedClusters) {
  const Matrix points = MakeClusteredVectors(2000, 16, 10, 1e-3F, 1);
  const Clustering clustering = RunKMeans(points, 10, 1);
  for (size_t row = 0; row < points.row_count(); ++row) {
    ASSERT_LT(ComputeSquaredDistance(points.row(row),
                                     clustering.centroids.row(clustering.assignments[row])),
              1e-3);
  }
}

TEST(KMeansTest, SubdivisionGivesSimilarSizes) {
  const Clustering clustering = RunKMeans(MakeClusteredVectors(20'000, 12, 7, 0.3F, 1), 500, 1);
  EXPECT_THAT(ListClusterMembers(clustering.assignments, 500), Each(SizeIs(AllOf(Ge(5), Le(100)))));
}

TEST(KMeansTest, SplitsIdenticalPoints) {
  const Clustering clustering = RunKMeans(Matrix(1000, 4), 100, 1);
  EXPECT_THAT(ListClusterMembers(clustering.assignments, 100), Each(SizeIs(AllOf(Ge(1), Le(20)))));
}

TEST(KMeansTest, AllowsOneClusterForEachPoint) {
  const Clustering clustering = RunKMeans(MakeClusteredVectors(150, 2, 3, 0, 1), 150, 1);
  EXPECT_THAT(ListClusterMembers(clustering.assignments, 150), Each(SizeIs(1)));
}

TEST(KMeansTest, IsIdenticalOnEveryTarget) {
  const Matrix points = MakeAnisotropicVectors(kL2, 1500, 19, 1);
  const Clustering expected = RunKMeans(points, 90, 7);
  ForEachSimdTarget([&] { EXPECT_EQ(RunKMeans(points, 90, 7).assignments, expected.assignments); });
}

}  // namespace
}  // namespace flashvec
