#include "util/steady_condition_variable.h"

#include <atomic>
#include <chrono>
#include <thread>

#include <gtest/gtest.h>

#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

class SteadyConditionVariableTest : public ::testing::Test {
 protected:
  std::mutex mutex_;
  SteadyConditionVariable condition_;
};

TEST_F(SteadyConditionVariableTest, ReturnsThePredicateAtTheDeadline) {
  std::unique_lock lock(mutex_);
  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(10);
  EXPECT_FALSE(condition_.WaitUntil(lock, {}, deadline, [] { return false; }));
  EXPECT_GE(Clock::now(), deadline);
  EXPECT_TRUE(condition_.WaitUntil(lock, {}, deadline, [] { return true; }));
  EXPECT_TRUE(lock.owns_lock());
}

TEST_F(SteadyConditionVariableTest, LosesNoNotification) {
  constexpr int kThreadCount = 3;
  constexpr int kTurnCount = 300;
  int next_turn = 0;
  const auto take_turns = [&](int first_turn) {
    for (int turn = first_turn; turn < kTurnCount; turn += kThreadCount) {
      std::unique_lock lock(mutex_);
      EXPECT_TRUE(
          condition_.WaitUntil(lock, {}, TimePoint::max(), [&] { return next_turn == turn; }));
      ++next_turn;
      condition_.NotifyAll();
    }
  };
  const std::jthread second(take_turns, 1);
  const std::jthread third(take_turns, 2);
  take_turns(0);
}

TEST_F(SteadyConditionVariableTest, ReturnsOnAStopBeforeOrDuringTheWait) {
  std::atomic<bool> is_waiting = false;
  const std::jthread waiter([&](const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    EXPECT_FALSE(condition_.WaitUntil(lock, stop_token, TimePoint::max(), [&] {
      is_waiting = true;
      return false;
    }));
    EXPECT_FALSE(condition_.WaitUntil(lock, stop_token, TimePoint::max(), [] { return false; }));
  });
  ASSERT_TRUE(WaitUntil([&] { return is_waiting.load(); }));
}

}  // namespace
}  // namespace flashvec
