#include "writelog/write_account.h"

#include <string>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

// At kSecondsPerByte, such a call takes 0.15 s to apply.
constexpr WriteCost kCallCost = {.id_bytes = 50'000, .row_bytes = 100'000};
constexpr double kSecondsPerByte = 1e-6;

class WriteAccountTest : public testing::Test {
 protected:
  static pb::IndexLoad& AddIndex(pb::FollowerLoad& load, const std::string& index) {
    pb::IndexLoad& index_load = (*load.mutable_indexes())[index];
    index_load.set_applied_revision(0);
    index_load.set_seconds_per_byte(kSecondsPerByte);
    index_load.set_delta_count(1);
    index_load.set_subscription_count(1);
    index_load.set_row_share(1);
    return index_load;
  }

  // Commits calls until one must wait, and returns their number.
  int CommitCalls(const std::string& index, const WriteCost& cost = kCallCost,
                  int max_count = 1000) {
    int count = 0;
    for (; count < max_count && account_.TryAdmit(index, cost, now_); ++count) {
      account_.FinishCommit(index, ++heads_[index], now_);
    }
    return count;
  }

  void SendReport() { account_.AddReport(load_, now_); }

  WriteAccount account_;
  TimePoint now_ = TimePoint() + std::chrono::hours(1);
  pb::FollowerLoad load_;
  pb::IndexLoad& items_ = AddIndex(load_, "items");
  std::map<std::string, uint64_t> heads_;
};

TEST_F(WriteAccountTest, CountsTheWritesThatNoReportHasSeen) {
  SendReport();
  EXPECT_EQ(CommitCalls("items"), 2);
  SendReport();
  EXPECT_EQ(CommitCalls("items"), 0);
  items_.set_applied_revision(1);
  SendReport();
  EXPECT_EQ(CommitCalls("items"), 1);
}

class WriteAccountPacingTest : public WriteAccountTest {
 protected:
  // Returns the calls that each index commits in 30 s, if the follower applies them at once. The
  // indexes try once in each of their `intervals`, in hundredths of a second.
  std::map<std::string, int> CountCalls(double query_cpu_share,
                                        const std::map<std::string, int>& intervals) {
    load_.set_query_cpu_share(query_cpu_share);
    std::map<std::string, int> counts;
    for (int step = 0; step < 3000; ++step) {
      now_ += std::chrono::milliseconds(10);
      for (const auto& [index, interval] : intervals) {
        load_.mutable_indexes()->at(index).set_applied_revision(heads_[index]);
        SendReport();
        if (step % interval == 0) counts[index] += CommitCalls(index, kCallCost, /*max_count=*/1);
      }
    }
    return counts;
  }
};

TEST_F(WriteAccountPacingTest, SlowsWritesAsQueriesUseMoreCpuButNeverStopsThem) {
  // One thread can apply 200 calls in that time.
  EXPECT_EQ(CountCalls(0, {{"items", 15}})["items"], 200);
  EXPECT_EQ(CountCalls(0.3, {{"items", 15}})["items"], 200);
  EXPECT_NEAR(CountCalls(0.5, {{"items", 1}})["items"], 200.0 / 3, 2);
  EXPECT_NEAR(CountCalls(1, {{"items", 1}})["items"], 200 * WriteAccount::kMinWriteShare, 2);
}

TEST_F(WriteAccountPacingTest, LimitsThePauseAfterASlowCall) {
  items_.set_seconds_per_byte(100 * kSecondsPerByte);
  EXPECT_NEAR(CountCalls(1, {{"items", 1}})["items"], 30 / WriteAccount::kMaxPauseSeconds, 1);
}

TEST_F(WriteAccountPacingTest, DelaysOnlyTheIndexThatExceedsItsShare) {
  AddIndex(load_, "users");
  std::map<std::string, int> counts = CountCalls(0.5, {{"items", 1}, {"users", 200}});
  EXPECT_EQ(counts["users"], 15);
  EXPECT_NEAR(counts["items"], 200.0 / 3 - 15, 3);
}

TEST_F(WriteAccountTest, AdmitsOneCallOfAnySizeAndBoundsTheBytesAtAnySpeed) {
  items_.set_seconds_per_byte(0);
  SendReport();
  EXPECT_EQ(CommitCalls("items", {.row_bytes = 10 * WriteAccount::kMaxBacklogBytes}), 1);
  items_.set_applied_revision(1);
  SendReport();
  EXPECT_EQ(CommitCalls("items", {.row_bytes = WriteAccount::kMaxBacklogBytes / 8}), 8);
}

TEST_F(WriteAccountTest, CountsARunningCommitAndForgetsAFailedOne) {
  SendReport();
  ASSERT_TRUE(account_.TryAdmit("items", kCallCost, now_));
  ASSERT_TRUE(account_.TryAdmit("items", kCallCost, now_));
  SendReport();
  EXPECT_FALSE(account_.TryAdmit("items", kCallCost, now_));
  account_.FinishCommit("items", /*head_revision=*/0, now_);
  SendReport();
  EXPECT_EQ(CommitCalls("items"), 2);
}

TEST_F(WriteAccountTest, SumsTheBacklogOverIndexesButAdmitsSmallWrites) {
  for (int i = 0; i < 20; ++i) AddIndex(load_, std::to_string(i));
  load_.set_thread_count(2);
  SendReport();
  int call_count = 0;
  for (int i = 0; i < 20; ++i) call_count += CommitCalls(std::to_string(i));
  EXPECT_EQ(call_count, 3);
  EXPECT_EQ(CommitCalls("items", {.id_bytes = 48}, /*max_count=*/10), 10);
}

TEST_F(WriteAccountTest, SumsTheMemoryOverIndexesAndVersions) {
  items_.set_seconds_per_byte(0);
  items_.set_free_bytes(1'000'000);
  items_.set_delta_count(3);
  items_.set_row_share(1.5);
  AddIndex(load_, "ads") = items_;
  SendReport();
  // Each call takes 300,000 bytes.
  EXPECT_EQ(CommitCalls("ads", kCallCost, /*max_count=*/3), 3);
  EXPECT_EQ(CommitCalls("items"), 1);
  EXPECT_EQ(CommitCalls("ads", {.id_bytes = 48}), 0);
}

TEST_F(WriteAccountTest, ASilentFollowerDelaysWritesOnlyForTheLifetimeOfItsReport) {
  SendReport();
  CommitCalls("items");
  load_.set_follower_id(2);
  items_.set_applied_revision(heads_["items"]);
  now_ += WriteAccount::kReportLifetime / 2;
  SendReport();
  EXPECT_EQ(CommitCalls("items"), 0);
  now_ += WriteAccount::kReportLifetime / 2;
  EXPECT_EQ(CommitCalls("items"), 2);

  // Its backlog is unknown when it returns.
  items_.set_applied_revision(heads_["items"]);
  SendReport();
  load_.set_follower_id(0);
  items_.set_applied_revision(0);
  SendReport();
  EXPECT_EQ(CommitCalls("items", {.id_bytes = 48}), 0);
}

TEST_F(WriteAccountTest, NeedsARecentReportOfAFollowerThatHasCaughtUp) {
  EXPECT_FALSE(account_.HasReport("items", now_));
  SendReport();
  EXPECT_TRUE(account_.HasReport("items", now_));
  EXPECT_FALSE(account_.HasReport("ads", now_));
  EXPECT_FALSE(account_.HasReport("items", now_ + WriteAccount::kReportLifetime));
  items_.clear_applied_revision();
  items_.set_is_catching_up(true);
  SendReport();
  EXPECT_FALSE(account_.HasReport("items", now_));
}

TEST_F(WriteAccountTest, WaitsUntilTheWritesOfAnEarlierLeaderAreApplied) {
  account_.ObserveHead("items", heads_["items"] = 50);
  items_.set_applied_revision(49);
  SendReport();
  EXPECT_EQ(CommitCalls("items"), 0);
  items_.set_applied_revision(50);
  SendReport();
  EXPECT_EQ(CommitCalls("items"), 2);
}

TEST_F(WriteAccountTest, PacesWritesWhileASubscriptionCatchesUp) {
  items_.clear_applied_revision();
  items_.set_is_catching_up(true);
  int call_count = 0;
  for (int step = 0; step < 600; ++step, now_ += std::chrono::milliseconds(100)) {
    SendReport();
    call_count += CommitCalls("items");
  }
  // A quarter of 60 s, at 0.15 s for each call.
  EXPECT_NEAR(call_count, 100, 1);
}

}  // namespace
}  // namespace flashvec
