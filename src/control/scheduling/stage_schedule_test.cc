#include "control/scheduling/stage_schedule.h"

#include "build/task/build_error.h"
#include "control/testing/fake_tasks.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using absl::StatusCode;
using std::chrono::seconds;
using Outcome = StageSchedule::Outcome;

class StageScheduleTest : public testing::Test {
 protected:
  void CreateSchedule(size_t task_count, FinishedTaskCounts earlier_stages = {}) {
    schedule_.emplace(BuildControlOptions{}, "stage", CreateFakeTasks(task_count), v1::BuildStage(),
                      StageShare(), earlier_stages);
  }

  // Returns the number of attempts whose leases expire before the schedule fails.
  int ExpireAttemptsUntilFailure(bool do_workers_die, int deaths_per_attempt = 1,
                                 bool has_other_worker = true) {
    int count = 0;
    for (; StartAttempt(); ++count) {
      AdvanceTime(seconds(11));
      schedule_->DetectCrashingTasks([=](uint64_t) { return do_workers_die; },
                                     do_workers_die ? deaths_per_attempt * (count + 1) : 0,
                                     has_other_worker ? TimePoint::min() : now_);
    }
    return count;
  }

  // Each call comes from a new worker.
  std::optional<pb::Assignment> StartAttempt() {
    return schedule_->StartAttempt({.session_id = next_session_id_++}, now_);
  }

  Outcome EndAttempt(const pb::Assignment& assignment, const absl::Status& status = {}) {
    return schedule_->EndAttempt(CreateFakeReport(assignment, status), now_);
  }

  void AdvanceTime(Duration duration) { schedule_->AdvanceTime(now_ += duration); }

  // Every running attempt sends a heartbeat each second and uses `cpu_share` of a CPU.
  void RunWithHeartbeats(int second_count, double cpu_share) {
    for (int second = 0; second < second_count; ++second) {
      AdvanceTime(seconds(1));
      for (const auto& [attempt_id, attempt] : schedule_->attempts()) {
        schedule_->RenewLease(attempt_id, attempt.cpu_seconds + cpu_share, now_);
      }
    }
    AdvanceTime({});
  }

  std::optional<StageSchedule> schedule_;
  TimePoint now_;
  uint64_t next_session_id_ = 1;
};

TEST_F(StageScheduleTest, AssignsEachTaskOnceUnderItsOwnPrefix) {
  CreateSchedule(2);
  const pb::Assignment first = StartAttempt().value();
  const pb::Assignment second = StartAttempt().value();
  EXPECT_FALSE(StartAttempt());
  EXPECT_THAT(first.attempt_prefix(), testing::StartsWith("stage/0-"));
  EXPECT_THAT(second.attempt_prefix(), testing::StartsWith("stage/1-"));

  EXPECT_EQ(EndAttempt(second), Outcome::kSucceeded);
  EXPECT_FALSE(schedule_->IsFinished());
  EXPECT_EQ(EndAttempt(first), Outcome::kSucceeded);
  EXPECT_TRUE(schedule_->IsFinished());
  EXPECT_EQ(schedule_->TakeUpdate().results.size(), 2);
  EXPECT_EQ(schedule_->TakeUpdate().results.size(), 0);
}

TEST_F(StageScheduleTest, ExpiredLeaseRevokesTheAttemptAndReassignsItsTask) {
  CreateSchedule(1);
  const pb::Assignment lost = StartAttempt().value();
  RunWithHeartbeats(30, 1);
  EXPECT_TRUE(schedule_->attempts().contains(lost.attempt_id()));
  AdvanceTime(seconds(11));
  EXPECT_FALSE(schedule_->attempts().contains(lost.attempt_id()));

  EXPECT_NE(StartAttempt().value().attempt_prefix(), lost.attempt_prefix());
  const v1::BuildStage statistics = schedule_->TakeUpdate().statistics;
  EXPECT_EQ(statistics.lost_attempt_count(), 1);
  EXPECT_EQ(statistics.wasted_cpu_seconds(), 30);
}

TEST_F(StageScheduleTest, SilentAttemptGetsBackupOnAnotherWorkerAndFirstReportWins) {
  CreateSchedule(1);
  const pb::Assignment original = schedule_->StartAttempt({.session_id = 100}, now_).value();
  AdvanceTime(seconds(4));
  EXPECT_FALSE(schedule_->StartAttempt({.session_id = 100}, now_));
  const pb::Assignment backup = StartAttempt().value();
  AdvanceTime(seconds(1));
  EXPECT_FALSE(StartAttempt());

  EXPECT_EQ(EndAttempt(original), Outcome::kSucceeded);
  EXPECT_FALSE(schedule_->attempts().contains(backup.attempt_id()));
  const StageUpdate update = schedule_->TakeUpdate();
  ASSERT_EQ(update.results.size(), 1);
  EXPECT_THAT(update.results[0].summary().key(), testing::StartsWith(original.attempt_prefix()));
  EXPECT_EQ(update.statistics.backup_attempt_count(), 1);
}

TEST_F(StageScheduleTest, LongAttemptGetsBackupOnlyIfItIsNotComputing) {
  CreateSchedule(2);
  const pb::Assignment short_attempt = StartAttempt().value();
  ASSERT_TRUE(StartAttempt());
  // The machines are oversubscribed.
  RunWithHeartbeats(1, 0.25);
  pb::AttemptReport report = CreateFakeReport(short_attempt);
  report.set_cpu_seconds(0.25);
  schedule_->EndAttempt(report, now_);

  RunWithHeartbeats(100, 0.25);
  EXPECT_FALSE(StartAttempt());
  RunWithHeartbeats(5, 0);
  EXPECT_TRUE(StartAttempt());
}

TEST_F(StageScheduleTest, LimitsBackupsWhenEveryAttemptIsSlow) {
  CreateSchedule(100);
  while (StartAttempt()) {
  }
  RunWithHeartbeats(60, 0);
  for (int round = 0; round < 3; ++round) {
    while (StartAttempt()) {
    }
    RunWithHeartbeats(1, 0);
  }
  EXPECT_EQ(schedule_->TakeUpdate().statistics.backup_attempt_count(), 5);
}

TEST_F(StageScheduleTest, RetriesWithBackoffAndThenFailsWithTheCause) {
  CreateSchedule(1);
  for (uint32_t failure = 0; failure < BuildControlOptions().max_task_failures; ++failure) {
    ASSERT_OK(schedule_->failure());
    EXPECT_EQ(EndAttempt(StartAttempt().value(), absl::UnavailableError("store is down")),
              Outcome::kFailed);
    EXPECT_FALSE(StartAttempt());
    AdvanceTime(seconds(30));
    EXPECT_FALSE(schedule_->StartAttempt(
        {.session_id = 100, .allows_retry = [](const FailedTask&) { return false; }}, now_));
  }
  EXPECT_THAT(schedule_->failure(), IsError(StatusCode::kUnavailable, "8 times: store is down"));
}

TEST_F(StageScheduleTest, BadInputFailsOnItsSecondAttemptWithoutDelay) {
  CreateSchedule(50);
  const absl::Status error = absl::InvalidArgumentError("row 7 is not finite");
  EndAttempt(StartAttempt().value(), error);
  EndAttempt(StartAttempt().value(), error);
  EXPECT_EQ(schedule_->failure(), error);
  EXPECT_FALSE(StartAttempt());
}

TEST_F(StageScheduleTest, TaskThatKeepsLosingItsWorkerFails) {
  CreateSchedule(1);
  while (StartAttempt()) AdvanceTime(seconds(11));
  EXPECT_THAT(schedule_->failure(), IsError(StatusCode::kAborted, "lost its worker 25 times"));
}

TEST_F(StageScheduleTest, TaskThatKillsItsWorkersFailsAfterFour) {
  CreateSchedule(1, {.task_count = 100, .attempt_count = 100});
  EXPECT_EQ(ExpireAttemptsUntilFailure(/*do_workers_die=*/true), 4);
  EXPECT_THAT(schedule_->failure(), IsError(StatusCode::kAborted, "4 workers died"));
}

TEST_F(StageScheduleTest, TaskMayLoseMoreWorkersIfTheyReturnOrAreOftenPreempted) {
  CreateSchedule(1);
  EXPECT_EQ(ExpireAttemptsUntilFailure(/*do_workers_die=*/false), 25);
  CreateSchedule(1, {.task_count = 97, .attempt_count = 100});
  EXPECT_EQ(ExpireAttemptsUntilFailure(/*do_workers_die=*/true), 7);
  CreateSchedule(1, {.task_count = 50, .attempt_count = 100});
  EXPECT_EQ(ExpireAttemptsUntilFailure(/*do_workers_die=*/true), 25);
}

TEST_F(StageScheduleTest, AWaveOfPreemptionsAfterACalmPeriodIsNoCrash) {
  CreateSchedule(1, {.task_count = 100, .attempt_count = 100});
  schedule_->DetectCrashingTasks([](uint64_t) { return false; }, /*down_worker_count=*/0, now_);
  EXPECT_EQ(ExpireAttemptsUntilFailure(/*do_workers_die=*/true, /*deaths_per_attempt=*/2), 25);
}

TEST_F(StageScheduleTest, PreemptionsOfTheOnlyWorkerAreNoCrash) {
  CreateSchedule(1, {.task_count = 100, .attempt_count = 100});
  EXPECT_EQ(ExpireAttemptsUntilFailure(/*do_workers_die=*/true, /*deaths_per_attempt=*/1,
                                       /*has_other_worker=*/false),
            25);
}

TEST_F(StageScheduleTest, WorkerShutdownReassignsAtOnce) {
  CreateSchedule(1);
  EXPECT_EQ(EndAttempt(StartAttempt().value(), absl::CancelledError()), Outcome::kNotWorkerFault);
  EXPECT_TRUE(StartAttempt());
}

TEST_F(StageScheduleTest, DamagedInputEndsOnlyItsOwnTask) {
  CreateSchedule(2);
  EndAttempt(StartAttempt().value(), AttributeDataLoss(absl::DataLossError("bad checksum"), {}));
  EndAttempt(StartAttempt().value());
  EXPECT_TRUE(schedule_->IsFinished());
  EXPECT_OK(schedule_->failure());
  const StageUpdate update = schedule_->TakeUpdate();
  EXPECT_EQ(update.results.size(), 1);
  EXPECT_EQ(update.damage_errors.size(), 1);
}

TEST_F(StageScheduleTest, RejectsResultOfAnotherAttempt) {
  CreateSchedule(2);
  pb::AttemptReport report = CreateFakeReport(StartAttempt().value());
  *report.mutable_result() = CreateFakeReport(StartAttempt().value()).result();
  EXPECT_EQ(schedule_->EndAttempt(report, now_), Outcome::kFailed);
  EXPECT_EQ(schedule_->TakeUpdate().results.size(), 0);
}

TEST_F(StageScheduleTest, ThrottlingFailsTheStageOnlyAfterAnHourWithoutAFinishedTask) {
  const absl::Status error = absl::UnavailableError("AWS Error SLOW_DOWN during PutObject");
  const auto throttle_attempts = [&](int minute_count) {
    for (int minute = 0; minute < minute_count; ++minute) {
      ASSERT_OK(schedule_->failure());
      ASSERT_EQ(EndAttempt(StartAttempt().value(), error), Outcome::kNotWorkerFault);
      AdvanceTime(seconds(60));
    }
  };
  CreateSchedule(2);
  throttle_attempts(59);
  EndAttempt(StartAttempt().value());
  throttle_attempts(61);
  EXPECT_THAT(schedule_->failure(), IsError(StatusCode::kUnavailable, "for 60 minutes"));
}

}  // namespace
}  // namespace flashvec
