#include "serve/context/backlog.h"

#include <chrono>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr size_t kListBytes = 10'000;

// Completes `list_count` lists, one per `interval`, and returns the time of the last.
TimePoint CompleteLists(Backlog& backlog, size_t list_count, Duration interval, TimePoint now) {
  for (size_t i = 0; i < list_count; ++i) backlog.CompleteBytes(kListBytes, now += interval);
  return now;
}

TEST(BacklogTest, LearnsTheServiceTimeFromBusyPeriodsOnly) {
  Backlog backlog;
  TimePoint now = Clock::now();
  for (int query = 0; query < 500; ++query) {
    backlog.AddBytes(100 * kListBytes, now);
    now = CompleteLists(backlog, 100, microseconds(40), now) + std::chrono::seconds(1);
  }
  EXPECT_NEAR(ToMilliseconds(backlog.EstimateServiceTime(100 * kListBytes)), 4, 0.01);
  EXPECT_EQ(backlog.GetLoad(now), Duration::zero());
}

TEST(BacklogTest, IgnoresAPauseOfTheProcess) {
  Backlog backlog;
  const TimePoint start_time = Clock::now();
  backlog.AddBytes(1001 * kListBytes, start_time);
  const TimePoint now = CompleteLists(backlog, 1000, microseconds(10), start_time);
  CompleteLists(backlog, 1, std::chrono::seconds(30), now);
  EXPECT_LT(backlog.EstimateServiceTime(kListBytes), microseconds(15));
}

TEST(BacklogTest, IgnoresTheWaitForAStalledDrive) {
  Backlog backlog;
  TimePoint now = Clock::now();
  for (int query = 0; query < 100; ++query) {
    backlog.AddBytes(kListBytes, now);
    backlog.DiscardBytes(kListBytes, now += milliseconds(10));
  }
  backlog.AddBytes(kListBytes, now);
  CompleteLists(backlog, 1, microseconds(10), now);
  EXPECT_NEAR(ToMilliseconds(backlog.EstimateServiceTime(100 * kListBytes)), 1, 0.01);
}

TEST(BacklogTest, DoublesTheLoadOnlyWhileTheQueueDoesNotDrain) {
  Backlog backlog;
  TimePoint now = Clock::now();
  backlog.AddBytes(1000 * kListBytes, now);
  EXPECT_NEAR(ToMilliseconds(backlog.GetLoad(now)), 10, 0.01);

  backlog.AddBytes(20'000 * kListBytes, now);
  now = CompleteLists(backlog, 20'000, microseconds(10), now);
  EXPECT_NEAR(ToMilliseconds(backlog.GetLoad(now)), 20, 0.01);

  backlog.DiscardBytes(1000 * kListBytes, now);
  backlog.AddBytes(1000 * kListBytes, now);
  EXPECT_NEAR(ToMilliseconds(backlog.GetLoad(now)), 10, 0.01);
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
