#include "index/clustering/spill_kernels.h"

#include <algorithm>
#include <array>

#include <gmock/gmock.h>

#include "index/kernels/dense_kernels.h"
#include "index/testing/list_fixtures.h"

namespace flashvec {
namespace {

constexpr std::array<uint32_t, 5> kIndices = {6, 0, 3, 2, 5};

// Returns [kIndices.size(), kPanelWidth] scores of rows kIndices against themselves, with bias 2.
std::vector<float> ScoreSelectedRows(MatrixView vectors) {
  ByteVectors bytes;
  bytes.Assign(vectors, std::vector<uint32_t>{0, 1, 2, 3, 4, 5, 6}, vectors.row(0));
  BytePanels panels;
  panels.Assign(bytes, kIndices, std::vector<float>(bytes.size(), 2));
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
        EXPECT_NEAR(row[j], distance + 2, 0.02 * dimension);
      }
      EXPECT_GT(row[kIndices.size()], 1e37);
    }
    ForEachSimdTarget([&] { EXPECT_EQ(ScoreSelectedRows(vectors), scores); });
  }
}

TEST(SpillKernelsTest, RampsAndWeightedSumsEqualPlainLoopOnEveryTarget) {
  const Matrix scores = MakeAnisotropicVectors(kL2, 3, 64, 1);
  const std::vector<float> ends = {0.5F, 0, 1};
  const std::vector<float> slopes = {-1.3F, -0.7F, 0};
  const std::vector<float> weights = {0.3F, 0.9F, 2};
  std::vector<float> expected(64);
  for (size_t row = 0; row < 3; ++row) {
    for (size_t i = 0; i < 64; ++i) {
      expected[i] +=
          weights[row] * std::clamp((scores.row(row)[i] - ends[row]) * slopes[row], 0.0F, 1.0F);
    }
  }
  ForEachSimdTarget([&] {
    Matrix probabilities = scores;
    ApplyRamps(ends, slopes, 64, probabilities.data());
    std::vector<float> sums(64);
    SumWeightedRows(probabilities.data(), weights, sums);
    EXPECT_EQ(sums, expected);
  });
}

}  // namespace
}  // namespace flashvec
