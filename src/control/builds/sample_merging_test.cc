#include "control/builds/sample_merging.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <vector>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using testing::ElementsAre;
using testing::Pair;

pb::LiveQueries MakeQueries(uint32_t dimension, const std::vector<float>& values) {
  pb::LiveQueries sample;
  sample.set_dimension(dimension);
  sample.mutable_values()->Add(values.begin(), values.end());
  return sample;
}

std::map<float, float> GetWeightByValue(const pb::LiveQueries& queries) {
  std::map<float, float> weights;
  for (int row = 0; row < queries.values().size(); ++row) {
    weights[queries.values(row)] = queries.weights(row);
  }
  return weights;
}

TEST(MergeLiveQueriesTest, AddsTheWeightsOfEqualQueriesOfOneDimension) {
  std::vector<pb::LiveQueries> samples = {MakeQueries(1, {1, 2, 3}), pb::LiveQueries(),
                                          MakeQueries(2, {7, 8}), MakeQueries(1, {4, 1})};
  ScaleWeights(10, samples[3]);
  EXPECT_THAT(GetWeightByValue(MergeLiveQueries(samples, 10)),
              ElementsAre(Pair(1, 6), Pair(2, 1), Pair(3, 1), Pair(4, 5)));
  EXPECT_EQ(CountLiveQueries(MergeLiveQueries({}, 10)), 0U);
}

TEST(MergeLiveQueriesTest, SubsampleKeepsHeavyQueriesAndTheTotalWeight) {
  std::vector<float> values(10'000);
  std::iota(values.begin(), values.end(), 0);
  std::vector<pb::LiveQueries> samples = {MakeQueries(1, values), MakeQueries(1, {-1})};
  ScaleWeights(5'000, samples[1]);
  const pb::LiveQueries merged = MergeLiveQueries(samples, 1'000);
  EXPECT_EQ(CountLiveQueries(merged), 1'000);
  EXPECT_EQ(GetWeightByValue(merged)[-1], 5'000);
  EXPECT_NEAR(std::reduce(merged.weights().begin(), merged.weights().end()), 15'000, 1'000);
}

TEST(MergeAnswerSamplesTest, TakesAnswersInProportionToTheTraffic) {
  std::vector<pb::AnswerSample> samples(3);
  for (const uint32_t node : {1, 2}) {
    samples[node].set_population_size(node == 1 ? 1'000 : 4'000);
    for (int i = 0; i < 100; ++i) samples[node].add_answers()->set_k(node);
  }
  const pb::AnswerSample merged = MergeAnswerSamples(samples, 1'000);
  EXPECT_EQ(std::ranges::count(merged.answers(), 1, &pb::SampledAnswer::k), 25);
  EXPECT_EQ(std::ranges::count(merged.answers(), 2, &pb::SampledAnswer::k), 100);
  EXPECT_EQ(MergeAnswerSamples(samples, 50).answers().size(), 50);
}

}  // namespace
}  // namespace flashvec
