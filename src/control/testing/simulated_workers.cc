#include "control/testing/simulated_workers.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>
#include <vector>

#include "control/scheduling/stage_schedule.h"
#include "control/testing/fake_tasks.h"
#include "util/random.h"

namespace flashvec {
namespace {

constexpr Duration kTimeStep = std::chrono::milliseconds(100);

struct SimulatedThread {
  std::optional<pb::Assignment> assignment;
  TimePoint start_time;
  TimePoint end_time;
  TimePoint loss_time;
  TimePoint next_heartbeat_time;
};

}  // namespace

absl::StatusOr<v1::BuildStage> SimulateStage(std::span<const double> task_seconds,
                                             const SimulatedWorkers& workers) {
  const BuildControlOptions options;
  const Duration heartbeat_interval = options.task_lease / kHeartbeatsPerLease;
  StageSchedule schedule(options, "stage", CreateFakeTasks(task_seconds.size()), {});
  std::vector<SimulatedThread> threads(workers.thread_count);
  Random random(workers.seed);
  uint64_t session_id = 0;
  TimePoint now;

  const auto advance_attempt = [&](SimulatedThread& thread) {
    const uint64_t attempt_id = thread.assignment->attempt_id();
    const double seconds = ToSeconds(now - thread.start_time);
    if (!schedule.attempts().contains(attempt_id)) {
      thread.assignment.reset();
    } else if (now < thread.loss_time && now >= thread.end_time) {
      pb::AttemptReport report = CreateFakeReport(*std::exchange(thread.assignment, {}));
      report.set_cpu_seconds(ToSeconds(thread.end_time - thread.start_time));
      schedule.EndAttempt(report, now);
    } else if (now < thread.loss_time) {
      schedule.RenewLease(attempt_id, seconds, now);
    }
    thread.next_heartbeat_time = now + heartbeat_interval;
  };
  const auto start_attempt = [&](SimulatedThread& thread) {
    thread.assignment = schedule.StartAttempt({.session_id = ++session_id}, now);
    if (!thread.assignment) return false;
    const double seconds = task_seconds[thread.assignment->task().id().index()] *
                           std::exp(0.2 * random.NextGaussian());
    const double loss_seconds =
        -60 * std::log1p(-random.NextUniform()) / workers.loss_share_per_minute;
    thread.start_time = now;
    thread.end_time = now + FromSeconds(seconds);
    thread.loss_time = loss_seconds < seconds ? now + FromSeconds(loss_seconds) : TimePoint::max();
    thread.next_heartbeat_time = now + heartbeat_interval;
    return true;
  };

  for (; !schedule.IsFinished(); now += kTimeStep) {
    for (SimulatedThread& thread : threads) {
      if (thread.assignment && now >= std::min(thread.end_time, thread.next_heartbeat_time)) {
        advance_attempt(thread);
      }
    }
    schedule.AdvanceTime(now);
    for (SimulatedThread& thread : threads) {
      if (!thread.assignment && !start_attempt(thread)) break;
    }
  }
  if (!schedule.failure().ok()) return schedule.failure();
  v1::BuildStage statistics = schedule.TakeUpdate().statistics;
  statistics.set_elapsed_seconds(ToSeconds(now - TimePoint()));
  return statistics;
}

}  // namespace flashvec
