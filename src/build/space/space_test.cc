#include <numeric>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "build/space/query_fit.h"
#include "build/space/row_sample.h"
#include "build/space/space_change.h"
#include "build/testing/build_fixture.h"
#include "dataset/generator.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using ::testing::HasSubstr;

Matrix GenerateItems(const GeneratorOptions& options = {}, uint64_t first_row = 0,
                     size_t row_count = kRowSampleSize) {
  return EmbeddingGenerator::Create(options)->GenerateItems(first_row, row_count);
}

Matrix GenerateQueries(const GeneratorOptions& options = {}) {
  return EmbeddingGenerator::Create(options)->GenerateQueries(0, kRowSampleSize);
}

Matrix ReverseComponents(Matrix rows) {
  for (size_t row = 0; row < rows.row_count(); ++row) std::ranges::reverse(rows.row(row));
  return rows;
}

std::string CompareRows(MatrixView served_rows, MatrixView rows, bool has_explicit_ids,
                        uint64_t first_id = 0) {
  const auto make_sample = [&](MatrixView vectors, uint64_t id_offset) {
    pb::RowSample sample;
    sample.set_metric(kInnerProduct);
    sample.set_dimension(vectors.dimension());
    sample.set_has_explicit_ids(has_explicit_ids);
    for (size_t row = 0; row < vectors.row_count(); ++row) {
      sample.add_ids(id_offset + row);
      sample.mutable_values()->Add(vectors.row(row).begin(), vectors.row(row).end());
    }
    return sample;
  };
  return FindSpaceChange(make_sample(served_rows, 0), make_sample(rows, first_id));
}

TEST(SpaceChangeTest, SharedIdsTellRetrainingFromDrift) {
  const Matrix served = GenerateItems();
  for (const bool has_explicit_ids : {false, true}) {
    EXPECT_EQ(CompareRows(served, GenerateItems({.drift = 0.5}), has_explicit_ids), "");
    EXPECT_THAT(CompareRows(served, GenerateItems({.rotation_seed = 1}), has_explicit_ids),
                HasSubstr("displacement"));
    EXPECT_THAT(CompareRows(served, GenerateItems({.dimension = 32}), has_explicit_ids),
                HasSubstr("32 instead of 64"));
  }
}

TEST(SpaceChangeTest, RowIndicesMayDenoteOtherItems) {
  EXPECT_EQ(CompareRows(GenerateItems(), GenerateItems({}, 5'000), false), "");
  EXPECT_THAT(CompareRows(GenerateItems(), GenerateItems({}, 5'000), true),
              HasSubstr("displacement"));
  EXPECT_THAT(CompareRows(GenerateItems(), GenerateItems({.rotation_seed = 1}, 5'000), false),
              HasSubstr("overlap"));
}

TEST(SpaceChangeTest, DetectsARotationOfIsotropicRowsWithoutIds) {
  const Matrix rows = MakeGaussianMatrix(kRowSampleSize, 32);
  EXPECT_THAT(CompareRows(rows, ReverseComponents(rows), false), HasSubstr("displacement"));
  EXPECT_EQ(CompareRows(rows, MakeGaussianMatrix(kRowSampleSize, 32, 7), false), "");
}

TEST(SpaceChangeTest, ComparesDistributionsWithoutSharedIds) {
  EXPECT_EQ(CompareRows(GenerateItems(), GenerateItems({.drift = 0.3}, 5'000), true, 5'000), "");
  EXPECT_THAT(CompareRows(GenerateItems(), GenerateItems({.rotation_seed = 1}), true, 5'000),
              HasSubstr("overlap"));
}

TEST(SpaceChangeTest, AcceptsDegenerateSamples) {
  EXPECT_EQ(CompareRows(Matrix(500, 4), Matrix(500, 4), true), "");
  EXPECT_EQ(CompareRows(MakeGaussianMatrix(1, 4), MakeGaussianMatrix(500, 4), true), "");
}

using StoredSpaceTest = BuildFixture;

TEST_F(StoredSpaceTest, SearchesAVersionWithoutARowSample) {
  for (const Metric metric : {kL2, kInnerProduct}) {
    const auto build_version = [&](uint64_t rotation_seed, uint64_t first_row) {
      pb::BuildSpec spec =
          MakeSpec(metric, GenerateItems({.rotation_seed = rotation_seed}, first_row, 3'000));
      spec.set_object_prefix(absl::StrCat("build-", metric, "-", rotation_seed, "-", first_row));
      return Build(spec).value().manifest;
    };
    const pb::VersionManifest same = build_version(0, 0);
    pb::VersionManifest served = same;
    served.clear_row_sample();
    EXPECT_EQ(FindSpaceChange(*store_, served, same).value(), "");
    EXPECT_EQ(FindSpaceChange(*store_, served, build_version(0, 3'000)).value(), "");
    EXPECT_THAT(FindSpaceChange(*store_, served, build_version(1, 0)).value(), HasSubstr("search"));
  }
}

TEST_F(StoredSpaceTest, CannotCompareTwoModelTagsWithoutARowSample) {
  const pb::VersionManifest served;
  pb::VersionManifest version;
  EXPECT_EQ(FindSpaceChange(*store_, served, version).value(), "");
  version.set_model_tag("green");
  const absl::Status status = FindSpaceChange(*store_, served, version).status();
  EXPECT_TRUE(IsMissingOrDamaged(status));
  EXPECT_THAT(status.message(), HasSubstr("row sample"));
}

TEST(QueryFitTest, DetectsQueriesOfAnotherRotation) {
  EXPECT_TRUE(AreQueriesUnrelated(GenerateQueries(), GenerateItems({.rotation_seed = 1})));
  EXPECT_FALSE(
      AreQueriesUnrelated(GenerateQueries({.query_hardness = 1}), GenerateItems({.drift = 1})));
}

TEST(QueryFitTest, AcceptsIsotropicQueriesOrRows) {
  const Matrix isotropic = MakeGaussianMatrix(kRowSampleSize, 64);
  EXPECT_FALSE(AreQueriesUnrelated(isotropic, GenerateItems()));
  EXPECT_FALSE(AreQueriesUnrelated(GenerateQueries(), isotropic));
}

TEST(QueryFitTest, AcceptsQueriesThatPointWhereRowsVaryLeast) {
  Matrix rows = GenerateItems({.rotation_seed = 1});
  Matrix queries = GenerateQueries({.rotation_seed = 1});
  for (size_t row = 0; row < kRowSampleSize; ++row) {
    for (size_t component = 0; component < rows.dimension(); ++component) {
      rows.row(row)[component] /= 1.0F + component;
      queries.row(row)[component] *= 1.0F + component;
    }
  }
  EXPECT_FALSE(AreQueriesUnrelated(queries, rows));
  EXPECT_FALSE(DoQueriesPreferOtherRows(queries, rows, GenerateItems({.rotation_seed = 2})));
}

TEST(QueryFitTest, TellsApartSpacesWithOneSpectrum) {
  const Matrix old_rows = GenerateItems();
  const Matrix rows = GenerateItems({.seed = 2});
  EXPECT_TRUE(DoQueriesPreferOtherRows(GenerateQueries(), rows, old_rows));
  EXPECT_FALSE(DoQueriesPreferOtherRows(GenerateQueries({.seed = 2}), rows, old_rows));
}

}  // namespace
}  // namespace flashvec
