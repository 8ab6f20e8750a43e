#include "index/clustering/query_exchange.h"

#include <algorithm>
#include <vector>

#include <gmock/gmock.h>

#include "index/clustering/score_space.h"
#include "index/clustering/training_queries.h"
#include "index/testing/clustered_index.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;

// The weight of each query is its index.
pb::TrainingQueries MakeQueries(size_t count, size_t dimension, uint64_t seed) {
  pb::TrainingQueries queries;
  *queries.mutable_vectors() = QuantizeRows(MakeClusteredVectors(count, dimension, 1, 1, seed));
  for (size_t i = 0; i < count; ++i) queries.add_weights(i);
  return queries;
}

TEST(QueryExchangeTest, SendsSmallSubsetsAndRefersToLargeOnes) {
  const ByPartition<pb::TrainingQueries> owned = {{0, MakeQueries(16, 4, 1)}};
  pb::SampledResults results;
  for (const std::vector<uint32_t>& indices : {std::vector{3U, 9U}, {1, 2, 15}}) {
    results.add_result_partitions(results.subsets_size());
    results.add_subsets()->mutable_indices()->Assign(indices.begin(), indices.end());
  }
  const auto subsets = DivideQueries(owned.at(0), results);
  EXPECT_THAT(subsets.at(0).queries().weights(), ElementsAre(3, 9));
  EXPECT_FALSE(subsets.at(1).has_queries());
  EXPECT_THAT(SelectQueries(owned.at(0), subsets.at(1).indices()).weights(), ElementsAre(1, 2, 15));
}

TEST(QueryExchangeTest, SampleOfManyQueriesIsIndependentOfTheirOrder) {
  std::vector<pb::QuerySubset> subsets(20);
  for (uint32_t owner = 0; owner < subsets.size(); ++owner) {
    subsets[owner].set_owner(owner);
    *subsets[owner].mutable_queries() =
        owner < 3 ? MakeQueries(1000, 2048, owner) : subsets[owner % 3].queries();
  }
  const auto receive_weights = [&] {
    ReceivedQueries received;
    for (const pb::QuerySubset& subset : subsets) received.Add(subset);
    EXPECT_EQ(received.stride(), 2U);
    std::vector<float> weights;
    for (const auto& [owner, subset] : received.subsets()) {
      weights.insert(weights.end(), subset.queries().weights().begin(),
                     subset.queries().weights().end());
    }
    return weights;
  };
  const std::vector<float> expected = receive_weights();
  EXPECT_NEAR(expected.size(), 10'000, 1000);
  std::ranges::reverse(subsets);
  EXPECT_EQ(receive_weights(), expected);
}

TEST(QueryExchangeTest, QueriesReachLongRowsOfPartitionsThatTheyDoNotSearch) {
  const Matrix near_rows = MakeClusteredVectors(2000, 8, 1, 0.3F, 1);
  Matrix far_rows = MakeClusteredVectors(10, 8, 1, 0.3F, 2);
  for (float& value : far_rows.row(4)) value *= 100;
  const std::vector long_rows = {SelectLongRows(7, QuantizeRows(far_rows), 50)};
  EXPECT_EQ(long_rows[0].vectors().scales_size(), 1);
  const OwnedQueries queries{.vectors = MakeClusteredVectors(5, 8, 1, 0.3F, 3),
                             .logged_count = 5,
                             .searched_partitions = {0}};
  const SampleSearch search =
      SearchSamples(kInnerProduct, 0, queries, {{0, QuantizeRows(near_rows)}}, long_rows);
  EXPECT_THAT(DivideQueries(search.queries, search.results).at(7).indices(),
              ElementsAre(0, 1, 2, 3, 4));
}

}  // namespace
}  // namespace flashvec
