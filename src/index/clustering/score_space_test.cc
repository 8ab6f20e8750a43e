#include "index/clustering/score_space.h"

#include <gtest/gtest.h>

#include "index/testing/clustered_index.h"
#include "index/testing/list_fixtures.h"

namespace flashvec {
namespace {

std::vector<uint32_t> FindBestIndices(const ByteVectors& targets, const ByteVectors& probe,
                                      size_t count) {
  std::vector<uint32_t> indices;
  ByteScanner(targets).FindBest(probe, MakeIndexRange(1), count,
                                [&](size_t, std::span<const Match> matches) {
                                  for (const Match& match : matches) indices.push_back(match.index);
                                });
  return indices;
}

// With the period of the scanner's sample, its predicted threshold is too low.
TEST(ScoreSpaceTest, BestMatchesAreAPrefixOfAllMatches) {
  const Matrix origin(1, 5);
  const ScoreSpace space(kL2, origin.row(0));
  ByteVectors probe;
  space.AppendQueries(origin, probe);
  for (size_t period = 1; period <= 32; ++period) {
    Matrix vectors = MakeClusteredVectors(3000, 5, 1, 1, period);
    for (size_t row = 0; row < vectors.row_count(); row += period) {
      for (float& value : vectors.row(row)) value /= 100;
    }
    ByteVectors targets;
    space.AppendTargets(vectors, targets);
    std::vector<uint32_t> expected = FindBestIndices(targets, probe, targets.size());
    expected.resize(200);
    EXPECT_EQ(FindBestIndices(targets, probe, expected.size()), expected) << period;
  }
}

TEST(ScoreSpaceTest, MeanQueryIsThatOfTheOriginalVectors) {
  const Matrix vectors = MakeClusteredVectors(50, 19, 1, 1, 1);
  const std::vector<float> expected = ComputeCenter(vectors);
  for (const Metric metric : {kL2, kInnerProduct}) {
    ForEachSimdTarget([&] {
      const ScoreSpace space(metric, vectors.row(0));
      ByteVectors queries;
      space.AppendQueries(vectors, queries);
      std::vector<float> mean(expected.size());
      AddResiduals(queries, MakeIndexRange(50), std::vector<float>(50, 3), mean);
      space.ConvertToMeanQuery(150, mean);
      for (size_t i = 0; i < mean.size(); ++i) EXPECT_NEAR(mean[i], expected[i], 0.02);
    });
  }
}

}  // namespace
}  // namespace flashvec
