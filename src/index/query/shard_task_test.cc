#include "index/query/shard_task.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

// As for a query with two interests, one of whose results are all in a few lists of that shard.
TEST(ShardTaskTest, ADeferredShardWithFewListsMayReturnHalfOfTheResults) {
  ShardTask task{.limit = 2000, .threshold = ScoreThreshold{.max_list_count = 1600}};
  task.SetSelectedLists(std::vector<ListId>(100));
  EXPECT_GT(task.limit, 1000);
  EXPECT_LT(task.limit, 2000);
}

}  // namespace
}  // namespace flashvec
