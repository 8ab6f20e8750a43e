#include "serve/coordinator/bulk_queue.h"

#include <chrono>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Starts with the most queries running, whose ids are below 100.
class BulkQueueTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (BulkQueue::QueryId id = 0; id < BulkQueue::kMaxRunningCount; ++id) {
      queue_.AddQuery(id, now_);
      ASSERT_EQ(queue_.PopStartableQuery(now_), id);
    }
  }

  BulkQueue queue_;
  const TimePoint now_ = Clock::now();
};

TEST_F(BulkQueueTest, StartsTheQueryThatExpiresFirstWhenAnotherEnds) {
  queue_.AddQuery(100, now_ + seconds(30));
  queue_.AddQuery(101, now_ + seconds(1));
  EXPECT_EQ(queue_.PopStartableQuery(now_), std::nullopt);

  queue_.RemoveQuery(7, now_);
  EXPECT_EQ(queue_.PopStartableQuery(now_), 101);
  EXPECT_EQ(queue_.PopStartableQuery(now_), std::nullopt);
  EXPECT_TRUE(queue_.HasWaitingQueries());
}

TEST_F(BulkQueueTest, StalledQueriesDoNotBlockTheRest) {
  queue_.AddQuery(100, now_ + seconds(30));
  EXPECT_EQ(queue_.PopStartableQuery(now_ + BulkQueue::kMaxRunningTime + milliseconds(1)), 100);
}

TEST_F(BulkQueueTest, ExpiresOnlyQueriesThatStillWait) {
  for (const BulkQueue::QueryId id : {100, 101}) queue_.AddQuery(id, now_ + seconds(1));
  EXPECT_EQ(queue_.PopExpiredQuery(now_ + seconds(1)), std::nullopt);

  queue_.RemoveQuery(100, now_ + seconds(1));
  EXPECT_EQ(queue_.PopExpiredQuery(now_ + seconds(2)), 101);
  EXPECT_FALSE(queue_.HasWaitingQueries());
}

TEST_F(BulkQueueTest, AFullQueueExpiresItsFirstQuery) {
  for (size_t i = 0; i <= BulkQueue::kMaxWaitingCount; ++i) {
    queue_.AddQuery(100 + i, now_ + seconds(1));
  }
  EXPECT_EQ(queue_.PopExpiredQuery(now_), 100);
  EXPECT_EQ(queue_.PopExpiredQuery(now_), std::nullopt);
}

TEST_F(BulkQueueTest, StartsTheNewestQueryWhileOthersExpire) {
  for (int i = 0; i < 4; ++i) queue_.AddQuery(100 + i, now_ + seconds(1 + 10 * i));
  const TimePoint now = now_ + seconds(2);
  ASSERT_EQ(queue_.PopExpiredQuery(now), 100);
  EXPECT_EQ(queue_.PopStartableQuery(now), 103);
  EXPECT_EQ(queue_.PopStartableQuery(now + BulkQueue::kReversalTime), 101);
}

}  // namespace
}  // namespace flashvec
