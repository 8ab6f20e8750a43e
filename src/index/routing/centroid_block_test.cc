#include "index/routing/centroid_block.h"

#include <cmath>
#include <cstring>

#include <gmock/gmock.h>

#include "index/routing/centroid_kernels.h"
#include "index/testing/clustered_index.h"
#include "index/testing/list_fixtures.h"
#include "util/byte_io.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

Cells MakeCells(MatrixView centroids, float radius, float bias = 0) {
  Cells cells(centroids.dimension());
  for (size_t i = 0; i < centroids.row_count(); ++i) cells.Append(centroids.row(i), radius, bias);
  return cells;
}

std::vector<float> ScoreBlock(const CentroidBlock& block, PairFunction function,
                              std::span<const float> query) {
  std::vector<float> scores(block.size() + CentroidBlock::kScorePadding);
  RoundedQuery rounded;
  block.Score(function, query, rounded, scores.data());
  scores.resize(block.size());
  return scores;
}

class CentroidBlockTest : public ::testing::TestWithParam<PairFunction> {};

TEST_P(CentroidBlockTest, ApproximatesExactScoresIdenticallyOnEveryTarget) {
  for (const size_t dimension : {1, 7, 16, 41, 128, 4096}) {
    for (const size_t size : {2, 16, 53}) {
      const Matrix centroids = MakeAnisotropicVectors(kL2, size, dimension, 1);
      const Matrix query = MakeAnisotropicVectors(kL2, 1, dimension, 2);
      const CentroidBlock block(GetParam(), MakeCells(centroids, /*radius=*/100, /*bias=*/3));
      ASSERT_TRUE(block.is_quantized());
      const std::vector<float> scores = ScoreBlock(block, GetParam(), query.row(0));
      const Matrix exact = ComputePairs(GetParam(), query, PackedVectors(centroids));
      for (size_t i = 0; i < size; ++i) {
        EXPECT_NEAR(scores[i], exact.row(0)[i] + 3, 0.5 * std::sqrt(dimension) + 0.01 * dimension);
      }
      ForEachSimdTarget([&] { EXPECT_EQ(ScoreBlock(block, GetParam(), query.row(0)), scores); });
    }
  }
}

TEST_P(CentroidBlockTest, DecodesTheBiasesOfItsCells) {
  for (const size_t size : {1, 20}) {
    const CentroidBlock block(GetParam(), MakeCells(MakeAnisotropicVectors(kL2, size, 16, 1),
                                                    /*radius=*/100, /*bias=*/3));
    EXPECT_EQ(block.is_quantized(), size > 1);
    EXPECT_THAT(block.DecodeBiases(GetParam()),
                testing::AllOf(testing::SizeIs(size), testing::Each(testing::FloatNear(3, 1e-3))));
  }
}

TEST_P(CentroidBlockTest, RoundTripsAtLargestMagnitude) {
  Matrix centroids(3, 4096);
  std::ranges::fill(centroids.row(0), kMaxComponentMagnitude);
  std::ranges::fill(centroids.row(1), -kMaxComponentMagnitude);
  const CentroidBlock block(GetParam(), MakeCells(centroids, 0));
  std::string bytes;
  block.AppendTo(bytes);
  ByteReader reader(bytes);
  ASSERT_OK_AND_ASSIGN(const CentroidBlock copy, CentroidBlock::Read(4096, reader));
  const std::vector<float> scores = ScoreBlock(copy, GetParam(), centroids.row(0));
  EXPECT_EQ(scores, ScoreBlock(block, GetParam(), centroids.row(0)));
  EXPECT_LT(scores[0], scores[2]);
  EXPECT_LT(scores[2], scores[1]);
  EXPECT_TRUE(std::isfinite(scores[1]));
}

INSTANTIATE_TEST_SUITE_P(Functions, CentroidBlockTest,
                         ::testing::Values(PairFunction::kSquaredDistance,
                                           PairFunction::kNegatedDotProduct));

void ExpectEachCentroidFindsItself(const CentroidBlock& block, MatrixView centroids) {
  for (size_t i = 0; i < centroids.row_count(); ++i) {
    EXPECT_EQ(FindMinimum(ScoreBlock(block, PairFunction::kSquaredDistance, centroids.row(i))), i);
  }
}

TEST(CentroidPrecisionTest, QuantizesOneTightClusterFarFromOrigin) {
  const Matrix centroids = MakeClusteredVectors(48, 32, 1, 1e-4F, 1);
  const CentroidBlock block(PairFunction::kSquaredDistance, MakeCells(centroids, 0));
  EXPECT_TRUE(block.is_quantized());
  ExpectEachCentroidFindsItself(block, centroids);
}

TEST(CentroidPrecisionTest, KeepsFloatsForSeveralTightClusters) {
  const Matrix centroids = MakeClusteredVectors(48, 32, 3, 1e-4F, 1);
  const CentroidBlock block(PairFunction::kSquaredDistance, MakeCells(centroids, 0));
  EXPECT_FALSE(block.is_quantized());
  ExpectEachCentroidFindsItself(block, centroids);
}

TEST(CentroidBlockFormatTest, RejectsNonFiniteBias) {
  std::string bytes;
  CentroidBlock(PairFunction::kSquaredDistance, MakeCells(Matrix(2, 3), 1)).AppendTo(bytes);
  const float bias = NAN;
  std::memcpy(&bytes[bytes.size() - sizeof(bias)], &bias, sizeof(bias));
  ByteReader reader(bytes);
  EXPECT_THAT(CentroidBlock::Read(3, reader), IsError(absl::StatusCode::kDataLoss, "bias"));
}

}  // namespace
}  // namespace flashvec
