#include "index/clustering/routing_shift.h"

#include <vector>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

constexpr uint32_t kListCount = 2;

// The mean for list i is the point (i, `y`).
pb::QueryMeans MakeMeans(float y, const std::vector<float>& weights) {
  pb::QueryMeans means;
  Matrix points(0, 2);
  for (uint32_t list = 0; list < kListCount; ++list) {
    means.add_lists(list);
    means.add_weights(weights[list]);
    points.AppendRow(std::vector{static_cast<float>(list), y});
  }
  *means.mutable_means() = QuantizeRows(points);
  return means;
}

pb::CopyDemand MakeGainDemand(float gainer_y, const std::vector<float>& gains) {
  pb::CopyDemand demand;
  *demand.mutable_gainers() = MakeMeans(gainer_y, gains);
  demand.mutable_measured_entry_counts()->Resize(kListCount, 1);
  return demand;
}

pb::CopyDemand MakeOwnDemand(float gainer_y, const std::vector<float>& gains) {
  pb::CopyDemand demand = MakeGainDemand(gainer_y, gains);
  *demand.mutable_readers() = MakeMeans(0, {1, 1});
  demand.mutable_ramp_widths()->Resize(kListCount, 1);
  demand.mutable_reader_variances()->Resize(kListCount, 1);
  demand.set_gain_per_read(1);
  return demand;
}

// The lists start at the means of their readers, without biases.
pb::ListState ApplyStep(const std::vector<pb::CopyDemand>& demands) {
  pb::ListModel model;
  model.mutable_center()->Resize(2, 0);
  pb::ListState state;
  *state.mutable_centroids() = MakeMeans(0, {1, 1}).means();
  state.mutable_biases()->Resize(kListCount, 0);
  pb::RoutingShifts shifts;
  TrainRouting(kL2, model, demands, shifts, state);
  return state;
}

TEST(TrainRoutingTest, MovesAListTowardItsGainers) {
  EXPECT_GT(DecodeRows(ApplyStep({MakeOwnDemand(1, {2, 2})}).centroids()).row(0)[1], 0.1);
}

TEST(TrainRoutingTest, LowersTheBiasOfTheListWithMoreGainPerRead) {
  EXPECT_THAT(ApplyStep({MakeOwnDemand(0, {4, 1})}).biases(),
              ::testing::ElementsAre(::testing::Lt(0), ::testing::Gt(0)));
}

TEST(TrainRoutingTest, IgnoresGainersThatThePartitionCannotSeeAsReaders) {
  const pb::CopyDemand own = MakeOwnDemand(0, {2, 2});
  const pb::CopyDemand foreign = MakeGainDemand(1, {100, 100});
  EXPECT_EQ(ApplyStep({own, foreign}).SerializeAsString(), ApplyStep({own}).SerializeAsString());
}

}  // namespace
}  // namespace flashvec
