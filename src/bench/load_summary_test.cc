#include "bench/load_summary.h"

#include <fstream>
#include <numeric>
#include <sstream>

#include <gmock/gmock.h>

#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

TEST(LatencySummaryTest, RefusalsAndLateAnswersShareOneBudget) {
  std::vector<RequestOutcome> outcomes(2000, {.latency = milliseconds(5)});
  outcomes[0].code = ErrorCode::kResourceExhausted;
  outcomes[1].latency = milliseconds(21);
  const LatencySummary summary = SummarizeLatency(outcomes, {});
  EXPECT_TRUE(summary.meets_service_level);
  EXPECT_EQ(summary.answered_count, 1999);
  EXPECT_EQ(summary.on_time_count, 1998);
  EXPECT_THAT(summary.refused_counts, testing::ElementsAre(testing::Pair("RESOURCE_EXHAUSTED", 1)));
  EXPECT_DOUBLE_EQ(summary.p50_ms, 5);
  EXPECT_DOUBLE_EQ(summary.max_ms, 21);

  outcomes[2].code = ErrorCode::kDeadlineExceeded;
  EXPECT_FALSE(SummarizeLatency(outcomes, {}).meets_service_level);
}

TEST(LatencySummaryTest, CountsNodesOverAnswersOnly) {
  const std::vector<RequestOutcome> outcomes = {
      {.node_count = 1}, {.node_count = 4}, {.code = ErrorCode::kUnavailable, .node_count = 1}};
  const LatencySummary summary = SummarizeLatency(outcomes, {});
  EXPECT_EQ(summary.nodes_per_query, 2.5);
  EXPECT_EQ(summary.single_node_share, 0.5);
}

TEST(LatencySummaryTest, HighMeanOrNoAnswerMissesTheServiceLevel) {
  const std::vector<RequestOutcome> outcomes(10, {.latency = milliseconds(9)});
  EXPECT_FALSE(SummarizeLatency(outcomes, {}).meets_service_level);
  EXPECT_FALSE(SummarizeLatency({}, {}).meets_service_level);
}

// Scores 1,000 queries at k = 1,000, of which `low_recall_count` have a recall of 0.7 and the rest
// of 1.
RecallSummary SummarizeAnswers(size_t low_recall_count) {
  constexpr uint32_t kK = 1000;
  std::vector<ExactNeighbor> neighbors(kK);
  for (uint32_t id = 0; id < kK; ++id) neighbors[id] = {static_cast<float>(id), id};
  std::vector<KeptAnswer> answers(1000, {kK, std::vector<uint64_t>(kK)});
  for (size_t index = 0; index < answers.size(); ++index) {
    std::iota(answers[index].ids.begin(), answers[index].ids.end(),
              index < low_recall_count ? 300 : 0);
  }
  answers.emplace_back();  // Never answered.
  return SummarizeRecall(ScoreAnswers(answers, GroundTruth(answers.size(), neighbors)), 0.9);
}

TEST(RecallSummaryTest, JudgesTheMeanAndTheTail) {
  EXPECT_TRUE(SummarizeAnswers(10).meets_promise);
  const RecallSummary summary = SummarizeAnswers(30);
  EXPECT_EQ(summary.query_count, 1000);
  EXPECT_NEAR(summary.mean, 0.991, 1e-9);
  EXPECT_NEAR(summary.p01, 0.7, 1e-9);
  EXPECT_FALSE(summary.meets_promise);
  EXPECT_FALSE(SummarizeRecall({}, 0.9).meets_promise);
}

TEST(RecallSummaryTest, JudgesTheQuantile) {
  std::vector<QueryRecall> recalls(1000, {.k = 10, .recall = 1});
  for (size_t query = 0; query < 200; ++query) recalls[query].recall = 0.8;
  EXPECT_TRUE(SummarizeRecall(recalls, 0.9).meets_promise);
  EXPECT_TRUE(SummarizeRecall(recalls, 0.9, /*recall_quantile=*/0.8).meets_promise);
  EXPECT_FALSE(SummarizeRecall(recalls, 0.9, /*recall_quantile=*/0.9).meets_promise);
}

TEST(TimelineTest, GroupsRequestsByScheduledTime) {
  const LoadRecord record{
      .outcomes = {{.request = {milliseconds(10)}, .latency = milliseconds(300), .node_count = 2},
                   {.request = {milliseconds(250)}, .code = ErrorCode::kUnavailable}}};
  const TemporaryDirectory directory;
  ASSERT_OK(WriteTimeline(directory.path() / "timeline.csv", record, milliseconds(100), {}));
  std::stringstream text;
  text << std::ifstream(directory.path() / "timeline.csv").rdbuf();
  EXPECT_THAT(text.str(), testing::EndsWith("\n0.000,1,0,0,300.000,300.000,2.00\n"
                                            "0.100,0,0,0,0.000,0.000,0.00\n"
                                            "0.200,0,1,0,0.000,0.000,0.00\n"));
  EXPECT_THAT(WriteTimeline(directory.path() / "missing/timeline.csv", record, milliseconds(1), {}),
              IsError(absl::StatusCode::kNotFound, "missing/timeline.csv"));
}

}  // namespace
}  // namespace flashvec
