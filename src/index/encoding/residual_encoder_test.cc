#include <cmath>
#include <string>
#include <vector>

#include "index/kernels/exact_search.h"
#include "index/testing/list_fixtures.h"
#include "util/sample_statistics.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(ResidualEncoderTest, OneLongVectorKeepsTheInnerProductsOfItsListPrecise) {
  const Matrix sample = MakeAnisotropicVectors(kInnerProduct, 1000, 32, 1);
  ASSERT_OK_AND_ASSIGN(const Codec codec,
                       TrainCodec(sample, {.metric = kInnerProduct, .bits_per_dimension = 3}));
  const auto measure_error = [&](float scale) {
    Matrix vectors(sample.view().SliceRows(0, 100));
    for (float& value : vectors.row(0)) value *= scale;
    const std::vector<std::string> lists = EncodeRows(codec, vectors);
    SampleMoments errors;
    for (size_t row = 100; row < 150; ++row) {
      for (const Neighbor& result : ScanLists(codec, sample.row(row), lists, 100)) {
        const double distance =
            ComputeExactDistance(kInnerProduct, sample.row(row), vectors.row(result.id));
        errors.AddValue(std::abs(result.distance - distance) / (result.id == 0 ? scale : 1));
      }
    }
    return errors.GetMean();
  };
  for (const float scale : {1e2F, 1e3F, 1e4F, 1e6F, 1e9F}) {
    EXPECT_LT(measure_error(scale), 1.5 * measure_error(1)) << scale;
  }
}

}  // namespace
}  // namespace flashvec
