#include "index/clustering/query_synthesis.h"

#include <gtest/gtest.h>

#include "index/testing/clustered_index.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 4;

SampleMoments ComputeMoments(MatrixView rows, size_t component) {
  SampleMoments moments;
  for (size_t row = 0; row < rows.row_count(); ++row) moments.AddValue(rows.row(row)[component]);
  return moments;
}

TEST(QuerySynthesisTest, KeepsTheMeanOfTheLogAndRaisesItsVariance) {
  const Matrix logged = MakeClusteredVectors(250, kDimension, 1, 0.5F, 1);
  const Matrix queries = SynthesizeQueries(kL2, logged, Matrix(0, kDimension), 10'000);
  ASSERT_EQ(queries.row_count(), 10'000U);
  for (size_t i = 0; i < kDimension; ++i) {
    const SampleMoments expected = ComputeMoments(logged, i);
    EXPECT_NEAR(ComputeMoments(queries, i).GetMean(), expected.GetMean(), 0.03);
    EXPECT_NEAR(ComputeMoments(queries, i).GetVariance() / expected.GetVariance(), 1.42, 0.1);
  }
}

TEST(QuerySynthesisTest, SingleQueryGetsItsNoiseFromTheStandIns) {
  const Matrix stand_ins = MakeClusteredVectors(500, kDimension, 1, 1, 1);
  const Matrix queries = SynthesizeQueries(kL2, Matrix(1, kDimension), stand_ins, 10'000);
  for (size_t i = 0; i < kDimension; ++i) {
    const SampleMoments moments = ComputeMoments(queries, i);
    EXPECT_NEAR(moments.GetMean(), 0, 0.03);
    EXPECT_GT(moments.GetVariance(), 0.25);
    EXPECT_LT(moments.GetVariance(), 1);
  }
}

}  // namespace
}  // namespace flashvec
