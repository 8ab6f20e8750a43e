#include "index/clustering/training_queries.h"

#include <vector>

#include <gtest/gtest.h>

#include "index/testing/clustered_index.h"

namespace flashvec {
namespace {

TEST(TrainingQueriesTest, LargeIndexWithFewOwnersGetsFewerQueries) {
  std::vector<uint64_t> owned_counts(100, 7);
  EXPECT_EQ(ChooseQueryShare(1'000'000'000, owned_counts), 1);
  std::fill(owned_counts.begin() + 10, owned_counts.end(), 0);
  EXPECT_DOUBLE_EQ(ChooseQueryShare(1'000'000'000, owned_counts), 0.2);
  EXPECT_EQ(ChooseQueryShare(10'000'000, owned_counts), 1);
}

TEST(TrainingQueriesTest, SmallerShareDropsSyntheticQueriesBeforeLoggedOnes) {
  const Matrix queries = MakeClusteredVectors(5000, 8, 1, 1, 1);
  const PartitionTree tree = PartitionTree::Build(kL2, TrainPartitionCells(queries, 1, 1));
  for (const auto& [share, logged_count] : {std::pair{1.0, 1000}, {0.5, 1000}, {0.125, 500}}) {
    const ClusteringOptions options;
    QueryCollector collector(options,
                             ChooseQueryMix(options, 4000 * options.sample_stride, 1000, share), 8);
    for (size_t row = 0; row < 5000; ++row) collector.Add(queries.row(row), row < 1000);
    const OwnedQueries owned = collector.Finish(tree);
    EXPECT_NEAR(owned.logged_count, logged_count, 50);
    EXPECT_NEAR(owned.logged_count + owned.synthetic_count, 4000 * share, 50);
    EXPECT_NEAR(owned.vectors.row_count(), 8000 * share, 100);
    EXPECT_EQ(owned.weight_factor, 1 / share);
  }
}

}  // namespace
}  // namespace flashvec
