#include "index/routing/group_block.h"

#include <vector>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

// The scores of its lists for a query at the origin are `scores`.
GroupBlock MakeGroup(uint32_t partition, const std::vector<float>& scores, uint16_t primary_count) {
  Cells cells(1);
  for (const float score : scores) cells.Append(std::vector{0.0F}, /*radius=*/1, score);
  return {{partition, 0},
          CentroidBlock(PairFunction::kSquaredDistance, cells),
          std::vector(scores.size(), primary_count)};
}

TEST(GroupBlockTest, PenalizesLaterListsOfAGroupByItsShareOfCopies) {
  const GroupBlock with_copies = MakeGroup(0, {9, 1, 5}, 50);
  const GroupBlock without_copies = MakeGroup(1, {2, 10}, 100);
  const GroupBlock* blocks[] = {&with_copies, &without_copies};
  std::vector<ScoredList> lists;
  ScoreGroups(kL2, std::vector{0.0F}, blocks, 5, lists, {.strength = 0.5F, .list_capacity = 100});
  std::vector<float> scores(lists.size());
  std::ranges::transform(lists, scores.begin(), &ScoredList::score);
  EXPECT_THAT(scores, testing::ElementsAre(1, 2, 6, 10, 11));
}

}  // namespace
}  // namespace flashvec
