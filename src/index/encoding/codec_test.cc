#include "index/encoding/codec.h"

#include <cmath>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

#include "index/kernels/simd_target.h"
#include "index/testing/list_fixtures.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(CodecTest, FitsTwoHundredEntriesOf128DimensionsIn12KiB) {
  ASSERT_OK_AND_ASSIGN(const Codec codec,
                       TrainCodec(Matrix(1, 128), {.max_id = 10'000'000, .bits_per_dimension = 3}));
  EXPECT_EQ(codec.id_bits(), 24);
  EXPECT_EQ(codec.GetBitsPerDimension(), 3);
  EXPECT_EQ(codec.list_bytes(), 12'288);
  EXPECT_EQ(codec.list_capacity(), 223);
}

TEST(CodecTest, PrefersSlightlyFewerEntriesToAnotherPage) {
  ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(Matrix(1, 64), {.max_id = 10'000'000,
                                                                     .bits_per_dimension = 4.5}));
  EXPECT_EQ(codec.list_bytes(), 8192);
  EXPECT_LT(codec.list_capacity(), 200);
}

TEST(CodecTest, HoldsFewerEntriesPerListIfTheyAreLong) {
  ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(Matrix(1, 4096), {.encoding = kRawEncoding}));
  EXPECT_EQ(codec.list_capacity(), 16);
}

TEST(CodecTest, ProtoRoundTripEncodesTheSameLists) {
  const Matrix vectors = MakeAnisotropicVectors(kCosine, 2000, 20, 1);
  ASSERT_OK_AND_ASSIGN(const Codec trained, TrainCodec(vectors, {.metric = kCosine}));
  EXPECT_GT(trained.ToProto().transforms_size(), 1);
  pb::Codec proto;
  ASSERT_TRUE(proto.ParseFromString(trained.ToProto().SerializeAsString()));
  ASSERT_OK_AND_ASSIGN(const Codec parsed, Codec::FromProto(proto));
  EXPECT_TRUE(EncodeRows(parsed, vectors) == EncodeRows(trained, vectors));
}

TEST(CodecTest, RejectsInvalidOptions) {
  const Matrix sample(1, 128);
  EXPECT_THAT(TrainCodec(Matrix(0, 4), {}), IsInvalid("sample has no rows"));
  EXPECT_THAT(TrainCodec(Matrix(1, 4097), {}), IsInvalid("dimension is 4097"));
  EXPECT_THAT(TrainCodec(sample, {.list_bytes = 5000}), IsInvalid("list_bytes is 5000"));
  EXPECT_THAT(TrainCodec(sample, {.list_bytes = 2 << 20}), IsInvalid("list_bytes is 2097152"));
  EXPECT_THAT(TrainCodec(sample, {.encoding = kRawEncoding, .list_bytes = 4096}),
              IsInvalid("holds 7 entries"));
  for (const double bits : {0.0, 12.5, std::nan("")}) {
    EXPECT_THAT(TrainCodec(sample, {.bits_per_dimension = bits}), IsInvalid("bits_per_dimension"));
  }
}

TEST(CodecTest, RejectsInconsistentProtos) {
  ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(Matrix(1, 8), {}));
  const std::vector<std::pair<std::string, std::function<void(pb::Codec&)>>> cases = {
      {"metric is 0", [](pb::Codec& proto) { proto.clear_metric(); }},
      {"encoding is 7", [](pb::Codec& proto) { proto.set_encoding(static_cast<Encoding>(7)); }},
      {"id_bits is 60", [](pb::Codec& proto) { proto.set_id_bits(60); }},
      {"code_words is 0", [](pb::Codec& proto) { proto.clear_code_words(); }},
      {"factor_bytes is 5", [](pb::Codec& proto) { proto.set_factor_bytes(5); }},
      {"list_bytes is", [](pb::Codec& proto) { proto.set_list_capacity(5000); }},
      {"transform count is 0", [](pb::Codec& proto) { proto.clear_transforms(); }},
      {"0 basis bytes", [](pb::Codec& proto) { proto.mutable_transforms(0)->clear_basis(); }},
  };
  for (const auto& [message, modify] : cases) {
    pb::Codec proto = codec.ToProto();
    modify(proto);
    EXPECT_THAT(Codec::FromProto(proto), IsInvalid(message));
  }
}

TEST(SimdTargetTest, RejectsAnUnknownTargetAndNamesTheSupportedOnes) {
  EXPECT_THAT(SetSimdTarget("AVX9"), IsInvalid(ListSimdTargets().front()));
}

}  // namespace
}  // namespace flashvec
