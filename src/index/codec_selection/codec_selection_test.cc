#include "index/codec_selection/codec_selection.h"

#include <gtest/gtest.h>

#include "index/codec_selection/sample_index.h"
#include "index/testing/list_fixtures.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

class CodecSelectionTest : public testing::Test {
 protected:
  double ChooseBits(const CodecRequirements& requirements) const {
    return ChooseCodec(sample_, /*queries=*/{}, {}, requirements).value().GetBitsPerDimension();
  }

  const Matrix sample_ = MakeAnisotropicVectors(kL2, 3000, 48, 1);
};

TEST_F(CodecSelectionTest, HigherTargetsAndSmallerKGetMoreBits) {
  const double bits = ChooseBits({.min_k = 100, .max_k = 100});
  EXPECT_LT(bits, 5);
  EXPECT_GT(ChooseBits({.min_k = 1, .max_k = 100}), bits);
  EXPECT_GT(ChooseBits({.min_k = 100, .max_k = 100, .recall_target = 0.99}), bits);
  EXPECT_GT(ChooseBits({.min_k = 100, .max_k = 100, .recall_quantile = 0.9}), bits);
  EXPECT_LT(ChooseBits({.min_k = 100, .max_k = 100, .recall_target = 0.5}), bits);
}

TEST_F(CodecSelectionTest, MoreExclusionsGetMoreBitsUpToRaw) {
  const double bits = ChooseBits({.min_k = 100, .max_k = 100, .max_excluded_count = 1000});
  EXPECT_GE(bits, ChooseBits({.min_k = 100, .max_k = 100}) + 2);
  EXPECT_LE(bits, kMaxBitsPerDimension);
  EXPECT_EQ(ChooseBits({.max_excluded_count = 10'000}), 32);
}

TEST_F(CodecSelectionTest, QueriesOutsideAnEasySampleGetEnoughBits) {
  // At k = 1, a query that equals a row finds it with the coarsest codes.
  const MatrixView queries = sample_.view().SliceRows(0, 100);
  Matrix sample(sample_.view());
  for (int copy = 0; copy < 4; ++copy) sample.AppendRows(queries);
  const CodecOptions options{.max_id = UINT32_MAX};
  ASSERT_OK_AND_ASSIGN(const Codec codec, ChooseCodec(sample, queries, options, {.max_k = 1}));
  const SampleIndex index(sample_, /*queries=*/{}, options);
  EXPECT_LT(index.MeasureMissRates(codec).sampled.at_k_1, 0.1);
}

TEST_F(CodecSelectionTest, EveryPrecisionStepAddsBitsUpToRaw) {
  double previous_bits = 0;
  for (uint32_t step = 0; step <= kMaxPrecisionStep; ++step) {
    const double bits = ChooseBits({.min_k = 10, .max_k = 10, .precision_step = step});
    EXPECT_GT(bits, previous_bits) << "step " << step;
    previous_bits = bits;
  }
  EXPECT_EQ(previous_bits, 32);
}

TEST_F(CodecSelectionTest, ChoiceDoesNotDependOnThreadCount) {
  const Matrix queries = MakeAnisotropicVectors(kL2, 200, 48, 2);
  CodecOptions options{.metric = kInnerProduct, .list_bytes = 8192};
  ASSERT_OK_AND_ASSIGN(const Codec expected, ChooseCodec(sample_, queries, options, {}));
  options.thread_count = 3;
  ASSERT_OK_AND_ASSIGN(const Codec codec, ChooseCodec(sample_, queries, options, {}));
  EXPECT_EQ(codec.list_bytes(), 8192);
  EXPECT_TRUE(codec.ToProto().SerializeAsString() == expected.ToProto().SerializeAsString());
}

TEST_F(CodecSelectionTest, SampleTooSmallToMeasureGetsTheRawEncoding) {
  ASSERT_OK_AND_ASSIGN(const Codec codec, ChooseCodec(sample_.view().SliceRows(0, 1), {}, {}, {}));
  EXPECT_EQ(codec.encoding(), kRawEncoding);
}

TEST_F(CodecSelectionTest, AcceptsIdenticalVectors) {
  EXPECT_OK(ChooseCodec(Matrix(1000, 3), {}, {}, {}));
}

TEST_F(CodecSelectionTest, RejectsInvalidOptions) {
  EXPECT_THAT(ChooseCodec(sample_, {}, {}, {.min_k = 5, .max_k = 4}),
              IsError(absl::StatusCode::kInvalidArgument, "min_k is 5"));
  EXPECT_THAT(ChooseCodec(sample_, {}, {}, {.recall_target = 1.5}),
              IsError(absl::StatusCode::kInvalidArgument, "recall_target is 1.5"));
}

}  // namespace
}  // namespace flashvec
