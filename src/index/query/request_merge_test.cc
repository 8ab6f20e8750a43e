#include "index/query/request_merge.h"

#include <array>
#include <cstdint>
#include <string_view>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace flashvec {
namespace {

using ::testing::ElementsAre;

TEST(RequestMergeTest, ACapChoosesTheRowsOfAGroupByTheirSmallestDistances) {
  std::array<QueryPlan, 2> plans;
  // Id 3 is nearest to the first vector, at a distance of 0.5, but only the second has found it.
  plans[1].written_task().results.distance_reductions[3] = 2.5;
  const MergedResult first_results{.ids = {1, 2, 5}, .distances = {1, 2, 5}};
  const MergedResult second_results{.ids = {3, 4}, .distances = {3, 4}};
  std::array<VectorResults, 2> vectors = {
      {{&plans[0], &first_results}, {&plans[1], &second_results}}};
  // The even ids have no group.
  const auto get_group_key = [](uint64_t id) { return std::string_view(id % 2 == 1 ? "odd" : ""); };
  const GroupCap cap{.max_row_count = 1, .get_group_key = get_group_key};
  RequestAnswer answer;
  MergeVectorResults(vectors, /*k=*/3, cap, answer);
  ASSERT_THAT(answer.ids, ElementsAre(1, 2, 4));
  ReduceDistances(vectors, cap, answer);
  EXPECT_THAT(answer.ids, ElementsAre(3, 2, 4));
  EXPECT_THAT(answer.distances, ElementsAre(0.5, 2, 4));
}

}  // namespace
}  // namespace flashvec
