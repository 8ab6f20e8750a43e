#include "index/query/miss_estimate.h"

#include <vector>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

constexpr size_t kK = 1000;
constexpr uint32_t kListCount = 64;

// One scan, in which an id is also its distance.
class MissEstimateTest : public ::testing::Test {
 protected:
  MissEstimateTest() {
    promise_.set_target(0.9);
    scan_.estimates_errors = true;
    for (uint32_t rank = 0; rank < kListCount; ++rank) scan_.list_ranks.push_back(rank);
    scan_.lists.resize(kListCount);
    scan_.statistics.measured_shares.resize(kListCount);
    for (uint64_t id = 0; id < 4 * kK; ++id) {
      scan_.result.ids.push_back(id);
      scan_.result.distances.push_back(static_cast<float>(id));
    }
    scan_.statistics.first_list_indices.resize(4 * kK);
  }

  void MoveIdsToLastList(size_t period, size_t end_id) {
    for (size_t id = 0; id < end_id; id += period) {
      scan_.statistics.first_list_indices[id] = kListCount - 1;
    }
  }

  MissRates EstimateRates() {
    const ShardResultView result = ShardResultView::FromResult(scan_.result);
    const auto is_excluded = [this](uint64_t id) { return exclude_ids_.contains(id); };
    MergedResult sample;
    MergeShardResults({&result, 1}, GetSampleSize(promise_, kK), is_excluded, sample);
    return EstimateMissRates({promise_, {&scan_, 1}, sample, exclude_ids_, kK});
  }

  pb::RecallPromise promise_;
  ShardTask scan_;
  absl::flat_hash_set<uint64_t> exclude_ids_;
};

TEST_F(MissEstimateTest, LateResultsPredictTheMissesOfUnreadLists) {
  EXPECT_EQ(EstimateRates().GetTotal(), 0);
  MoveIdsToLastList(/*period=*/10, kK);
  EXPECT_NEAR(EstimateRates().unread_lists, 0.06, 0.01);
  // As with lists in random order.
  MoveIdsToLastList(/*period=*/2, kK);
  EXPECT_EQ(EstimateRates().unread_lists, 1);
}

TEST_F(MissEstimateTest, LateExcludedIdsPredictTheMissesOfEarlierPages) {
  for (uint64_t id = 0; id < 2 * kK; ++id) exclude_ids_.insert(id);
  MoveIdsToLastList(/*period=*/10, 2 * kK);
  EXPECT_NEAR(EstimateRates().unread_lists, 0.11, 0.01);
}

TEST_F(MissEstimateTest, AScanWithoutStatisticsNeverPassesByItself) {
  scan_.statistics = {};
  EXPECT_EQ(EstimateRates().unread_lists, 1);
}

TEST_F(MissEstimateTest, MisrankedCodesAreProportionalToTheErrorTimesTheDensity) {
  scan_.result.errors = {100};
  EXPECT_NEAR(EstimateRates().misranked_codes, 0.04, 0.001);
  for (float& distance : scan_.result.distances) distance /= 4;
  EXPECT_NEAR(EstimateRates().misranked_codes, 0.16, 0.004);
}

}  // namespace
}  // namespace flashvec
