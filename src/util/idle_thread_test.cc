#include "util/idle_thread.h"

#include <sched.h>

#include <thread>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(RunStepsBehindQueriesTest, ContinuesAtTheCallersPriorityAfterTheDeadline) {
  const int initial_policy = sched_getscheduler(0);
  std::vector<int> policies;
  const auto record_policy = [&](size_t index) {
    EXPECT_EQ(index, policies.size());
    policies.push_back(sched_getscheduler(0));
  };
  RunStepsBehindQueries(3, TimePoint::max(), record_policy);
  EXPECT_EQ(std::exchange(policies, {}), std::vector<int>(3, SCHED_IDLE));

  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(100);
  RunStepsBehindQueries(3, deadline, [&](size_t index) {
    record_policy(index);
    std::this_thread::sleep_until(deadline);
  });
  ASSERT_EQ(policies.size(), 3);
  EXPECT_EQ(policies[1], initial_policy);
  EXPECT_EQ(policies[2], initial_policy);
}

}  // namespace
}  // namespace flashvec
