#include "index/query/list_planner.h"

#include <array>
#include <cmath>
#include <utility>

#include <gmock/gmock.h>

#include "index/query/query_anchors.h"

namespace flashvec {
namespace {

using ::testing::Pair;

constexpr uint32_t kK = 1000;
constexpr uint32_t kListLimit = 3000;

// One shard with one group, which has any number of lists. The best has the score 0.
class ListPlannerTest : public ::testing::Test {
 protected:
  ListPlannerTest() {
    pb::ProbeKnot& knot = *model_.mutable_knots(0);
    knot.set_k(kK);
    knot.add_regressions()->mutable_weights()->Resize(kProbeFeatureCount, 0);
    model_.mutable_anchors()->set_count(1);
    model_.mutable_anchors()->add_values(0);
    model_.mutable_anchors()->set_bandwidth(1);
  }

  // Puts the query between the inner and the outer limit of the best list's score.
  void SetOutlierExcess(double excess) {
    pb::SampleBounds& bounds = *model_.mutable_sample_bounds();
    bounds.mutable_inner_limits()->set_max_best_list_score(-excess);
    bounds.mutable_outer_limits()->set_max_best_list_score(1 - excess);
  }

  // Returns the number of lists, and whether the query checks them.
  std::pair<size_t, bool> PlanLists(uint32_t predicted_count) {
    model_.mutable_knots(0)->mutable_regressions(0)->set_intercept(std::log2f(predicted_count));
    const ProbeModel model = ProbeModel::FromProto(model_).value();
    const std::array vector = {0.F};
    Cells groups(1);
    groups.Append(vector, /*radius=*/0, /*bias=*/0);
    const std::array sections = {EncodeRouterSection(kL2, groups, std::array{kK})};
    const Router router = Router::Build(kL2, 1, sections).value();
    pb::VersionManifest manifest;
    manifest.add_shards()->add_partitions(0);
    const ShardMap shard_map = ShardMap::Create(manifest, 1).value();
    const RoutingData routing{&router, &model, &shard_map, kK};
    const QuerySpec query{.vector = vector, .k = kK};
    ListPlanner planner;
    for (planner.Start(routing, query, {.probe_k = kK}); planner.is_ranking();
         planner.AddScores()) {
      ShardTask& task = planner.tasks().front();
      task.candidates.clear();
      for (uint32_t i = 0; i < task.limit; ++i) {
        task.candidates.push_back({static_cast<float>(i), {0, i}, /*primary_count=*/1});
      }
    }
    return {planner.lists().size(), planner.doubles_lists()};
  }

  pb::ProbeModel model_ = ProbeModel::CreateFixed(/*group_count=*/1, kListLimit).proto();
};

TEST_F(ListPlannerTest, TheMarginOfALargeOutlierGrowsWithItsExcess) {
  SetOutlierExcess(0.2);
  EXPECT_THAT(PlanLists(100), Pair(400, false));
  EXPECT_THAT(PlanLists(400), Pair(kAffordableListCount, false));
  EXPECT_THAT(PlanLists(700), Pair(1400, false));
  SetOutlierExcess(1);
  EXPECT_THAT(PlanLists(700), Pair(2800, false));
  EXPECT_THAT(PlanLists(1000), Pair(kListLimit, false));
}

TEST_F(ListPlannerTest, AnOutlierAtALargeLimitChecksItsListsOnlyIfItsExcessIsLarge) {
  SetOutlierExcess(0.2);
  EXPECT_THAT(PlanLists(kListLimit), Pair(kListLimit, false));
  SetOutlierExcess(0.8);
  EXPECT_THAT(PlanLists(kListLimit), Pair(4096, true));
}

TEST_F(ListPlannerTest, OnlyAModelThatWasFittedWithItLimitsTheCountOfAPooledQuery) {
  pb::PooledQueryModel& pooled = *model_.mutable_pooled_queries();
  pooled.set_max_log_factor(3);
  pooled.mutable_log_factor()->set_intercept(1);
  pooled.mutable_log_factor()->mutable_weights()->Resize(kPoolingFeatureCount, 0);
  EXPECT_THAT(PlanLists(2000), Pair(4000, false));

  pooled.mutable_group_log_factor()->set_intercept(1);
  pooled.mutable_group_log_factor()->mutable_weights()->Resize(kProbeFeatureCount, 0);
  EXPECT_THAT(PlanLists(500), Pair(2000, false));
  EXPECT_THAT(PlanLists(2000), Pair(kListLimit, false));
  model_.mutable_knots(0)->set_max_list_count(100);
  EXPECT_THAT(PlanLists(100), Pair(400, false));
}

}  // namespace
}  // namespace flashvec
