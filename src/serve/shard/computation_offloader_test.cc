#include "serve/shard/computation_offloader.h"

#include <atomic>
#include <functional>
#include <vector>

#include <gmock/gmock.h>

#include "dispatch/async/asio_event_loop.h"

namespace flashvec {
namespace {

using std::chrono::hours;
using std::chrono::milliseconds;
using testing::ElementsAre;

// Until it has measured anything, the offloader assumes 1 ms for a computation.
class ComputationOffloaderTest : public testing::Test {
 protected:
  ~ComputationOffloaderTest() override { ReleaseBlockingComputation(); }

  void StartBlockingComputation(Priority priority) {
    blocking_task_ = offloader_.RunComputation(wait_for_release_, priority, TimePoint::max());
  }
  void ReleaseBlockingComputation() {
    is_released_ = true;
    is_released_.notify_all();
  }

  Task<> RecordComputation(int id, Priority priority, Duration timeout) {
    const auto record_id = [&] { computed_ids_.push_back(id); };
    (co_await offloader_.RunComputation(record_id, priority, loop_.GetTime() + timeout))
        .IgnoreError();
  }
  std::vector<Task<>> QueueComputations(size_t count, Priority priority, Duration timeout) {
    std::vector<Task<>> tasks(count);
    for (Task<>& task : tasks) task = RecordComputation(0, priority, timeout);
    return tasks;
  }

  template <typename T>
  void WaitForTask(const Task<T>& task) {
    const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
    while (task.IsRunning() && context_.run_one_until(deadline) > 0) continue;
    EXPECT_FALSE(task.IsRunning());
  }

  asio::io_context context_;
  AsioEventLoop loop_{context_};
  AdmissionQueue admission_{loop_};
  ComputationOffloader offloader_{loop_, admission_};
  std::vector<int> computed_ids_;
  std::atomic<bool> is_released_ = false;
  const std::function<void()> wait_for_release_ = [this] { is_released_.wait(false); };
  Task<absl::Status> blocking_task_;
};

TEST_F(ComputationOffloaderTest, TheLoopRunsDuringAComputationAndTheNextOneWaits) {
  StartBlockingComputation(Priority::kInteractive);
  const auto waiting = RecordComputation(1, Priority::kInteractive, hours(1));
  WaitForTask(RecordComputation(2, Priority::kInteractive, milliseconds(1)));
  EXPECT_THAT(computed_ids_, ElementsAre());

  ReleaseBlockingComputation();
  WaitForTask(waiting);
  EXPECT_THAT(computed_ids_, ElementsAre(1));
}

TEST_F(ComputationOffloaderTest, AnInteractiveComputationDoesNotWaitForBatchComputations) {
  StartBlockingComputation(Priority::kBatch);
  const auto batch = RecordComputation(1, Priority::kBatch, hours(1));
  WaitForTask(RecordComputation(2, Priority::kInteractive, hours(2)));
  EXPECT_THAT(computed_ids_, ElementsAre(2));
}

TEST_F(ComputationOffloaderTest, AnInteractiveComputationDoesNotWaitForAHugeOne) {
  blocking_task_ = offloader_.RunComputation(wait_for_release_, Priority::kInteractive,
                                             TimePoint::max(), 2 * kMaxSharedQueueTime);
  WaitForTask(RecordComputation(1, Priority::kInteractive, hours(1)));
  EXPECT_THAT(computed_ids_, ElementsAre(1));
}

TEST_F(ComputationOffloaderTest, ACancellationWaitsForTheComputationWithoutBlockingTheLoop) {
  const auto compute_twice = [this]() -> Task<> {
    (co_await offloader_.RunComputation(wait_for_release_, Priority::kBatch, TimePoint::max()))
        .IgnoreError();
    co_await RecordComputation(1, Priority::kBatch, hours(1));
  };
  TaskGroup tasks;
  offloader_.CancelTask(tasks, tasks.AddTask(compute_twice()));
  WaitForTask(RecordComputation(2, Priority::kInteractive, hours(1)));

  ReleaseBlockingComputation();
  WaitForTask(RecordComputation(3, Priority::kBatch, hours(2)));
  EXPECT_EQ(tasks.GetRunningCount(), 0);
  EXPECT_THAT(computed_ids_, ElementsAre(2, 3));
}

TEST_F(ComputationOffloaderTest, StartsTheEarliestDeadlineFirst) {
  StartBlockingComputation(Priority::kBatch);
  std::vector<Task<>> tasks;
  for (const int id : {3, 1, 4, 2}) {
    tasks.push_back(RecordComputation(id, Priority::kBatch, hours(id)));
  }
  ReleaseBlockingComputation();
  for (const Task<>& task : tasks) WaitForTask(task);
  EXPECT_THAT(computed_ids_, ElementsAre(1, 2, 3, 4));
}

TEST_F(ComputationOffloaderTest, ANotifiedWaiterMayBeCancelledOrOvertaken) {
  StartBlockingComputation(Priority::kBatch);
  auto cancelled = RecordComputation(2, Priority::kBatch, hours(2));
  const auto overtaken = RecordComputation(3, Priority::kBatch, hours(3));
  ReleaseBlockingComputation();
  blocking_task_ = {};
  cancelled = {};
  const auto earliest = RecordComputation(1, Priority::kBatch, hours(1));
  WaitForTask(overtaken);
  EXPECT_THAT(computed_ids_, ElementsAre(1, 3));
}

TEST_F(ComputationOffloaderTest, CancellingANotifiedWaiterStartsTheNextOne) {
  StartBlockingComputation(Priority::kBatch);
  auto cancelled = RecordComputation(1, Priority::kBatch, hours(1));
  const auto next = RecordComputation(2, Priority::kBatch, hours(2));
  ReleaseBlockingComputation();
  blocking_task_ = {};
  cancelled = {};
  WaitForTask(next);
  EXPECT_THAT(computed_ids_, ElementsAre(2));
}

TEST_F(ComputationOffloaderTest, WaitingBatchComputationsDelayOnlyBatchQueries) {
  StartBlockingComputation(Priority::kBatch);
  const auto waiting = QueueComputations(50, Priority::kBatch, hours(1));
  AdmissionTicket batch_ticket(admission_, Priority::kBatch, loop_.GetTime() + hours(2));
  const auto batch_admission = batch_ticket.AdmitQuery();
  EXPECT_TRUE(batch_admission.IsRunning());
  EXPECT_EQ(admission_.GetLoad(), Duration::zero());

  ReleaseBlockingComputation();
  WaitForTask(batch_admission);
}

TEST_F(ComputationOffloaderTest, OnlyWaitingInteractiveComputationsCountAsLoad) {
  StartBlockingComputation(Priority::kInteractive);
  EXPECT_EQ(admission_.GetLoad(), Duration::zero());
  auto waiting = QueueComputations(50, Priority::kInteractive, hours(1));
  EXPECT_NEAR(ToMilliseconds(admission_.GetLoad()), 50, 0.1);
  waiting.clear();
  EXPECT_EQ(admission_.GetLoad(), Duration::zero());
}

TEST_F(ComputationOffloaderTest, TheRepetitionOfAScanInADeniedRegionIsLong) {
  ShardTask task{.lists = std::vector<ListId>(1000), .limit = 20'000};
  EXPECT_LE(EstimateTaskTime(task), kMaxInlineTime);
  task.estimates_errors = true;
  EXPECT_GT(EstimateTaskTime(task), kMaxInlineTime);
}

}  // namespace
}  // namespace flashvec
