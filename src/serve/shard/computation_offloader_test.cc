#include "serve/shard/computation_offloader.h"

#include <atomic>

#include <gtest/gtest.h>

#include "dispatch/async/asio_event_loop.h"

namespace flashvec {
namespace {

TEST(ComputationOffloaderTest, TheLoopRunsDuringAComputationAndTheNextOneWaits) {
  asio::io_context context;
  AsioEventLoop loop(context);
  ComputationOffloader offloader(loop);
  std::atomic<bool> is_released = false;
  std::atomic<int> run_count = 0;
  const auto wait_for_release = [&] { is_released.wait(false); };
  const auto count_run = [&] { ++run_count; };
  const auto first = offloader.RunComputation(wait_for_release, TimePoint::max());
  const auto second = offloader.RunComputation(count_run, TimePoint::max());
  const auto expiring =
      offloader.RunComputation(count_run, loop.GetTime() + std::chrono::milliseconds(1));
  while (expiring.IsRunning()) context.run_one();
  EXPECT_EQ(run_count, 0);

  is_released = true;
  is_released.notify_one();
  while (first.IsRunning() || second.IsRunning()) context.run_one();
  EXPECT_EQ(run_count, 1);
}

TEST(ComputationOffloaderTest, TheRepetitionOfAScanInADeniedRegionIsLong) {
  ShardTask task{.lists = std::vector<ListId>(1000), .limit = 20'000};
  EXPECT_FALSE(IsLongTask(task));
  task.estimates_errors = true;
  EXPECT_TRUE(IsLongTask(task));
}

}  // namespace
}  // namespace flashvec
