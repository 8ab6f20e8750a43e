#include "bench/load_generator.h"

#include <mutex>
#include <thread>

#include <gmock/gmock.h>

#include "util/periodic_thread.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;

// Answers with the id k once `batch_size` queries are outstanding, and refuses k = 1.
class BatchingTransport final : public SearchTransport {
 public:
  explicit BatchingTransport(size_t batch_size, Duration send_time = {})
      : batch_size_(batch_size), send_time_(send_time) {}

  void SearchAsync(const SearchQuery& query, std::function<void(SearchResult)> on_result) override {
    std::this_thread::sleep_for(send_time_);
    SearchResult result{.ids = {query.k}};
    if (query.k == 1) result = {.code = ErrorCode::kResourceExhausted, .error_message = "overload"};
    const std::lock_guard lock(mutex_);
    pending_.emplace_back([on_result, result] { on_result(result); });
    max_pending_count_ = std::max(max_pending_count_, pending_.size());
  }

  size_t GetMaxPendingCount() {
    const std::lock_guard lock(mutex_);
    return max_pending_count_;
  }

 private:
  void AnswerBatch() {
    std::vector<std::function<void()>> batch;
    if (const std::lock_guard lock(mutex_); max_pending_count_ >= batch_size_) batch.swap(pending_);
    for (const auto& answer : batch) answer();
  }

  const size_t batch_size_;
  const Duration send_time_;
  std::mutex mutex_;
  std::vector<std::function<void()>> pending_;
  size_t max_pending_count_ = 0;
  PeriodicThread answering_thread_{milliseconds(1), [this] { AnswerBatch(); }};
};

class LoadGeneratorTest : public testing::Test {
 protected:
  const Matrix queries_{4, 2};
  const Workload workload_{queries_, {}};
};

TEST_F(LoadGeneratorTest, OpenLoopDoesNotWaitForAnswers) {
  const std::vector<BenchRequest> schedule(500, {.k = 5});
  BatchingTransport transport(schedule.size());
  const LoadRecord record =
      RunOpenLoop(transport, workload_, schedule, milliseconds(1), {.thread_count = 3});
  EXPECT_EQ(record.outcomes.size(), schedule.size());
  EXPECT_EQ(transport.GetMaxPendingCount(), schedule.size());
}

TEST_F(LoadGeneratorTest, LatencyCountsFromTheScheduledTime) {
  const std::vector<BenchRequest> schedule(5, {.k = 5});
  BatchingTransport transport(1, milliseconds(10));
  const LoadRecord record = RunOpenLoop(transport, workload_, schedule, milliseconds(1), {});
  EXPECT_GE(record.outcomes.back().send_delay, milliseconds(40));
  EXPECT_GE(record.outcomes.back().latency, milliseconds(50));
}

TEST_F(LoadGeneratorTest, KeepsTheFirstAnswerOfEachScoredQuery) {
  const std::vector<BenchRequest> schedule = {{.query_index = 0, .k = 1},
                                              {.query_index = 0, .k = 7},
                                              {.query_index = 0, .k = 8},
                                              {.query_index = 1, .k = 9, .perturbation_seed = 1},
                                              {.query_index = 3, .k = 9}};
  BatchingTransport transport(1);
  const LoadRecord record =
      RunOpenLoop(transport, workload_, schedule, milliseconds(1), {.scored_query_count = 2});
  ASSERT_EQ(record.answers.size(), 2);
  EXPECT_EQ(record.answers[0].k, 7);
  EXPECT_THAT(record.answers[0].ids, testing::ElementsAre(7));
  EXPECT_EQ(record.answers[1].k, 0);
  EXPECT_EQ(record.outcomes[0].code, ErrorCode::kResourceExhausted);
  EXPECT_EQ(record.first_error, "overload");
}

TEST_F(LoadGeneratorTest, ClosedLoopBoundsTheOutstandingRequests) {
  BatchingTransport transport(1);
  const LoadRecord record = RunClosedLoop(transport, workload_, 4, milliseconds(300), {});
  EXPECT_LE(transport.GetMaxPendingCount(), 4);
  EXPECT_FALSE(record.outcomes.empty());
  EXPECT_GE(record.duration, milliseconds(300));
}

}  // namespace
}  // namespace flashvec
