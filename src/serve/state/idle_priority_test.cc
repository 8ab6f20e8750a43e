#include "serve/state/idle_priority.h"

#include <sched.h>

#include <thread>

#include <gtest/gtest.h>

#include "storage/testing/test_drives.h"

namespace flashvec {
namespace {

TEST(RunBehindQueriesTest, LowersThePriorityOfTheWorkOnlyWhileQueriesAreActive) {
  TestDrives drives(1, kDrivePageBytes);
  const int initial_policy = sched_getscheduler(0);
  int policy = -1;
  const auto record_policy = [&] {
    const std::jthread child([&] { policy = sched_getscheduler(0); });
  };
  RunBehindQueries(drives.array(), record_policy);
  EXPECT_EQ(policy, initial_policy);

  drives.array().RecordQueryActivity(Clock::now() + std::chrono::hours(1));
  RunBehindQueries(drives.array(), record_policy);
  EXPECT_EQ(policy, SCHED_IDLE);
  EXPECT_EQ(sched_getscheduler(0), initial_policy);
}

}  // namespace
}  // namespace flashvec
