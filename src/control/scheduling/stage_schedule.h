// The attempts of one stage's tasks: leases, retries and backups. It does no I/O and reads no
// clock, so tests can drive it through any timing.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "control/scheduling/build_options.h"
#include "control/scheduling/retry_policy.h"
#include "control/scheduling/stage_share.h"
#include "flashvec/internal/worker_service.pb.h"
#include "flashvec/v1/build_service.pb.h"
#include "util/clock.h"

namespace flashvec {

inline constexpr int kHeartbeatsPerLease = 10;
inline constexpr uint32_t kNoAssignableTask = std::numeric_limits<uint32_t>::max();
// S3 scales a prefix within minutes. A store that allows no progress for this long is down.
inline constexpr std::chrono::minutes kThrottlingTimeout(60);

// What has happened since the previous StageSchedule::TakeUpdate.
struct StageUpdate {
  // The winning results. No task has two.
  std::vector<pb::TaskResult> results;
  // Errors that ClassifyBuildError maps to kRecompute. Their tasks do not run again in this
  // schedule, and the other tasks continue.
  std::vector<absl::Status> damage_errors;
  // Cumulative.
  v1::BuildStage statistics;
};

// Of the finished tasks of a build. The excess of attempts shows how unreliable its workers are.
struct FinishedTaskCounts {
  uint64_t task_count = 0;
  uint64_t attempt_count = 0;
};

// The delay before the next try after `failure_count` >= 1 errors.
Duration GetRetryDelay(const BuildControlOptions& options, uint32_t failure_count);

// An attempt can win only while it holds its lease. It loses the lease when its heartbeats stop,
// when another attempt of its task wins, or when the schedule ends. Not thread-safe.
class StageSchedule {
 public:
  struct Attempt {
    size_t task_index = 0;
    uint64_t session_id = 0;
    uint32_t extra_thread_count = 0;
    std::string prefix;
    TimePoint start_time;
    TimePoint heartbeat_time;
    double cpu_seconds = 0;
  };

  // A worker that asks for a task.
  struct Candidate {
    uint64_t session_id = 0;
    uint32_t idle_thread_count = 1;
    // Whether it may get a task that has failed before.
    std::function<bool(const FailedTask&)> allows_retry = [](const FailedTask&) { return true; };
  };

  enum class Outcome { kSucceeded, kFailed, kNotWorkerFault };

  // Attempts write below `stage_prefix`. The counters continue from `statistics`.
  StageSchedule(const BuildControlOptions& options, std::string stage_prefix,
                std::vector<pb::Task> tasks, v1::BuildStage statistics, StageShare share = {},
                FinishedTaskCounts earlier_stages = {});

  // StartAttempt returns nullopt for a worker with fewer idle threads. kNoAssignableTask if it does
  // so for every worker.
  uint32_t GetMinThreadCount() const;

  // Assigns a task without a running attempt, or else a backup of a straggler on another worker.
  std::optional<pb::Assignment> StartAttempt(const Candidate& worker, TimePoint now);

  // Whether StartAttempt would give `worker` a task without a running attempt.
  bool HasPendingTask(const Candidate& worker) const;

  // Fails the schedule if workers have repeatedly found a task's input missing, and
  // `has_untried_worker` is false for it.
  void ConfirmMissingInputs(absl::FunctionRef<bool(const FailedTask&)> has_untried_worker);

  // Fails the schedule if more workers have died during one task than preemption explains.
  // The last two arguments are those of WorkerRegistry.
  void DetectCrashingTasks(absl::FunctionRef<bool(uint64_t session_id)> is_worker_down,
                           uint64_t down_worker_count, TimePoint oldest_live_worker_time);

  // In these two, the attempt must be in `attempts()`.
  void RenewLease(uint64_t attempt_id, double cpu_seconds, TimePoint now);
  Outcome EndAttempt(const pb::AttemptReport& report, TimePoint now);

  // Expires leases, releases delayed retries and finds stragglers.
  void AdvanceTime(TimePoint now);

  void RevokeAllAttempts(TimePoint now);

  // True once every task has a result or a damaged input, or `failure()` is not OK.
  bool IsFinished() const { return unfinished_task_count_ == 0 || !failure_.ok(); }
  const std::string& stage_prefix() const { return stage_prefix_; }
  const StageShare& share() const { return share_; }
  const absl::Status& failure() const { return failure_; }
  const absl::flat_hash_map<uint64_t, Attempt>& attempts() const { return attempts_; }

  StageUpdate TakeUpdate();

 private:
  struct TaskState {
    pb::Task task;
    std::vector<uint64_t> attempt_ids;
    uint32_t failure_count = 0;
    std::vector<uint64_t> permanent_failure_sessions;
    uint32_t attempt_count = 0;
    uint32_t loss_count = 0;
    uint32_t throttled_count = 0;
    // Of the earliest attempt whose lease has expired.
    TimePoint first_expired_start_time = TimePoint::max();
  };

  uint32_t GetThreadCount(size_t task_index) const;
  FailedTask DescribeFailures(size_t task_index) const;
  bool CanRunTask(const Candidate& worker, size_t task_index) const;
  std::optional<size_t> TakePendingTask(const Candidate& worker);
  std::optional<size_t> TakeStragglerTask(const Candidate& worker);
  void RemoveAttempt(uint64_t attempt_id, bool has_won, TimePoint now);
  void FinishTask(size_t task_index, TimePoint now);
  Outcome HandleError(size_t task_index, uint64_t session_id, const absl::Status& error,
                      TimePoint now);
  void HandleThrottling(size_t task_index, const absl::Status& error, TimePoint now);
  void HandleLoss(size_t task_index);
  void FindStragglers(TimePoint now);
  Duration GetStragglerDelay();

  const BuildControlOptions options_;
  const std::string stage_prefix_;
  const StageShare share_;
  std::vector<TaskState> tasks_;
  size_t unfinished_task_count_;
  // An unfinished task is in exactly one of these three.
  std::deque<size_t> pending_tasks_;
  std::set<std::pair<TimePoint, size_t>> delayed_tasks_;
  absl::flat_hash_map<uint64_t, Attempt> attempts_;

  // By the index of an unfinished task; see ConfirmMissingInputs.
  std::map<size_t, absl::Status> missing_input_errors_;
  // Likewise: the workers whose lease for the task has expired.
  std::map<size_t, std::set<uint64_t>> expired_sessions_;
  FinishedTaskCounts finished_counts_;
  // The lowest since the stage began.
  uint64_t min_down_worker_count_ = UINT64_MAX;
  std::vector<size_t> straggler_tasks_;
  std::vector<Duration> winning_durations_;
  double winning_seconds_ = 0;
  double winning_cpu_seconds_ = 0;
  // Of the first throttled attempt since the latest successful one.
  std::optional<TimePoint> throttling_start_time_;
  absl::Status failure_;
  StageUpdate update_;
};

}  // namespace flashvec
