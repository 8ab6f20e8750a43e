// Compares the SIMD kernels with a plain decoder that follows docs/internals/format.md.
#include "index/encoding/residual_scorer.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

#include "index/encoding/residual_batch_scorer.h"
#include "index/encoding/residual_format.h"
#include "index/encoding/transform.h"
#include "index/testing/list_fixtures.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

double ComputeDotProduct(const std::vector<double>& left, const std::vector<double>& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

class PlainScorer {
 public:
  PlainScorer(const Codec& codec, const char* list, std::span<const float> query)
      : codec_(codec), list_(list), header_(LoadUnaligned<ListHeader>(list).residual) {
    std::vector<float> transformed(RoundUp(codec.dimension(), kQuadSize));
    codec.transforms()[header_.transform_index].Apply({query.data(), 1, query.size()},
                                                      transformed.data());
    residual_.assign(transformed.begin(), transformed.end());
    std::vector<double> reference(residual_.size());
    for (size_t i = 0; i < reference.size(); ++i) {
      reference[i] = double{header_.reference_scale} *
                     LoadUnaligned<int16_t>(list + codec.layout().reference_offset + 2 * i);
    }
    const double product = ComputeDotProduct(residual_, reference);
    const double squared_norm = std::max(ComputeDotProduct(reference, reference), 1e-300);
    const bool is_inner_product = codec.metric() == kInnerProduct;
    for (size_t i = 0; i < reference.size(); ++i) {
      residual_[i] -= reference[i] * (is_inner_product ? product / squared_norm : 1);
    }
    reference_distance_ = is_inner_product ? -product : ComputeDotProduct(residual_, residual_);
    radial_component_ = product / std::sqrt(squared_norm);
  }

  double EstimateDistance(size_t entry) const {
    const size_t factor_bytes = codec_.ToProto().factor_bytes();
    uint32_t factors = 0;
    for (size_t byte = 0; byte < factor_bytes; ++byte) {
      const size_t offset = codec_.layout().factors_offset + byte * codec_.list_capacity() + entry;
      factors |= uint32_t{LoadUnaligned<uint8_t>(list_ + offset)} << 8 * byte;
    }
    const uint32_t modulus = 1U << GetMagnitudeBits(codec_.metric(), factor_bytes);
    const double magnitude =
        std::bit_cast<float>(std::bit_cast<uint32_t>(header_.magnitude_offset) +
                             factors % modulus * header_.magnitude_step) -
        header_.magnitude_offset;
    const uint32_t coefficient_code = factors / modulus;
    const double coefficient =
        header_.coefficient_min + coefficient_code * double{header_.coefficient_step};
    const double product = MultiplyByCode(entry);
    if (codec_.metric() == kInnerProduct) {
      return reference_distance_ - radial_component_ * coefficient - magnitude * product;
    }
    const double distance = reference_distance_ + magnitude * (magnitude - coefficient * product);
    return std::max(distance, 0.0) / (codec_.metric() == kCosine ? 2 : 1);
  }

 private:
  Field GetField(size_t index) const {
    return LoadField(list_ + codec_.layout().fields_offset, index);
  }

  uint8_t GetCode(size_t entry, size_t field_index, size_t chain) const {
    const Field field = GetField(field_index);
    const size_t offset = (field.word() * codec_.list_capacity() + entry) * kQuadSize + chain;
    const auto byte = LoadUnaligned<uint8_t>(list_ + ListLayout::kCodesOffset + offset);
    return (byte >> field.shift()) % (1 << field.width());
  }

  // Does not round the weights.
  double MultiplyByCode(size_t entry) const {
    double product = 0;
    for (size_t chain = 0; chain < kQuadSize; ++chain) {
      const size_t last = header_.first_layer_size - 1;
      uint8_t previous = GetCode(entry, last, chain);
      uint8_t second_previous = GetCode(entry, last == 0 ? 0 : last - 1, chain);
      for (size_t i = 0; i < header_.field_count; ++i) {
        const Field field = GetField(i);
        const uint8_t code = GetCode(entry, i, chain);
        const double level = DecodeLevel(field.width(), code, previous, second_previous);
        product +=
            residual_[field.quad() * kQuadSize + chain] * field.scale() * (level - kZeroLevel);
        second_previous = std::exchange(previous, code);
      }
    }
    return product;
  }

  const Codec& codec_;
  const char* list_;
  ResidualHeader header_;
  std::vector<double> residual_;
  double reference_distance_ = 0;
  double radial_component_ = 0;
};

class ResidualScorerTest : public testing::TestWithParam<std::tuple<Metric, size_t, double>> {};

TEST_P(ResidualScorerTest, MatchesPlainDecoderOnEveryTarget) {
  const auto [metric, dimension, bits] = GetParam();
  const Matrix vectors = MakeAnisotropicVectors(metric, 200, dimension, 1);
  const Matrix query = MakeAnisotropicVectors(metric, 1, dimension, 2);
  ASSERT_OK_AND_ASSIGN(
      const Codec codec,
      TrainCodec(vectors, {.metric = metric, .list_bytes = 1 << 20, .bits_per_dimension = bits}));
  ASSERT_GE(codec.list_capacity(), vectors.row_count());
  // Covers every tile size.
  for (size_t entry_count = 3; entry_count <= 200; entry_count += 13) {
    // The list starts at an odd address and ends with its allocation.
    const std::string list = EncodeRows(codec, vectors.view().SliceRows(0, entry_count)).at(0);
    std::vector<char> buffer(1 + list.size());
    list.copy(&buffer[1], list.size());
    const auto header = LoadUnaligned<ListHeader>(list.data());

    const PlainScorer plain_scorer(codec, list.data(), query.row(0));
    const double squared_norm = metric == kCosine ? 1 : 0.5 * static_cast<double>(dimension + 4);
    const double tolerance = squared_norm * (header.residual.needs_wide_weights != 0 ? 4e-4 : 2e-2);
    std::vector<std::vector<float>> outputs;
    ForEachSimdTarget([&] {
      ResidualScorer scorer;
      scorer.Reset(codec, query.row(0));
      std::vector<float>& distances = outputs.emplace_back(RoundUp(entry_count, kMaxLaneCount));
      scorer.ScoreList(header, &buffer[1], /*next_data=*/{}, distances.data());
      distances.resize(entry_count);
      EXPECT_EQ(distances, outputs.front());
    });
    for (size_t entry = 0; entry < entry_count; ++entry) {
      ASSERT_NEAR(outputs.front()[entry], plain_scorer.EstimateDistance(entry), tolerance)
          << "entry " << entry << " of " << entry_count;
    }
  }
}

TEST_P(ResidualScorerTest, BatchMatchesSingleQueriesOnEveryTarget) {
  const auto [metric, dimension, bits] = GetParam();
  const Matrix vectors = MakeAnisotropicVectors(metric, 200, dimension, 1);
  ASSERT_OK_AND_ASSIGN(
      const Codec codec,
      TrainCodec(vectors, {.metric = metric, .list_bytes = 1 << 20, .bits_per_dimension = bits}));
  for (const auto& [entry_count, query_count] : {std::pair(3UL, 2UL), {70, 19}, {200, 32}}) {
    const Matrix queries = MakeAnisotropicVectors(metric, query_count, dimension, 2);
    const std::string list = EncodeRows(codec, vectors.view().SliceRows(0, entry_count)).at(0);
    const auto header = LoadUnaligned<ListHeader>(list.data());
    if (!ResidualBatchScorer::CanScoreList(codec, header)) {
      EXPECT_TRUE(bits > 3 || dimension < 100 || entry_count < 200);
      continue;
    }
    const size_t stride = RoundUp(entry_count, kMaxLaneCount);
    std::vector<std::vector<float>> outputs;
    ForEachSimdTarget([&] {
      ResidualBatchScorer scorer;
      scorer.Reset(codec, queries);
      std::vector<float>& distances = outputs.emplace_back(query_count * stride);
      scorer.ScoreList(header, list.data(), distances.data());
      for (size_t i = 0; i < distances.size(); ++i) {
        if (i % stride >= entry_count) distances[i] = 0;
      }
      EXPECT_EQ(distances, outputs.front());
    });
    const double squared_norm = metric == kCosine ? 1 : 0.5 * static_cast<double>(dimension + 4);
    for (size_t query = 0; query < query_count; ++query) {
      ResidualScorer scorer;
      scorer.Reset(codec, queries.row(query));
      std::vector<float> distances(stride);
      scorer.ScoreList(header, list.data(), /*next_data=*/{}, distances.data());
      for (size_t entry = 0; entry < entry_count; ++entry) {
        // A weight may be rounded differently.
        ASSERT_NEAR(outputs.front()[query * stride + entry], distances[entry], squared_norm * 1e-2)
            << "query " << query << ", entry " << entry << " of " << entry_count;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, ResidualScorerTest,
                         testing::Combine(testing::Values(kL2, kInnerProduct, kCosine),
                                          testing::Values(3, 17, 100),
                                          testing::Values(1.5, 3, 7, 12)));

}  // namespace
}  // namespace flashvec
