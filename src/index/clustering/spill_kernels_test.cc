#include "index/clustering/spill_kernels.h"

#include <algorithm>
#include <array>
#include <numeric>

#include <gmock/gmock.h>

#include "index/kernels/dense_kernels.h"
#include "index/testing/list_fixtures.h"

namespace flashvec {
namespace {

constexpr std::array<uint32_t, 5> kIndices = {6, 0, 3, 2, 5};

// Returns [kIndices.size(), kPanelWidth] scores of rows kIndices against themselves.
std::vector<float> ScoreSelectedRows(MatrixView vectors) {
  ByteVectors bytes;
  bytes.Append(vectors, vectors.row(0));
  BytePanels panels;
  panels.Assign(bytes, kIndices);
  hwy::AlignedVector<float> scores;
  ComputeByteScores(bytes, kIndices, panels, scores);
  return {scores.data(), scores.data() + kIndices.size() * panels.stride()};
}

TEST(SpillKernelsTest, ByteScoresApproximateDistancesIdenticallyOnEveryTarget) {
  for (const size_t dimension : {1, 6, 35, 128, 4096}) {
    const Matrix vectors = MakeAnisotropicVectors(kL2, 7, dimension, 1);
    const std::vector<float> scores = ScoreSelectedRows(vectors);
    for (size_t i = 0; i < kIndices.size(); ++i) {
      const float* row = &scores[i * BytePanels::kPanelWidth];
      for (size_t j = 0; j < kIndices.size(); ++j) {
        const float distance =
            ComputeSquaredDistance(vectors.row(kIndices[i]), vectors.row(kIndices[j]));
        EXPECT_NEAR(row[j], distance, 0.02 * dimension);
      }
      EXPECT_GT(row[kIndices.size()], 1e37);
    }
    ForEachSimdTarget([&] { EXPECT_EQ(ScoreSelectedRows(vectors), scores); });
  }
}

TEST(SpillKernelsTest, RampsAndDotProductsEqualPlainLoopOnEveryTarget) {
  const Matrix scores = MakeAnisotropicVectors(kL2, 3, 64, 1);
  const Matrix ramps = MakeAnisotropicVectors(kL2, 2, 64, 2);
  std::vector<int16_t> expected;
  for (size_t i = 0; i < size_t{3} * 64; ++i) {
    const float value = (scores.data()[i] - ramps.row(0)[i % 64]) * ramps.row(1)[i % 64];
    expected.push_back(static_cast<int16_t>(std::clamp(value, 0.0F, 1.0F) * kFullProbability));
  }
  ForEachSimdTarget([&] {
    std::vector<int16_t> actual(expected.size());
    ApplyRamps(scores.data(), ramps.row(0), ramps.row(1), actual);
    EXPECT_EQ(actual, expected);
    EXPECT_EQ(ComputeDotProduct(std::span(actual).first(96), &actual[96]),
              std::inner_product(actual.begin() + 96, actual.end(), actual.begin(), 0));
  });
}

}  // namespace
}  // namespace flashvec
