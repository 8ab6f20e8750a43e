#include "index/query/optimistic_ranking.h"

#include <algorithm>
#include <numeric>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

void AddLists(uint32_t partition, uint32_t count, float first_score, float score_step,
              std::vector<ScoredList>& candidates) {
  for (uint32_t index = 0; index < count; ++index) {
    candidates.push_back({first_score + score_step * index, {partition, index}});
  }
  std::ranges::sort(candidates);
}

TEST(OptimisticRankingTest, KeepsTheOrderOfListsWithEqualDeviations) {
  std::vector<ScoredList> candidates;
  AddLists(0, 64, 10, 1, candidates);
  for (const size_t count : {0, 1, 20, 64, 100}) {
    std::vector<uint32_t> expected_ranks(std::min<size_t>(count, 64));
    std::iota(expected_ranks.begin(), expected_ranks.end(), 0);
    EXPECT_EQ(InterleaveOptimisticLists(candidates, count), expected_ranks);
  }
}

TEST(OptimisticRankingTest, TakesHalfOfTheListsFromBehindManyWithNearlyEqualScores) {
  std::vector<ScoredList> candidates;
  AddLists(0, 400, 20, 0.001, candidates);
  AddLists(1, 8, 22, 3, candidates);
  EXPECT_THAT(InterleaveOptimisticLists(candidates, 8),
              testing::ElementsAre(0, 400, 1, 401, 2, 402, 3, 403));
}

}  // namespace
}  // namespace flashvec
