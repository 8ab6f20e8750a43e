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
      queue_.AddQuery(MakeEntry(id));
      ASSERT_EQ(queue_.PopStartableQuery(now_), id);
    }
  }

  BulkQueue::Entry MakeEntry(BulkQueue::QueryId id, Duration max_wait = seconds(1)) const {
    return {.expiry_time = now_ + max_wait, .max_wait = max_wait, .id = id};
  }

  BulkQueue queue_;
  TimePoint now_ = Clock::now();
};

TEST_F(BulkQueueTest, StartsTheQueryThatExpiresFirstWhenAnotherEnds) {
  queue_.AddQuery(MakeEntry(100, seconds(30)));
  queue_.AddQuery(MakeEntry(101));
  EXPECT_EQ(queue_.PopStartableQuery(now_), std::nullopt);

  queue_.RemoveQuery(MakeEntry(7));
  EXPECT_EQ(queue_.PopStartableQuery(now_), 101);
  EXPECT_EQ(queue_.PopStartableQuery(now_), std::nullopt);
  EXPECT_TRUE(queue_.HasWaitingQueries());
}

TEST_F(BulkQueueTest, StalledQueriesDoNotBlockTheRest) {
  queue_.AddQuery(MakeEntry(100));
  EXPECT_EQ(queue_.PopStartableQuery(now_ + BulkQueue::kMaxRunningTime + milliseconds(1)), 100);
}

TEST_F(BulkQueueTest, ExpiresOnlyQueriesThatStillWait) {
  for (const BulkQueue::QueryId id : {100, 101}) queue_.AddQuery(MakeEntry(id));
  EXPECT_EQ(queue_.PopExpiredQuery(now_ + seconds(1)), std::nullopt);

  queue_.RemoveQuery(MakeEntry(100));
  EXPECT_EQ(queue_.PopExpiredQuery(now_ + seconds(2)), 101);
  EXPECT_FALSE(queue_.HasWaitingQueries());
}

TEST_F(BulkQueueTest, StartsTheNewestQueryUntilTheExcessOfAFullQueueHasExpired) {
  for (size_t i = 0; i <= BulkQueue::kMaxWaitingCount; ++i) queue_.AddQuery(MakeEntry(100 + i));
  EXPECT_EQ(queue_.PopExpiredQuery(now_), 100);
  EXPECT_EQ(queue_.PopExpiredQuery(now_), std::nullopt);

  now_ += milliseconds(900);
  queue_.AddQuery(MakeEntry(5000));
  EXPECT_EQ(queue_.PopStartableQuery(now_), 5000);
}

TEST_F(BulkQueueTest, ReversalStartsTheNewestQueryWhateverItsTimeout) {
  for (size_t i = 0; i <= BulkQueue::kMaxWaitingCount; ++i) queue_.AddQuery(MakeEntry(100 + i));
  ASSERT_EQ(queue_.PopExpiredQuery(now_), 100);
  queue_.RemoveQuery(MakeEntry(101));

  now_ += milliseconds(300);
  queue_.AddQuery(MakeEntry(5000, milliseconds(500)));
  EXPECT_EQ(queue_.PopStartableQuery(now_), 5000);
}

TEST_F(BulkQueueTest, ExpiriesDoNotExtendAReversal) {
  queue_.AddQuery(MakeEntry(100));
  queue_.AddQuery(MakeEntry(101, milliseconds(2500)));
  for (const BulkQueue::QueryId id : {102, 103, 104}) queue_.AddQuery(MakeEntry(id, seconds(30)));
  ASSERT_EQ(queue_.PopExpiredQuery(now_ += seconds(2)), 100);
  ASSERT_EQ(queue_.PopExpiredQuery(now_ += milliseconds(900)), 101);
  EXPECT_EQ(queue_.PopStartableQuery(now_), 104);
  EXPECT_EQ(queue_.PopStartableQuery(now_ + milliseconds(100)), 102);
}

}  // namespace
}  // namespace flashvec
