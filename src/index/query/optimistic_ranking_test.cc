#include "index/query/optimistic_ranking.h"

#include <algorithm>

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
  std::vector<ScoredList> lists;
  for (const size_t count : {0, 1, 20, 64, 100}) {
    InterleaveOptimisticLists(candidates, count, lists);
    EXPECT_THAT(lists, testing::ElementsAreArray(candidates.data(), std::min<size_t>(count, 64)));
  }
}

TEST(OptimisticRankingTest, TakesHalfOfTheListsFromBehindManyWithNearlyEqualScores) {
  std::vector<ScoredList> candidates;
  AddLists(0, 400, 20, 0.001, candidates);
  AddLists(1, 8, 22, 3, candidates);
  std::vector<ScoredList> lists;
  InterleaveOptimisticLists(candidates, 8, lists);
  ASSERT_EQ(lists.size(), 8);
  for (uint32_t rank = 0; rank < 8; ++rank) EXPECT_EQ(lists[rank].id, (ListId{rank % 2, rank / 2}));
}

}  // namespace
}  // namespace flashvec
