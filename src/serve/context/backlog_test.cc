#include "serve/context/backlog.h"

#include <chrono>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using enum Priority;

constexpr size_t kListBytes = 10'000;

// Completes `list_count` lists, one per `interval`, and returns the time of the last.
TimePoint CompleteLists(Backlog& backlog, size_t list_count, Duration interval, TimePoint now) {
  for (size_t i = 0; i < list_count; ++i) {
    backlog.CompleteBytes(kListBytes, kInteractive, now += interval);
  }
  return now;
}

TEST(BacklogTest, LearnsTheServiceTimeFromBusyPeriodsOnly) {
  Backlog backlog;
  TimePoint now = Clock::now();
  for (int query = 0; query < 500; ++query) {
    backlog.AddBytes(100 * kListBytes, kInteractive, now);
    now = CompleteLists(backlog, 100, microseconds(40), now) + std::chrono::seconds(1);
  }
  EXPECT_NEAR(ToMilliseconds(backlog.EstimateServiceTime(100 * kListBytes)), 4, 0.01);
  EXPECT_EQ(backlog.GetLoad(kInteractive, now), Duration::zero());
}

TEST(BacklogTest, IgnoresAPauseOfTheProcess) {
  Backlog backlog;
  const TimePoint start_time = Clock::now();
  backlog.AddBytes(1001 * kListBytes, kInteractive, start_time);
  const TimePoint now = CompleteLists(backlog, 1000, microseconds(10), start_time);
  CompleteLists(backlog, 1, std::chrono::seconds(30), now);
  EXPECT_LT(backlog.EstimateServiceTime(kListBytes), microseconds(15));
}

TEST(BacklogTest, IgnoresTheWaitForAStalledDrive) {
  Backlog backlog;
  TimePoint now = Clock::now();
  for (int query = 0; query < 100; ++query) {
    backlog.AddBytes(kListBytes, kInteractive, now);
    backlog.DiscardBytes(kListBytes, kInteractive, now += milliseconds(10));
  }
  backlog.AddBytes(kListBytes, kInteractive, now);
  CompleteLists(backlog, 1, microseconds(10), now);
  EXPECT_NEAR(ToMilliseconds(backlog.EstimateServiceTime(100 * kListBytes)), 1, 0.01);
}

TEST(BacklogTest, DoublesTheLoadOnlyWhileTheQueueDoesNotDrain) {
  Backlog backlog;
  TimePoint now = Clock::now();
  backlog.AddBytes(1000 * kListBytes, kInteractive, now);
  EXPECT_NEAR(ToMilliseconds(backlog.GetLoad(kInteractive, now)), 10, 0.01);

  backlog.AddBytes(20'000 * kListBytes, kInteractive, now);
  now = CompleteLists(backlog, 20'000, microseconds(10), now);
  EXPECT_NEAR(ToMilliseconds(backlog.GetLoad(kInteractive, now)), 20, 0.01);

  backlog.DiscardBytes(1000 * kListBytes, kInteractive, now);
  backlog.AddBytes(1000 * kListBytes, kInteractive, now);
  EXPECT_NEAR(ToMilliseconds(backlog.GetLoad(kInteractive, now)), 10, 0.01);
}

TEST(BacklogTest, BulkListsDelayOnlyBulkRequests) {
  Backlog backlog;
  TimePoint now = Clock::now();
  backlog.AddBytes(5000 * kListBytes, kBulk, now);
  backlog.AddBytes(100 * kListBytes, kInteractive, now);
  EXPECT_NEAR(ToMilliseconds(backlog.GetLoad(kInteractive, now)), 1, 0.01);
  EXPECT_NEAR(ToMilliseconds(backlog.GetLoad(kBulk, now)), 51, 0.01);

  backlog.AddBytes(100 * kListBytes, kInteractive, now += milliseconds(200));
  EXPECT_NEAR(ToMilliseconds(backlog.GetLoad(kInteractive, now)), 2, 0.01);
  EXPECT_NEAR(ToMilliseconds(backlog.GetLoad(kBulk, now)), 104, 0.01);

  backlog.DiscardBytes(200 * kListBytes, kInteractive, now);
  backlog.DiscardBytes(5000 * kListBytes, kBulk, now);
  EXPECT_EQ(backlog.GetLoad(kBulk, now), Duration::zero());
}

TEST(BacklogTest, ReportsBulkListsOnlyWithoutRecentInteractiveRequests) {
  Backlog backlog;
  const TimePoint now = Clock::now();
  backlog.AddBytes(5000 * kListBytes, backlog.RecordRequest(std::chrono::seconds(1), now), now);
  EXPECT_NEAR(ToMilliseconds(backlog.GetReportedLoad(now)), 50, 0.01);

  EXPECT_EQ(backlog.RecordRequest(milliseconds(20), now), kInteractive);
  EXPECT_EQ(backlog.GetReportedLoad(now), Duration::zero());
  EXPECT_GT(backlog.GetReportedLoad(now + std::chrono::seconds(2)), milliseconds(50));
}

TEST(CheckAdmissionTest, RefusesOnlyWorkThatQueueingWouldMakeLate) {
  EXPECT_OK(CheckAdmission(milliseconds(15), milliseconds(4), milliseconds(20)));
  EXPECT_THAT(CheckAdmission(milliseconds(15), milliseconds(6), milliseconds(20)),
              IsError(absl::StatusCode::kResourceExhausted, "15000 us of queued work"));
  EXPECT_OK(CheckAdmission(milliseconds(0), milliseconds(100), milliseconds(20)));
  EXPECT_THAT(CheckAdmission(milliseconds(0), milliseconds(1), milliseconds(0)),
              IsError(absl::StatusCode::kDeadlineExceeded, "deadline"));
}

}  // namespace
}  // namespace flashvec
