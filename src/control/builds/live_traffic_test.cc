#include "control/builds/live_traffic.h"

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using testing::ElementsAre;

pb::LiveQueries MakeSample(uint32_t dimension, const std::vector<float>& values) {
  pb::LiveQueries sample;
  sample.set_dimension(dimension);
  sample.mutable_values()->Add(values.begin(), values.end());
  return sample;
}

TEST(MergeLiveQueriesTest, InterleavesDistinctQueriesOfOneDimension) {
  const std::vector<pb::LiveQueries> samples = {MakeSample(1, {1, 2, 3}), pb::LiveQueries(),
                                                MakeSample(2, {7, 8}), MakeSample(1, {4, 1})};
  EXPECT_THAT(MergeLiveQueries(samples, 10).values(), ElementsAre(1, 4, 2, 3));
  EXPECT_THAT(MergeLiveQueries(samples, 2).values(), ElementsAre(1, 4));
  EXPECT_EQ(CountLiveQueries(MergeLiveQueries({}, 10)), 0U);
}

}  // namespace
}  // namespace flashvec
