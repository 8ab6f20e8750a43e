#include <cmath>
#include <string>

#include "index/kernels/exact_search.h"
#include "index/scan/shard_scanner.h"
#include "index/testing/list_fixtures.h"
#include "util/sample_statistics.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(ResidualErrorTest, PredictsTheErrorsOfTheDistances) {
  for (const Metric metric : {kL2, kInnerProduct, kCosine}) {
    const Matrix vectors = MakeAnisotropicVectors(metric, 1050, 64, 1);
    const MatrixView rows = vectors.view().SliceRows(0, 1000);
    for (const double bits : {2, 4, 7, 10}) {
      ASSERT_OK_AND_ASSIGN(const Codec codec,
                           TrainCodec(rows, {.metric = metric, .bits_per_dimension = bits}));
      const std::vector<std::string> lists = EncodeRows(codec, rows);
      SampleMoments ratios;
      ShardScanner scanner;
      ShardResult result;
      for (size_t query = rows.row_count(); query < vectors.row_count(); ++query) {
        scanner.Reset(codec, vectors.row(query), /*limit=*/100, nullptr, /*estimates_errors=*/true);
        for (const std::string& list : lists) scanner.Scan(list);
        scanner.Finish(result);
        for (size_t i = 0; i < result.ids.size(); ++i) {
          const double distance =
              ComputeExactDistance(metric, vectors.row(query), rows.row(result.ids[i]));
          ratios.AddValue((result.distances[i] - distance) / result.errors.at(i));
        }
      }
      EXPECT_NEAR(std::sqrt(ratios.GetVariance()), 1, 0.25) << metric << ", " << bits << " bits";
    }
  }
}

TEST(ResidualErrorTest, CopiesDoNotAverageOutTheDimensionsWithoutBits) {
  constexpr size_t kDimension = 64;
  constexpr size_t kCopyCount = 16;
  // The rows hardly vary in the dimensions of the queries.
  Matrix rows = MakeGaussianMatrix(1000, kDimension, 1);
  Matrix queries = MakeGaussianMatrix(30, kDimension, 2);
  for (size_t i = 0; i < kDimension / 2; ++i) {
    for (size_t row = 0; row < rows.row_count(); ++row) rows.row(row)[i] *= 0.03F;
    for (size_t row = 0; row < queries.row_count(); ++row) queries.row(row)[kDimension - 1 - i] = 0;
  }
  ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(rows, {.bits_per_dimension = 3}));
  const std::vector<std::string> lists = EncodeRows(codec, rows);
  SampleMoments ratios;
  ShardScanner scanner;
  ShardResult result;
  for (size_t query = 0; query < queries.row_count(); ++query) {
    scanner.Reset(codec, queries.row(query), /*limit=*/100, nullptr, /*estimates_errors=*/true);
    for (size_t i = 0; i < kCopyCount * lists.size(); ++i) scanner.Scan(lists[i % lists.size()]);
    scanner.Finish(result);
    for (size_t i = 0; i < result.ids.size(); ++i) {
      const double distance =
          ComputeExactDistance(kL2, queries.row(query), rows.row(result.ids[i]));
      ratios.AddValue((result.distances[i] - distance) / result.errors.at(i));
    }
  }
  EXPECT_NEAR(std::sqrt(ratios.GetVariance()), 0.8, 0.5);
}

// A node sends a result unchanged, or an answer would depend on which of its shards are remote.
TEST(ResidualErrorTest, ALargeResultHasOnlyASampleOfItsErrors) {
  const Matrix rows = MakeAnisotropicVectors(kL2, 40'000, 8, 1);
  ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(rows, {}));
  ShardScanner scanner;
  scanner.Reset(codec, rows.row(0), rows.row_count(), nullptr, /*estimates_errors=*/true);
  for (const std::string& list : EncodeRows(codec, rows)) scanner.Scan(list);
  ShardResult result;
  scanner.Finish(result);
  EXPECT_EQ(result.ids.size(), rows.row_count());
  EXPECT_EQ(result.errors.size(), 32'768);
}

}  // namespace
}  // namespace flashvec
