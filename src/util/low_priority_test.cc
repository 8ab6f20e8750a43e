#include "util/low_priority.h"

#include <algorithm>
#include <thread>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(RunStepsAtLowPriorityTest, ContinuesAtTheCallersPriorityAfterTheDeadline) {
  const int initial_priority = getpriority(PRIO_PROCESS, 0);
  std::vector<int> priorities;
  const auto record_priority = [&](size_t index) {
    EXPECT_EQ(index, priorities.size());
    priorities.push_back(getpriority(PRIO_PROCESS, 0));
  };
  RunStepsAtLowPriority(3, TimePoint::max(), record_priority);
  EXPECT_EQ(std::exchange(priorities, {}),
            std::vector<int>(3, std::min(initial_priority + kLowPriorityNiceness, PRIO_MAX - 1)));

  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(100);
  RunStepsAtLowPriority(3, deadline, [&](size_t index) {
    record_priority(index);
    std::this_thread::sleep_until(deadline);
  });
  ASSERT_EQ(priorities.size(), 3);
  EXPECT_EQ(priorities[1], initial_priority);
  EXPECT_EQ(priorities[2], initial_priority);
}

}  // namespace
}  // namespace flashvec
