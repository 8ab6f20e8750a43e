#include <cmath>
#include <string>

#include "index/kernels/exact_search.h"
#include "index/scan/shard_scanner.h"
#include "index/testing/list_fixtures.h"
#include "util/sample_statistics.h"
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
