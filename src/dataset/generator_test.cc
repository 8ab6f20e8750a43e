#include "dataset/generator.h"

#include <cmath>

#include "dataset/testing/reader_fixture.h"
#include "util/hash.h"
#include "util/sample_statistics.h"

namespace flashvec {
namespace {

Matrix GenerateItems(const GeneratorOptions& options, size_t row_count = 100) {
  return EmbeddingGenerator::Create(options)->GenerateItems(0, row_count);
}

Matrix GenerateQueries(const GeneratorOptions& options) {
  return EmbeddingGenerator::Create(options)->GenerateQueries(0, 100);
}

uint64_t HashValues(MatrixView matrix) { return HashBytes(EncodeValues(GetValues(matrix))); }

// Benchmark figures of different commits are comparable only while these values hold.
TEST(GeneratorTest, DefaultPresetIsFrozen) {
  EXPECT_EQ(HashValues(GenerateItems({})), 10674681963815886310U);
  EXPECT_EQ(HashValues(GenerateQueries({})), 17835481091419339496U);
}

TEST(GeneratorTest, GeneratesAnyShardIndependently) {
  const Matrix shard = EmbeddingGenerator::Create({})->GenerateItems(60, 40);
  EXPECT_EQ(GetValues(shard), GetValues(GenerateItems({}).view().SliceRows(60, 40)));
}

TEST(GeneratorTest, NormsAreLogNormal) {
  const Matrix items = GenerateItems({.norm_sigma = 1}, 5000);
  SampleMoments log_norms;
  for (size_t row = 0; row < items.row_count(); ++row) {
    log_norms.AddValue(std::log(-ComputeDistance(kInnerProduct, items.row(row), items.row(row))) /
                       2);
  }
  EXPECT_NEAR(log_norms.GetMean(), 0, 0.05);
  EXPECT_NEAR(log_norms.GetVariance(), 1, 0.1);
}

TEST(GeneratorTest, RotationPreservesInnerProducts) {
  const Matrix items = GenerateItems({});
  const Matrix queries = GenerateQueries({});
  const Matrix rotated_items = GenerateItems({.rotation_seed = 7});
  const Matrix rotated_queries = GenerateQueries({.rotation_seed = 7});
  for (size_t row = 0; row < items.row_count(); ++row) {
    EXPECT_NEAR(ComputeDistance(kInnerProduct, items.row(row), queries.row(row)),
                ComputeDistance(kInnerProduct, rotated_items.row(row), rotated_queries.row(row)),
                1e-4);
    EXPECT_GT(ComputeDistance(kL2, items.row(row), rotated_items.row(row)), 0.1);
  }
}

TEST(GeneratorTest, SmallDriftMovesEachItemSlightly) {
  const Matrix items = GenerateItems({.norm_sigma = 0});
  const Matrix drifted_items = GenerateItems({.norm_sigma = 0, .drift = 0.1});
  for (size_t row = 0; row < items.row_count(); ++row) {
    const float distance = ComputeDistance(kL2, items.row(row), drifted_items.row(row));
    EXPECT_TRUE(distance > 0 && distance < 0.05) << distance;
  }
}

TEST(GeneratorTest, HardnessChangesOnlyQueries) {
  EXPECT_EQ(HashValues(GenerateItems({.query_hardness = 1})), HashValues(GenerateItems({})));
  EXPECT_NE(HashValues(GenerateQueries({.query_hardness = 1})), HashValues(GenerateQueries({})));
}

TEST(GeneratorTest, ValidatesOptions) {
  for (const size_t dimension : {1, 2, 33, 4096}) {
    Matrix items = GenerateItems({.dimension = dimension, .rotation_seed = 1}, 1);
    EXPECT_OK(CanonicalizeVector(kCosine, items.row(0)));
  }
  EXPECT_THAT(EmbeddingGenerator::Create({.dimension = 0}), IsInvalid("the dimension is 0"));
  EXPECT_THAT(EmbeddingGenerator::Create({.drift = NAN}), IsInvalid("drift is nan"));
  EXPECT_THAT(EmbeddingGenerator::Create({.query_hardness = 2}), IsInvalid("query_hardness is 2"));
}

}  // namespace
}  // namespace flashvec
