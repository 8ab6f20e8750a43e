#include "index/query/query_plan.h"

#include <array>
#include <functional>
#include <map>
#include <numeric>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::ElementsAreArray;
using ::testing::Ge;
using ::testing::Le;
using ::testing::Pair;

// On a line, partition p is at p and has one group with one list, whose ids start at p * kListSize.
// An id is also its distance. The query is at 0.
constexpr uint32_t kPartitionCount = 256;
constexpr uint32_t kListSize = 100;
constexpr size_t kRowCount = size_t{kPartitionCount} * kListSize;
constexpr std::array kQuery = {0.F};

Router CreateRouter() {
  std::vector<std::string> sections;
  for (uint32_t partition = 0; partition < kPartitionCount; ++partition) {
    Cells groups(1);
    groups.Append(std::array{static_cast<float>(partition)}, /*radius=*/0, /*bias=*/0);
    sections.push_back(EncodeRouterSection(kL2, groups, std::array{kListSize}));
  }
  return Router::Build(kL2, 1, sections).value();
}

ShardMap CreateDisjointShards() {
  pb::VersionManifest manifest;
  const std::array shards = {manifest.add_shards(), manifest.add_shards()};
  for (uint32_t partition = 0; partition < kPartitionCount; ++partition) {
    shards[partition % 2]->add_partitions(partition);
  }
  return ShardMap::Create(manifest, kPartitionCount).value();
}

// Both are homes. Shard 0 has every partition, and shard 1 lacks every fourth.
ShardMap CreateOverlappingShards() {
  pb::VersionManifest manifest;
  const std::array shards = {manifest.add_shards(), manifest.add_shards()};
  for (uint32_t partition = 0; partition < kPartitionCount; ++partition) {
    shards[0]->add_partitions(partition);
    if (partition % 4 != 3) shards[1]->add_partitions(partition);
  }
  Cells cells(1);
  cells.Append(kQuery, /*radius=*/0, /*bias=*/0);
  HomeTable table(kL2, cells);
  table.SetHomes(0, {0, 1});
  manifest.set_dimension(1);
  manifest.set_home_table(table.Serialize());
  return ShardMap::Create(manifest, kPartitionCount).value();
}

void ScoreTask(ShardTask& task) {
  task.candidates.clear();
  for (const GroupId group : task.groups) {
    task.candidates.push_back(
        {static_cast<float>(group.partition), {group.partition, 0}, kListSize});
  }
  std::ranges::sort(task.candidates);
  task.candidates.resize(std::min(task.candidates.size(), task.GetCandidateLimit()));
}

void ScanTask(ShardTask& task) {
  if (task.threshold) {
    ScoreTask(task);
    task.SelectLists();
  }
  const size_t id_count = task.lists.size() * kListSize;
  task.result = {.is_truncated = id_count > task.limit};
  for (size_t i = 0; i < std::min(id_count, task.limit); ++i) {
    task.result.ids.push_back(task.lists[i / kListSize].partition * kListSize + i % kListSize);
    task.result.distances.push_back(static_cast<float>(task.result.ids.back()));
  }
}

std::vector<uint64_t> MakeIdRange(uint64_t first_id, size_t count) {
  std::vector<uint64_t> ids(count);
  std::iota(ids.begin(), ids.end(), first_id);
  return ids;
}

class QueryPlanTest : public ::testing::Test {
 protected:
  // Returns the number of tasks of each step.
  std::vector<size_t> RunPlan(uint32_t list_count, QuerySpec query, bool uses_threshold = false) {
    pb::ProbeModel proto = ProbeModel::CreateFixed(/*group_count=*/32, list_count).proto();
    proto.mutable_knots(0)->set_k(query.k);
    proto.mutable_knots(0)->set_feature_list_count(2 * list_count);
    proto.mutable_anchors();
    proto.set_uses_score_threshold(uses_threshold);
    if (edit_model_) edit_model_(proto);
    const ProbeModel model = ProbeModel::FromProto(proto).value();
    query.vector = kQuery;
    RoutingData routing{&router_, &model, &shard_map_, kRowCount};
    routing.promise = &promise_;
    routing.has_distance_errors = has_distance_errors_;
    plan_.Start(routing, query);
    std::vector<size_t> task_counts;
    for (; plan_.step() != QueryPlan::Step::kDone; plan_.Advance()) {
      task_counts.push_back(plan_.tasks().size());
      if (plan_.step() == QueryPlan::Step::kSearchWrittenRows) SearchWrittenRows(query.k);
      for (ShardTask* task : plan_.tasks()) {
        (plan_.step() == QueryPlan::Step::kScoreGroups ? ScoreTask : ScanTask)(*task);
        if (edit_scan_ && plan_.step() == QueryPlan::Step::kScanLists) edit_scan_(*task);
      }
    }
    return task_counts;
  }

  void SearchWrittenRows(size_t k) {
    WrittenRowTask& task = plan_.written_task();
    for (const Neighbor& row : written_rows_) {
      if (row.distance <= task.max_distance && task.results.rows.size() < k) {
        task.results.rows.push_back(row);
      }
    }
  }

  const Router router_ = CreateRouter();
  ShardMap shard_map_ = CreateDisjointShards();
  pb::RecallPromise promise_;
  bool has_distance_errors_ = false;
  std::function<void(pb::ProbeModel&)> edit_model_;
  std::function<void(ShardTask&)> edit_scan_;
  std::vector<Neighbor> written_rows_;
  QueryPlan plan_;
};

TEST_F(QueryPlanTest, OrdersByIdTheDistancesThatTheOriginMakesEqual) {
  const ProbeModel model = ProbeModel::CreateFixed(/*group_count=*/1, /*list_count=*/1);
  const std::array query = {1.F};
  const std::array origin = {-0x1p24F};
  plan_.Start({&router_, &model, &shard_map_, kRowCount, {}, origin}, {.vector = query, .k = 3});
  for (ShardTask* task : plan_.tasks()) ScoreTask(*task);
  plan_.Advance();
  plan_.tasks().front()->result = {.ids = {9, 8, 7}, .distances = {0.25, 0.5, 4}};
  plan_.Advance();
  EXPECT_THAT(plan_.answer().distances, ElementsAre(0x1p24F, 0x1p24F, 0x1p24F + 4));
  EXPECT_THAT(plan_.answer().ids, ElementsAre(8, 9, 7));
}

TEST_F(QueryPlanTest, TheResultsOfAScanFitInAMessageUnderTheLargestDenylist) {
  constexpr size_t kDeniedCount = 1'000'000;
  constexpr size_t kMaxMessageBytes = size_t{16} << 20;
  const ProbeModel model = ProbeModel::CreateFixed(/*group_count=*/1, /*list_count=*/1);
  for (const size_t k : {size_t{1000}, size_t{kMaxK}}) {
    plan_.Start(
        {&router_, &model, &shard_map_, /*vector_count=*/100 * kDeniedCount},
        {.vector = kQuery, .k = k, .denied_count = kDeniedCount, .is_denied = [](uint64_t id) {
           return id < kDeniedCount;
         }});
    for (; plan_.step() != QueryPlan::Step::kDone; plan_.Advance()) {
      for (ShardTask* task : plan_.tasks()) {
        if (plan_.step() == QueryPlan::Step::kScoreGroups) {
          ScoreTask(*task);
          continue;
        }
        ASSERT_LT(task->limit * (sizeof(uint64_t) + sizeof(float)), kMaxMessageBytes);
        // Shard 0 has all rows.
        const std::vector<uint64_t> ids = MakeIdRange(0, task->shard == 0 ? task->limit : 0);
        task->result = {ids, std::vector<float>(ids.begin(), ids.end()), !ids.empty()};
      }
    }
    EXPECT_EQ(plan_.answer().ids, MakeIdRange(kDeniedCount, k));
  }
}

TEST_F(QueryPlanTest, ThresholdSavesTheScoringTaskOfTheOtherShard) {
  EXPECT_THAT(RunPlan(/*list_count=*/5, {.k = 450}), ElementsAre(2, 2));
  EXPECT_THAT(RunPlan(/*list_count=*/5, {.k = 450}, /*uses_threshold=*/true), ElementsAre(1, 2));
  EXPECT_THAT(plan_.answer().ids, ElementsAreArray(MakeIdRange(0, 450)));
  // The other shard's number of lists is only estimated.
  EXPECT_NEAR(plan_.scanned_list_count(), 6, 1);
}

// Distances depend on which lists are scanned together.
TEST_F(QueryPlanTest, EveryHomeScansTheSharedListsApartFromTheOthers) {
  shard_map_ = CreateOverlappingShards();
  for (const uint32_t home : {0, 1}) {
    const auto is_local = [home](uint32_t shard) { return shard == home; };
    EXPECT_THAT(
        RunPlan(/*list_count=*/8, {.k = 450, .is_shard_local = is_local}, /*uses_threshold=*/true),
        ElementsAre(1, 2));
    EXPECT_EQ(plan_.home(), home);
    EXPECT_THAT(plan_.answer().ids, ElementsAreArray(MakeIdRange(0, 450)));
  }
}

TEST_F(QueryPlanTest, RepeatsBothStepsIfTheListsHoldFewerThanKIds) {
  EXPECT_THAT(RunPlan(/*list_count=*/2, {.k = 450}), ElementsAre(2, 2, 2, 2));
  EXPECT_THAT(plan_.answer().ids, ElementsAreArray(MakeIdRange(0, 450)));
}

TEST_F(QueryPlanTest, ReadsOnlyAdditionalListsForExpectedDenials) {
  RunPlan(/*list_count=*/10,
          {.k = 450, .denied_count = 640, .is_denied = [](uint64_t id) { return id % 10 == 0; }});
  EXPECT_EQ(plan_.answer().ids.back(), 499);
  EXPECT_EQ(plan_.answer().excluded_count, 50);
  EXPECT_EQ(plan_.scan_step_count(), 2);
  // The probe k grows by three times the 50 denied ids and their margin.
  EXPECT_EQ(plan_.scanned_list_count(), 14);
}

TEST_F(QueryPlanTest, DefersShardsForManyDenialsAsForExclusions) {
  const std::vector<size_t> task_counts = RunPlan(
      /*list_count=*/10,
      {.k = 300, .denied_count = 3200, .is_denied = [](uint64_t id) { return id % 2 == 0; }},
      /*uses_threshold=*/true);
  // Both scoring steps have only the task of the home.
  EXPECT_THAT(task_counts, ElementsAre(1, 2, 1, 2));
  EXPECT_EQ(plan_.answer().ids.back(), 599);
}

TEST_F(QueryPlanTest, ARepeatedScanHasAtLeastTheListsOfTheDiscardedOne) {
  constexpr size_t kMinDiscardingDeniedCount = 51;
  std::map<size_t, size_t> list_counts_by_step;
  size_t nearest_list_scan_count = 0;
  edit_scan_ = [&](ShardTask& task) {
    // The deferred shard selects more lists than the model counts, and than GetMinSampleSize.
    if (!task.groups.empty()) task.lists.resize(task.lists.size() + 60, task.lists.back());
    list_counts_by_step[plan_.scan_step_count()] += task.lists.size();
    if (task.lists.front().partition == 0) ++nearest_list_scan_count;
  };
  // The repeated scan defers the shard again for the first counts, and ranks its lists for the
  // rest.
  for (size_t denied_count = kMinDiscardingDeniedCount - 1; denied_count <= 400; ++denied_count) {
    SCOPED_TRACE(testing::Message() << "denied_count " << denied_count);
    list_counts_by_step.clear();
    nearest_list_scan_count = 0;
    const auto is_denied = [=](uint64_t id) { return id < denied_count; };
    RunPlan(/*list_count=*/8, {.k = 200, .denied_count = denied_count, .is_denied = is_denied},
            /*uses_threshold=*/true);
    ASSERT_EQ(plan_.answer().ids, MakeIdRange(denied_count, 200));
    const bool has_discarded_scan = nearest_list_scan_count > 1;
    ASSERT_EQ(has_discarded_scan, denied_count >= kMinDiscardingDeniedCount);
    if (!has_discarded_scan) continue;
    ASSERT_GE(list_counts_by_step.rbegin()->second, list_counts_by_step[0]);
  }
}

TEST_F(QueryPlanTest, FindsTheIdsBehindADeniedRegion) {
  RunPlan(/*list_count=*/2,
          {.k = 50, .denied_count = 1000, .is_denied = [](uint64_t id) { return id < 1000; }},
          /*uses_threshold=*/true);
  EXPECT_THAT(plan_.answer().ids, ElementsAreArray(MakeIdRange(1000, 50)));
}

// As a third of the negated queries of the dataset `text` are.
TEST_F(QueryPlanTest, ASparseQueryChecksItsResultsIfTheModelLimitsItsLists) {
  promise_.set_target(0.9);
  has_distance_errors_ = true;
  edit_scan_ = [](const ShardTask& task) { EXPECT_FALSE(task.estimates_errors); };
  const auto run_plan = [&](uint32_t candidate_limit) {
    edit_model_ = [=](pb::ProbeModel& model) {
      model.mutable_knots(0)->set_feature_list_count(candidate_limit);
      pb::SampleBounds& bounds = *model.mutable_sample_bounds();
      bounds.mutable_inner_limits()->set_max_best_list_score(-1);
      bounds.mutable_outer_limits()->set_max_anchor_distance(HUGE_VAL);
    };
    RunPlan(/*list_count=*/4, {.k = 50});
    return std::pair(plan_.scan_step_count(), plan_.scanned_list_count());
  };
  EXPECT_THAT(run_plan(/*candidate_limit=*/16), Pair(1, 16));
  EXPECT_THAT(run_plan(/*candidate_limit=*/4), Pair(1, 64));
  // A third of the results are only in the second half of those lists.
  edit_scan_ = [](ShardTask& task) {
    if (task.lists.front().partition == 32) std::fill_n(task.result.distances.begin(), 16, 0);
  };
  EXPECT_THAT(run_plan(/*candidate_limit=*/4), Pair(2, 128));
}

TEST_F(QueryPlanTest, ExcludedIdsCostOnlyTheResultsThatTheyDisplace) {
  promise_.set_max_excluded_ids(10'000);
  std::vector<uint64_t> excluded_ids = MakeIdRange(100'000, 10'000);
  RunPlan(/*list_count=*/10, {.k = 400, .exclude_ids = excluded_ids});
  EXPECT_EQ(plan_.scanned_list_count(), 10);
  std::iota(excluded_ids.begin(), excluded_ids.begin() + 200, 0);
  RunPlan(/*list_count=*/10, {.k = 400, .exclude_ids = excluded_ids});
  EXPECT_EQ(plan_.answer().ids, MakeIdRange(200, 400));
  EXPECT_EQ(plan_.scan_step_count(), 2);
  // The model gives 25 lists for 200 excluded ids.
  EXPECT_THAT(plan_.scanned_list_count(), AllOf(Ge(25), Le(32)));
}

TEST_F(QueryPlanTest, ScatteredDeletionsGetTheirListsInTheFirstBatch) {
  const auto is_hidden = [](uint64_t id) { return id % 2 == 0; };
  RunPlan(/*list_count=*/10, {.k = 400, .writes = {kRowCount / 2, is_hidden}});
  EXPECT_EQ(plan_.answer().ids.back(), 799);
  EXPECT_EQ(plan_.scan_step_count(), 1);
  EXPECT_EQ(plan_.scanned_list_count(), 20);
}

TEST_F(QueryPlanTest, RewrittenRowsKeepTheirOwnDistancesAndNeedNoFurtherLists) {
  for (const uint64_t period : {1, 2, 10}) {
    written_rows_.clear();
    for (uint64_t id = 0; id < kRowCount; id += period) {
      written_rows_.push_back({static_cast<float>(id) + 0.5F, id});
    }
    const auto is_hidden = [period](uint64_t id) { return id % period == 0; };
    const size_t count = written_rows_.size();
    RunPlan(/*list_count=*/10, {.k = 400, .writes = {count, is_hidden, count}});
    EXPECT_EQ(plan_.answer().ids, MakeIdRange(0, 400));
    EXPECT_EQ(plan_.answer().distances[10], 10.5);
    EXPECT_EQ(plan_.scanned_list_count(), 10);
  }
}

TEST_F(QueryPlanTest, ADisplacedAnswerIsBelowTheTargetOnlyIfItsErrorsHideItsOrder) {
  promise_.set_target(0.9);
  has_distance_errors_ = true;
  for (const float error : {1.F, 100.F}) {
    edit_scan_ = [error](ShardTask& task) {
      if (task.estimates_errors) task.result.errors = {error};
    };
    RunPlan(/*list_count=*/2,
            {.k = 50, .denied_count = 500, .is_denied = [](uint64_t id) { return id < 500; }});
    EXPECT_EQ(plan_.answer().ids, MakeIdRange(500, 50));
    EXPECT_EQ(plan_.IsBelowTarget(), error == 100);
  }
}

TEST_F(QueryPlanTest, ReturnsAllIdsIfKIsLarger) {
  RunPlan(/*list_count=*/2, {.k = 2 * kRowCount}, /*uses_threshold=*/true);
  EXPECT_EQ(plan_.answer().ids, MakeIdRange(0, kRowCount));
  EXPECT_EQ(plan_.scan_step_count(), 1);
}

}  // namespace
}  // namespace flashvec
