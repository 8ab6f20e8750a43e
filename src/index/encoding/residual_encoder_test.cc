#include <cmath>
#include <string>
#include <vector>

#include "index/kernels/exact_search.h"
#include "index/testing/list_fixtures.h"
#include "util/sample_statistics.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(ResidualEncoderTest, LongVectorsKeepTheInnerProductsOfTheirListPrecise) {
  const Matrix sample = MakeAnisotropicVectors(kInnerProduct, 1000, 32, 1);
  ASSERT_OK_AND_ASSIGN(const Codec codec,
                       TrainCodec(sample, {.metric = kInnerProduct, .bits_per_dimension = 3}));
  const auto measure_error = [&](float scale, size_t long_count) {
    Matrix vectors(sample.view().SliceRows(0, 100));
    for (size_t row = 0; row < long_count; ++row) {
      for (float& value : vectors.row(row)) value *= scale;
    }
    const std::vector<std::string> lists = EncodeRows(codec, vectors);
    SampleMoments errors;
    for (size_t row = 100; row < 150; ++row) {
      for (const Neighbor& result : ScanLists(codec, sample.row(row), lists, 100)) {
        const double distance =
            ComputeExactDistance(kInnerProduct, sample.row(row), vectors.row(result.id));
        errors.AddValue(std::abs(result.distance - distance) /
                        (result.id < long_count ? scale : 1));
      }
    }
    return errors.GetMean();
  };
  for (const float scale : {1e2F, 1e3F, 1e4F, 1e6F, 1e9F}) {
    for (const size_t count : {1, 10, 50, 95}) {
      EXPECT_LT(measure_error(scale, count), 1.5 * measure_error(1, 0)) << count << " x " << scale;
    }
  }
}

}  // namespace
}  // namespace flashvec
