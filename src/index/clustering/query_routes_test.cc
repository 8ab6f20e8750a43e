#include "index/clustering/query_routes.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include <gmock/gmock.h>

#include "index/clustering/query_exchange.h"
#include "index/clustering/training_queries.h"
#include "index/kernels/exact_search.h"
#include "index/testing/clustered_index.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;

pb::TrainingQueries MakeQuery(float result_ramp_end) {
  pb::TrainingQueries queries;
  queries.add_weights(1);
  queries.mutable_result_ramps()->add_starts(0);
  queries.mutable_result_ramps()->add_ends(result_ramp_end);
  return queries;
}

// The list at each rank of the partition has the score log2(rank).
pb::QueryMeasurements MakeMeasurements(uint32_t source, const std::vector<float>& result_scores) {
  pb::QueryMeasurements measurements;
  measurements.set_source(source);
  measurements.set_list_count(100'000);
  measurements.add_indices(0);
  measurements.add_result_counts(result_scores.size());
  measurements.mutable_result_scores()->Assign(result_scores.begin(), result_scores.end());
  for (size_t rank = 1; rank < 300; rank = GetNextMeasuredRank(rank)) {
    measurements.add_list_scores(std::log2(rank));
  }
  measurements.add_list_score_counts(measurements.list_scores_size());
  return measurements;
}

TEST(QueryRoutesTest, FirstMeasurementsCorrectTheResults) {
  pb::TrainingQueries queries = MakeQuery(/*result_ramp_end=*/100);
  pb::SampledResults results;
  results.set_end_rank(3);
  for (const uint32_t partition : {4, 7, 9}) {
    results.add_result_partitions(partition);
    results.add_subsets()->add_indices(0);
  }
  RouteQueries(0, std::vector{MakeMeasurements(9, {2, 6}), MakeMeasurements(4, {1, 5, 90})},
               results, queries);
  EXPECT_THAT(queries.result_ramps().starts(), ElementsAre(1));
  EXPECT_THAT(queries.result_ramps().ends(), ElementsAre(6));
  EXPECT_THAT(results.result_partitions(), ElementsAre(4, 9));
  EXPECT_EQ(results.subsets(0).result_count(), 3U);
}

TEST(QueryRoutesTest, FindsResultsInPartitionsThatTheOwnerDoesNotSearch) {
  const Matrix rows = MakeClusteredVectors(8000, 8, 1, 1, 1);
  const auto get_sample = [&](uint32_t partition) {
    return rows.view().SliceRows(2000 * partition, 2000);
  };
  const OwnedQueries queries{.vectors = MakeClusteredVectors(1, 8, 1, 1, 2),
                             .logged_count = 1,
                             .searched_partitions = {0},
                             .asked_partitions = {{1, 2, 3}}};
  SampleSearch search = SearchSamples(kL2, 0, queries, {{0, QuantizeRows(get_sample(0))}}, {});
  const double expected_end =
      SearchExactly(kL2, rows, queries.vectors, search.results.end_rank() + 1)[0].back().distance;
  EXPECT_GT(search.queries.result_ramps().ends(0), 1.2 * expected_end);

  std::vector<pb::QueryMeasurements> measurements;
  for (auto [partition, subset] : DivideQueries(search.queries, search.results)) {
    const ScoreSpace space(kL2, ComputeCenter(get_sample(partition)));
    *subset.mutable_queries() = search.queries;
    measurements.push_back(
        QueryMeasurer(partition, {space, get_sample(partition)}, {}, 0).Measure(subset));
  }
  RouteQueries(0, measurements, search.results, search.queries);
  EXPECT_NEAR(search.queries.result_ramps().ends(0), expected_end, 0.02 * expected_end);
  EXPECT_THAT(search.results.result_partitions(), ElementsAre(0, 1, 2, 3));
}

TEST(QueryRoutesTest, DifficultyFollowsTheRankOfTheResultsUpToALimit) {
  const auto measure_difficulty = [](float result_score) {
    pb::TrainingQueries queries = MakeQuery(/*result_ramp_end=*/1);
    pb::SampledResults results;
    RouteQueries(
        1, std::vector{MakeMeasurements(0, {result_score}), MakeMeasurements(1, {result_score})},
        results, queries);
    EXPECT_LT(queries.read_ramps().starts(0), queries.read_ramps().ends(0));
    EXPECT_THAT(queries.route_partitions(), testing::Each(testing::Le(1U)));
    return queries.difficulties(0);
  };
  EXPECT_NEAR(measure_difficulty(7) / measure_difficulty(5), 4, 0.8);
  EXPECT_GT(measure_difficulty(20), 2 * measure_difficulty(7));
  EXPECT_EQ(measure_difficulty(20), measure_difficulty(1e30F));
}

}  // namespace
}  // namespace flashvec
