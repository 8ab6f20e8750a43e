#include "control/scheduling/task_dispatcher.h"

#include <atomic>
#include <future>
#include <set>

#include "build/task/build_error.h"
#include "control/testing/fake_tasks.h"
#include "util/testing/status_assertions.h"
#include "util/testing/wait_until.h"

namespace flashvec {
namespace {

// No lease expires and no quarantine ends during a test.
constexpr BuildControlOptions kOptions = {.task_lease = std::chrono::hours(1),
                                          .min_straggler_delay = std::chrono::hours(1),
                                          .retry_delay = {},
                                          .quarantine_duration = std::chrono::hours(1)};

pb::WorkerIdentity CreateWorker(uint64_t session_id, const std::string& id) {
  pb::WorkerIdentity worker;
  worker.set_session_id(session_id);
  worker.set_id(id);
  return worker;
}

// Runs a stage on its own thread. The constructor returns once workers can get its tasks.
class BackgroundStage {
 public:
  BackgroundStage(TaskDispatcher& dispatcher, const std::string& prefix, size_t task_count,
                  StageShare share = {})
      : BackgroundStage(dispatcher, prefix, CreateFakeTasks(task_count), share) {}

  BackgroundStage(TaskDispatcher& dispatcher, const std::string& prefix,
                  const std::vector<pb::Task>& tasks, StageShare share = {})
      : thread_([=, this, &dispatcher](const std::stop_token& stop_token) {
          StageSchedule schedule(kOptions, prefix, tasks, {}, share);
          status_ = dispatcher.RunStage(std::move(schedule), stop_token, [&](StageUpdate update) {
            std::ranges::move(update.results, std::back_inserter(results_));
            has_started_ = true;
            return absl::OkStatus();
          });
        }) {
    EXPECT_TRUE(WaitUntil([&] { return has_started_.load(); }));
  }

  absl::StatusOr<size_t> WaitForResultCount() {
    thread_.join();
    RETURN_IF_ERROR(status_);
    return results_.size();
  }

 private:
  std::atomic<bool> has_started_ = false;
  absl::Status status_;
  std::vector<pb::TaskResult> results_;
  std::jthread thread_;
};

class TaskDispatcherTest : public testing::Test {
 protected:
  std::future<pb::AcquireTaskResponse> StartPoll(const pb::WorkerIdentity& worker,
                                                 bool is_auxiliary = false) {
    auto promise = std::make_shared<std::promise<pb::AcquireTaskResponse>>();
    last_poll_id_ = dispatcher_.StartPoll(
        worker,
        [promise](pb::AcquireTaskResponse response) { promise->set_value(std::move(response)); },
        is_auxiliary);
    return promise->get_future();
  }

  pb::Assignment AcquireTask(const pb::WorkerIdentity& worker) {
    return StartPoll(worker).get().assignment();
  }

  bool IsRevoked(const pb::WorkerIdentity& worker, const pb::Assignment& assignment) {
    pb::HeartbeatRequest request;
    *request.mutable_worker() = worker;
    request.add_attempts()->set_attempt_id(assignment.attempt_id());
    return !dispatcher_.HandleHeartbeat(request).revoked_attempt_ids().empty();
  }

  TaskDispatcher dispatcher_{kOptions};
  uint64_t last_poll_id_ = 0;
};

TEST_F(TaskDispatcherTest, IgnoresDuplicateReportsAndSeparatesWorkersWithOneId) {
  BackgroundStage stage(dispatcher_, "stage", 2);
  const pb::Assignment first = AcquireTask(CreateWorker(1, "clone"));
  const pb::Assignment second = AcquireTask(CreateWorker(2, "clone"));
  EXPECT_EQ(dispatcher_.ListWorkers().size(), 2);
  for (const auto& assignment : {first, first, second, second}) {
    dispatcher_.HandleReport(CreateFakeReport(assignment));
  }
  EXPECT_EQ(stage.WaitForResultCount().value(), 2);
}

TEST(CrashingTaskTest, FailsItsStageAfterAFewWorkers) {
  constexpr BuildControlOptions kShortLease = {.task_lease = std::chrono::milliseconds(100)};
  TaskDispatcher dispatcher(kShortLease);
  pb::HeartbeatRequest heartbeat;
  *heartbeat.mutable_worker() = CreateWorker(UINT64_MAX, "survivor");
  dispatcher.HandleHeartbeat(heartbeat);
  // Each other worker polls once, and is then silent.
  uint64_t session_id = 0;
  const auto start_worker = [&](const StageUpdate&) {
    dispatcher.HandleHeartbeat(heartbeat);
    dispatcher.StartPoll(CreateWorker(++session_id, "worker"), [](const auto&) {}, false);
    return absl::OkStatus();
  };
  EXPECT_THAT(dispatcher.RunStage({kShortLease, "stage", CreateFakeTasks(1), {}}, {}, start_worker),
              IsError(absl::StatusCode::kAborted, "workers died while they ran task 0"));
}

TEST_F(TaskDispatcherTest, LargeTaskWaitsForIdleThreadsOfOneWorkerAndKeepsThemIdle) {
  std::vector<pb::Task> tasks = CreateFakeTasks(2);
  tasks[0].set_extra_thread_count(1);
  BackgroundStage stage(dispatcher_, "stage", tasks);
  const pb::WorkerIdentity small_worker = CreateWorker(1, "small");
  pb::WorkerIdentity large_worker = CreateWorker(2, "large");
  large_worker.set_thread_count(2);

  const pb::Assignment small_assignment = AcquireTask(small_worker);
  EXPECT_EQ(small_assignment.task().id().index(), 1);
  dispatcher_.HandleReport(CreateFakeReport(small_assignment));
  auto small_poll = StartPoll(small_worker);
  auto first_poll = StartPoll(large_worker);
  auto second_poll = StartPoll(large_worker);
  const pb::Assignment large_assignment = first_poll.get().assignment();
  ASSERT_TRUE(large_assignment.has_task());
  EXPECT_FALSE(small_poll.get().has_assignment());
  EXPECT_EQ(dispatcher_.GetMaxThreadCount(), 2);

  second_poll.wait();
  const BackgroundStage other_stage(dispatcher_, "other", 1);
  EXPECT_FALSE(AcquireTask(large_worker).has_task());
  dispatcher_.HandleReport(CreateFakeReport(large_assignment));
  EXPECT_TRUE(AcquireTask(large_worker).has_task());
}

TEST_F(TaskDispatcherTest, StoppedStageRevokesItsAttempts) {
  std::optional<BackgroundStage> stage(std::in_place, dispatcher_, "stage", 1);
  const pb::WorkerIdentity worker = CreateWorker(1, "worker");
  const pb::Assignment assignment = AcquireTask(worker);
  EXPECT_FALSE(IsRevoked(worker, assignment));
  stage.reset();
  EXPECT_TRUE(IsRevoked(worker, assignment));
}

TEST_F(TaskDispatcherTest, QuarantinesFailingWorkerWithoutFailingTheStage) {
  BackgroundStage stage(dispatcher_, "stage", 5);
  const pb::WorkerIdentity faulty = CreateWorker(1, "faulty");
  const pb::WorkerIdentity healthy = CreateWorker(2, "healthy");
  const pb::Assignment running = AcquireTask(healthy);
  std::set<uint32_t> failed_tasks;
  for (int failure = 0; failure < 3; ++failure) {
    const pb::Assignment assignment = AcquireTask(faulty);
    failed_tasks.insert(assignment.task().id().index());
    dispatcher_.HandleReport(CreateFakeReport(assignment, absl::NotFoundError("no such mount")));
  }
  EXPECT_EQ(failed_tasks.size(), 3);
  EXPECT_EQ(dispatcher_.ListWorkers()[0].state(), v1::WORKER_STATE_QUARANTINED);
  EXPECT_EQ(dispatcher_.ListWorkers()[0].last_error(), "no such mount");

  auto quarantined_poll = StartPoll(faulty);
  dispatcher_.HandleReport(CreateFakeReport(running));
  for (int task = 0; task < 4; ++task) {
    dispatcher_.HandleReport(CreateFakeReport(AcquireTask(healthy)));
  }
  EXPECT_EQ(stage.WaitForResultCount().value(), 5);
  dispatcher_.Stop();
  EXPECT_FALSE(quarantined_poll.get().has_assignment());
}

TEST_F(TaskDispatcherTest, QuarantineCoversOtherBuildsOnlyAfterAnotherWorkerHasSucceeded) {
  const BackgroundStage failing_stage(dispatcher_, "failing", 10);
  const pb::WorkerIdentity worker = CreateWorker(1, "worker");
  const pb::Assignment other_attempt = AcquireTask(CreateWorker(2, "other"));
  for (int failure = 0; failure < 3; ++failure) {
    dispatcher_.HandleReport(
        CreateFakeReport(AcquireTask(worker), absl::UnavailableError("HTTP 403")));
  }
  const BackgroundStage healthy_stage(dispatcher_, "healthy", 10);
  for (int task = 0; task < 3; ++task) {
    ASSERT_THAT(AcquireTask(worker).attempt_prefix(), testing::StartsWith("healthy"));
  }

  dispatcher_.HandleReport(CreateFakeReport(other_attempt));
  auto poll = StartPoll(worker);
  dispatcher_.Stop();
  EXPECT_FALSE(poll.get().has_assignment());
}

TEST_F(TaskDispatcherTest, SharesWorkersEquallyBetweenBuilds) {
  const BackgroundStage large(dispatcher_, "large", 1000);
  const BackgroundStage small(dispatcher_, "small", 10);
  int small_count = 0;
  for (uint64_t session_id = 0; session_id < 10; ++session_id) {
    small_count += AcquireTask(CreateWorker(session_id, "worker")).attempt_prefix()[0] == 's';
  }
  EXPECT_EQ(small_count, 5);
}

TEST_F(TaskDispatcherTest, SharesWorkersInProportionToPriorities) {
  const BackgroundStage low(dispatcher_, "low", 100, {.priority = 10});
  const BackgroundStage high(dispatcher_, "high", 100, {.priority = 30});
  int high_count = 0;
  for (uint64_t session_id = 0; session_id < 20; ++session_id) {
    high_count += AcquireTask(CreateWorker(session_id, "worker")).attempt_prefix()[0] == 'h';
  }
  EXPECT_EQ(high_count, 15);
}

TEST_F(TaskDispatcherTest, AuxiliaryThreadRunsOnlyASmallBuildBesideALargerOne) {
  const auto acquire_auxiliary_task = [&](const pb::WorkerIdentity& worker) {
    auto response = StartPoll(worker, /*is_auxiliary=*/true);
    dispatcher_.CancelPoll(last_poll_id_);
    return response.get().assignment();
  };
  const pb::WorkerIdentity busy_worker = CreateWorker(1, "busy");
  const BackgroundStage large(dispatcher_, "large", 10, {.vector_bytes = uint64_t{1} << 40});
  ASSERT_TRUE(AcquireTask(busy_worker).has_task());
  const BackgroundStage medium(dispatcher_, "medium", 10, {.vector_bytes = 1 << 30});
  EXPECT_FALSE(acquire_auxiliary_task(busy_worker).has_task());

  BackgroundStage small(dispatcher_, "small", 1, {.vector_bytes = 1 << 20});
  EXPECT_FALSE(acquire_auxiliary_task(CreateWorker(2, "idle")).has_task());
  const pb::Assignment assignment = acquire_auxiliary_task(busy_worker);
  ASSERT_THAT(assignment.attempt_prefix(), testing::StartsWith("small"));
  dispatcher_.HandleReport(CreateFakeReport(assignment));
  EXPECT_EQ(small.WaitForResultCount().value_or(0), 1);
}

TEST_F(TaskDispatcherTest, ListsWorkerAsDownAfterDisconnectUntilItIsReplaced) {
  auto poll = StartPoll(CreateWorker(1, "worker"));
  EXPECT_EQ(dispatcher_.ListWorkers()[0].state(), v1::WORKER_STATE_IDLE);
  dispatcher_.CancelPoll(last_poll_id_);
  EXPECT_FALSE(poll.get().has_assignment());
  EXPECT_EQ(dispatcher_.ListWorkers()[0].state(), v1::WORKER_STATE_DOWN);

  StartPoll(CreateWorker(2, "worker"));
  ASSERT_EQ(dispatcher_.ListWorkers().size(), 1);
  EXPECT_EQ(dispatcher_.ListWorkers()[0].state(), v1::WORKER_STATE_IDLE);
}

TEST_F(TaskDispatcherTest, RetryDoesNotWaitForAWorkerThatIsBlockedInARevokedAttempt) {
  const pb::WorkerIdentity blocked_worker = CreateWorker(1, "blocked");
  const pb::WorkerIdentity other_worker = CreateWorker(2, "other");
  std::optional<BackgroundStage> stage(std::in_place, dispatcher_, "first", 1);
  const pb::Assignment blocked_attempt = AcquireTask(blocked_worker);
  stage.emplace(dispatcher_, "second", 1);
  for (int heartbeat = 0; heartbeat < 2; ++heartbeat) {
    ASSERT_TRUE(IsRevoked(blocked_worker, blocked_attempt));
  }
  dispatcher_.HandleReport(
      CreateFakeReport(AcquireTask(other_worker), absl::UnavailableError("HTTP 500")));
  EXPECT_TRUE(AcquireTask(other_worker).has_task());
  EXPECT_EQ(dispatcher_.ListWorkers()[0].state(), v1::WORKER_STATE_BUSY);
}

TEST_F(TaskDispatcherTest, RetryDoesNotWaitForAWorkerWithTooFewThreads) {
  std::vector<pb::Task> tasks = CreateFakeTasks(1);
  tasks[0].set_extra_thread_count(1);
  const BackgroundStage stage(dispatcher_, "stage", tasks);
  StartPoll(CreateWorker(1, "small"));
  pb::WorkerIdentity large_worker = CreateWorker(2, "large");
  large_worker.set_thread_count(2);
  auto first_poll = StartPoll(large_worker);
  auto second_poll = StartPoll(large_worker);
  dispatcher_.HandleReport(
      CreateFakeReport(first_poll.get().assignment(), absl::NotFoundError("no such file")));
  StartPoll(large_worker);
  EXPECT_TRUE(second_poll.get().has_assignment());
}

TEST_F(TaskDispatcherTest, WorkerConfirmsItsOwnPermanentErrorOnlyIfNoOtherWorkerAcceptsTasks) {
  const BackgroundStage stage(dispatcher_, "stage", 3);
  const pb::WorkerIdentity faulty_worker = CreateWorker(1, "faulty");
  const pb::WorkerIdentity other_worker = CreateWorker(2, "other");
  const pb::Assignment other_attempt = AcquireTask(other_worker);
  const pb::Assignment failing_attempt = AcquireTask(faulty_worker);
  const pb::Assignment succeeding_attempt = AcquireTask(faulty_worker);
  dispatcher_.HandleReport(CreateFakeReport(failing_attempt, absl::NotFoundError("no such mount")));
  dispatcher_.HandleReport(CreateFakeReport(succeeding_attempt));
  EXPECT_FALSE(AcquireTask(faulty_worker).has_task());

  dispatcher_.HandleReport(CreateFakeReport(other_attempt));
  pb::HeartbeatRequest refusal;
  *refusal.mutable_worker() = other_worker;
  refusal.mutable_worker()->set_error("the store is not mounted");
  dispatcher_.HandleHeartbeat(refusal);
  EXPECT_TRUE(AcquireTask(faulty_worker).has_task());
}

TEST_F(TaskDispatcherTest, MissingInputFailsAStageOnlyIfEveryWorkerLacksIt) {
  const absl::Status missing = absl::NotFoundError("/mnt/a: no such file or directory");
  const absl::Status deleted = MakeChangedInputError("/mnt/a", /*is_deleted=*/true);
  const pb::WorkerIdentity last_worker = CreateWorker(100, "last");
  pb::HeartbeatRequest heartbeat;
  *heartbeat.mutable_worker() = last_worker;
  dispatcher_.HandleHeartbeat(heartbeat);
  for (const absl::Status& last_status : {missing, absl::OkStatus()}) {
    BackgroundStage stage(dispatcher_, "stage", 1);
    for (uint64_t session_id = 1; session_id < kOptions.max_task_failures; ++session_id) {
      const pb::Assignment assignment = AcquireTask(CreateWorker(session_id, "unmounted"));
      ASSERT_TRUE(assignment.has_task());
      dispatcher_.HandleReport(CreateFakeReport(assignment, session_id < 4 ? deleted : missing));
    }
    dispatcher_.HandleReport(CreateFakeReport(AcquireTask(last_worker), last_status));
    EXPECT_EQ(stage.WaitForResultCount().status().code(), last_status.code());
  }
}

TEST_F(TaskDispatcherTest, MissingInputFailsAStageWhenTheLastOtherWorkerStopsAcceptingTasks) {
  pb::HeartbeatRequest heartbeat;
  *heartbeat.mutable_worker() = CreateWorker(100, "last");
  dispatcher_.HandleHeartbeat(heartbeat);
  BackgroundStage stage(dispatcher_, "stage", 1);
  for (const uint64_t session_id : {1, 2}) {
    dispatcher_.HandleReport(CreateFakeReport(AcquireTask(CreateWorker(session_id, "worker")),
                                              absl::NotFoundError("no such file")));
  }
  heartbeat.mutable_worker()->set_error("the store is not mounted");
  dispatcher_.HandleHeartbeat(heartbeat);
  EXPECT_THAT(stage.WaitForResultCount(), IsError(absl::StatusCode::kNotFound, "no such file"));
}

TEST_F(TaskDispatcherTest, SmallTasksOfAnotherBuildDoNotStarveALargeTask) {
  pb::WorkerIdentity worker = CreateWorker(1, "worker");
  worker.set_thread_count(2);
  const BackgroundStage small_stage(dispatcher_, "small", 1000);
  const pb::Assignment first_attempt = AcquireTask(worker);
  const pb::Assignment second_attempt = AcquireTask(worker);
  std::vector<pb::Task> tasks = CreateFakeTasks(2);
  for (pb::Task& task : tasks) task.set_extra_thread_count(1);
  const BackgroundStage large_stage(dispatcher_, "large", tasks);

  dispatcher_.HandleReport(CreateFakeReport(first_attempt));
  auto first_poll = StartPoll(worker);
  dispatcher_.HandleReport(CreateFakeReport(second_attempt));
  auto second_poll = StartPoll(worker);
  const pb::Assignment large_attempt = first_poll.get().assignment();
  ASSERT_THAT(large_attempt.attempt_prefix(), testing::StartsWith("large"));
  dispatcher_.HandleReport(CreateFakeReport(large_attempt));
  EXPECT_THAT(second_poll.get().assignment().attempt_prefix(), testing::StartsWith("small"));
}

}  // namespace
}  // namespace flashvec
