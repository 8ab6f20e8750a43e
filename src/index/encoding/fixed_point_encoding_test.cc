#include <cmath>
#include <vector>

#include <gtest/gtest.h>

#include "index/testing/list_fixtures.h"

namespace flashvec {
namespace {

// Returns all rows, nearest first.
std::vector<Neighbor> RankRows(Metric metric, pb::RawType raw_type, MatrixView rows,
                               std::span<const float> query) {
  const Codec codec =
      TrainCodec(rows, {.metric = metric, .encoding = kRawEncoding, .raw_type = raw_type}).value();
  return ScanLists(codec, query, EncodeRows(codec, rows), rows.row_count());
}

TEST(FixedPointEncodingTest, ReproducesIntegerComponentsOnEverySimdTarget) {
  for (const size_t dimension : {1, 7, 64, 301}) {
    Matrix rows = MakeAnisotropicVectors(kL2, 300, dimension, /*seed=*/1, /*scale=*/1000);
    for (size_t row = 0; row < rows.row_count(); ++row) {
      for (float& value : rows.row(row)) value = std::round(value) + 1e6F;
    }
    const auto expected = RankRows(kL2, pb::RAW_TYPE_FLOAT32, rows, rows.row(0));
    ForEachSimdTarget(
        [&] { EXPECT_EQ(RankRows(kL2, pb::RAW_TYPE_FIXED20, rows, rows.row(0)), expected); });
  }
}

TEST(FixedPointEncodingTest, RanksTheFirstResultBehindThousandsOfRowsAtAnyScale) {
  for (const Metric metric : {kL2, kInnerProduct, kCosine}) {
    for (const float scale : {1e-9F, 1e9F}) {
      const Matrix rows = MakeAnisotropicVectors(metric, 20'000, 48, /*seed=*/2, scale);
      const auto expected = RankRows(metric, pb::RAW_TYPE_FLOAT32, rows, rows.row(0));
      const auto actual = RankRows(metric, pb::RAW_TYPE_FIXED20, rows, rows.row(0));
      size_t miss_count = 0;
      for (size_t rank = 0; rank < 10'000; ++rank) {
        if (actual[rank].id != expected[rank].id) ++miss_count;
      }
      EXPECT_LT(miss_count, 300) << "metric=" << metric << " scale=" << scale;
    }
  }
}

}  // namespace
}  // namespace flashvec
