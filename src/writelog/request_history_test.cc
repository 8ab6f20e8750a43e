#include "writelog/request_history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "util/request_id.h"
#include "util/testing/status_assertions.h"
#include "writelog/log_writer.h"
#include "writelog/testing/delete_call.h"
#include "writelog/testing/memory_store.h"

namespace flashvec {
namespace {

using absl::StatusCode;

class RequestHistoryTest : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(log_.CreateLog()); }

  LogWriter CreateWriter() {
    return {log_, ++term_, [this] { return unix_seconds_; }};
  }

  static absl::StatusOr<uint64_t> AppendId(LogWriter& writer, uint64_t id,
                                           int64_t id_unix_seconds = 0) {
    pb::AppendRequest call = CreateDeleteCall(id, id);
    call.set_id_unix_seconds(id_unix_seconds);
    return writer.AppendCalls({&call, 1}).front();
  }

  // The revision of each id is the id.
  void AppendIdsUntil(LogWriter& writer, uint64_t min_last_id) {
    while (last_id_ < min_last_id) {
      std::vector<pb::AppendRequest> calls(977);
      for (pb::AppendRequest& call : calls) {
        ++last_id_;
        call = CreateDeleteCall(last_id_, last_id_);
      }
      ASSERT_EQ(writer.AppendCalls(calls).back().value(), last_id_);
    }
  }

  MemoryStore store_;
  const StoredLog log_{store_, "items"};
  uint64_t term_ = 0;
  uint64_t last_id_ = 0;
  int64_t unix_seconds_ = GetUnixSeconds();
};

TEST_F(RequestHistoryTest, RemembersEveryRecentCallAcrossLeadersAndTrimming) {
  LogWriter writer = CreateWriter();
  AppendIdsUntil(writer, 3 * kMinRequestHistorySize);
  unix_seconds_ += kRequestIdRetention.count();
  EXPECT_EQ(AppendId(writer, 1).value(), 1);
  for (const uint64_t trimmed_revision : {uint64_t{0}, kMinRequestHistorySize + 5, last_id_}) {
    ASSERT_OK(TrimLog(log_, trimmed_revision));
    LogWriter next_writer = CreateWriter();
    for (uint64_t id = 1; id <= last_id_; id += 101) {
      ASSERT_EQ(AppendId(next_writer, id).value(), id);
    }
  }
}

TEST_F(RequestHistoryTest, NoSegmentGrowsWithTheHistory) {
  LogWriter writer = CreateWriter();
  AppendIdsUntil(writer, 4 * kMinRequestHistorySize);
  const std::vector<ObjectInfo> objects = store_.List("log/items/segments").value();
  for (const ObjectInfo& object : objects) EXPECT_LT(object.size, 40 * kMinRequestHistorySize);
}

TEST_F(RequestHistoryTest, RefusesAGeneratedIdThatItMayHaveForgotten) {
  const int64_t first_unix_seconds = unix_seconds_;
  LogWriter writer = CreateWriter();
  AppendIdsUntil(writer, kMinRequestHistorySize + 1);
  unix_seconds_ += kRequestIdRetention.count() + 1;
  const auto expect_refusal = [&](LogWriter& leader) {
    EXPECT_THAT(AppendId(leader, 1, first_unix_seconds),
                IsError(StatusCode::kFailedPrecondition, "too long ago"));
    EXPECT_EQ(AppendId(leader, last_id_, first_unix_seconds).value(), last_id_);
    ++last_id_;
    EXPECT_EQ(AppendId(leader, last_id_, unix_seconds_).value(), last_id_);
  };
  expect_refusal(writer);
  LogWriter second_writer = CreateWriter();
  expect_refusal(second_writer);
  ASSERT_OK(TrimLog(log_, last_id_));
  LogWriter third_writer = CreateWriter();
  expect_refusal(third_writer);
}

TEST_F(RequestHistoryTest, AClockThatWasAheadRefusesNoIdAfterItsCorrection) {
  const int64_t correct_unix_seconds = std::exchange(unix_seconds_, unix_seconds_ + 8 * 3600);
  const int64_t wrong_unix_seconds = unix_seconds_;
  LogWriter writer = CreateWriter();
  AppendIdsUntil(writer, kMinRequestHistorySize + 1);
  unix_seconds_ += kRequestIdRetention.count() + 1;
  AppendIdsUntil(writer, last_id_ + 1);
  unix_seconds_ = correct_unix_seconds;
  ASSERT_OK(AppendId(writer, ++last_id_, unix_seconds_));
  for (const int64_t unix_seconds : {correct_unix_seconds, wrong_unix_seconds + 1}) {
    unix_seconds_ = unix_seconds;
    LogWriter next_writer = CreateWriter();
    EXPECT_OK(AppendId(next_writer, ++last_id_, unix_seconds_));
  }
}

TEST_F(RequestHistoryTest, AnEntryWithAFutureTimeExpiresWithTheLaterOnes) {
  RequestHistory history;
  history.AddEntry({.revision = 1, .id_hash = 1, .unix_seconds = unix_seconds_ + 8 * 3600});
  for (uint64_t id = 2; id < kMinRequestHistorySize + 10; ++id) {
    history.AddEntry({.revision = id, .id_hash = id, .unix_seconds = unix_seconds_});
  }
  history.EraseExpiredEntries(unix_seconds_ + kRequestIdRetention.count());
  EXPECT_NE(history.FindEntry(1), nullptr);
  history.EraseExpiredEntries(unix_seconds_ + kRequestIdRetention.count() + 1);
  EXPECT_EQ(history.FindEntry(9), nullptr);
  EXPECT_NE(history.FindEntry(10), nullptr);
}

// An expected failure; see the README. The repetition should return revision 1.
TEST_F(RequestHistoryTest, KnownIssueAClockThatWasBehindForgetsIdsEarly) {
  const int64_t correct_unix_seconds = std::exchange(unix_seconds_, unix_seconds_ - 3600);
  LogWriter writer = CreateWriter();
  AppendIdsUntil(writer, kMinRequestHistorySize + 1);
  unix_seconds_ = correct_unix_seconds;
  LogWriter next_writer = CreateWriter();
  EXPECT_EQ(AppendId(next_writer, 1).value(), last_id_ + 1);
}

TEST_F(RequestHistoryTest, AcceptsAnOldIdWhileNothingIsForgotten) {
  LogWriter writer = CreateWriter();
  AppendIdsUntil(writer, 1);
  const int64_t first_unix_seconds = std::exchange(unix_seconds_, unix_seconds_ + 1'000'000);
  EXPECT_EQ(AppendId(writer, 1, first_unix_seconds).value(), 1);
  EXPECT_EQ(AppendId(writer, last_id_ + 1, first_unix_seconds).value(), last_id_ + 1);
}

TEST_F(RequestHistoryTest, ALookupFindsTheCallOfAnEarlierLeaderAndCommitsNothing) {
  LogWriter writer = CreateWriter();
  LogWriter next_writer = CreateWriter();
  pb::AppendRequest lookup;
  lookup.set_is_lookup(true);
  pb::AppendRequest call = CreateDeleteCall(7, 7);
  call.set_encoding_hash(5);
  lookup.set_id_hash(call.id_hash());
  lookup.set_encoding_hash(5);
  const auto look_up = [&] { return next_writer.AppendCalls({&lookup, 1}).front(); };
  EXPECT_THAT(look_up(), IsError(StatusCode::kNotFound, "request_id"));
  EXPECT_EQ(writer.AppendCalls({&call, 1}).front().value(), 1);
  EXPECT_EQ(look_up().value(), 1);
  lookup.set_encoding_hash(6);
  EXPECT_THAT(look_up(), IsError(StatusCode::kInvalidArgument, "other contents"));
}

}  // namespace
}  // namespace flashvec
