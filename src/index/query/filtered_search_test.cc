#include "index/query/filtered_search.h"

#include <gmock/gmock.h>

#include "index/attributes/group_summary.h"

namespace flashvec {
namespace {

constexpr size_t kListCount = 20;

// Only the lists with an even index have eligible entries.
FilteredSearch StartSearch() {
  std::vector<FilteredSearch::Candidate> candidates(1000);
  for (uint32_t index = 0; index < candidates.size(); ++index) {
    candidates[index] = {{.id = {0, index}}, index % 2 == 0 ? 1 : kNoEligibleEntry};
  }
  FilteredSearch search(kListCount, 0.9);
  search.SetCandidates(candidates, /*is_complete=*/true);
  return search;
}

// Returns the lists of the second step, after a first that found one id in one of its lists.
size_t CountFurtherLists(uint32_t list_index, size_t k) {
  FilteredSearch search = StartSearch();
  std::vector<ListId> lists;
  for (const ScoredList& list : search.TakeLists()) lists.push_back(list.id);
  const ShardResult result{.ids = {7}, .distances = {1}};
  search.AddResult(lists, result, {.copy_counts = {1}, .first_list_indices = {list_index}});
  search.CheckAnswer(result.ids, k);
  return search.TakeLists().size();
}

TEST(FilteredSearchTest, SkipsListsWithoutEligibleEntries) {
  const std::vector<ScoredList> lists = StartSearch().TakeLists();
  ASSERT_EQ(lists.size(), kListCount);
  EXPECT_EQ(lists.back().id.index, 2 * (kListCount - 1));
}

TEST(FilteredSearchTest, ContinuesOnlyAfterLateResultsOrAShortAnswer) {
  EXPECT_EQ(CountFurtherLists(0, /*k=*/1), 0U);
  EXPECT_GT(CountFurtherLists(kListCount - 1, /*k=*/1), 0U);
  EXPECT_GT(CountFurtherLists(0, /*k=*/2), 0U);
}

}  // namespace
}  // namespace flashvec
