#include "control/scheduling/stage_schedule.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "build/task/build_error.h"
#include "build/task/task_objects.h"
#include "storage/objects/s3_retry.h"
#include "util/random_id.h"
#include "util/status.h"

#include "util/backoff.h"

namespace flashvec {
namespace {

constexpr Duration kMaxRetryDelay = std::chrono::seconds(30);
// One worker's permanent error may be its own, so it must be repeated.
constexpr uint32_t kMaxPermanentFailures = 2;
// Preemption alone is unlikely to hit one task this often.
constexpr uint32_t kMaxLosses = 25;

constexpr size_t kMaxAttemptsPerTask = 3;
// One outage of many workers can end an attempt and all of its backups.
constexpr uint64_t kMinCrashCount = kMaxAttemptsPerTask + 1;
// An overloaded store makes every attempt slow, and unlimited backups would add to its load.
constexpr size_t kTasksPerSlowBackup = 20;

absl::Status GetAttemptStatus(const pb::AttemptReport& report, const pb::Task& task,
                              const std::string& attempt_prefix) {
  if (report.error_code() != 0) return GetReportError(report);
  const pb::TaskResult& result = report.result();
  if (result.id().stage() != task.id().stage() || result.id().index() != task.id().index() ||
      !result.summary().key().starts_with(attempt_prefix + "/")) {
    return absl::UnavailableError(
        absl::StrCat("the reported result does not belong to the attempt ", attempt_prefix));
  }
  return absl::OkStatus();
}

}  // namespace

Duration GetRetryDelay(const BuildControlOptions& options, uint32_t failure_count) {
  return ComputeBackoff(options.retry_delay, kMaxRetryDelay, failure_count - 1);
}

StageSchedule::StageSchedule(const BuildControlOptions& options, std::string stage_prefix,
                             std::vector<pb::Task> tasks, v1::BuildStage statistics,
                             StageShare share, FinishedTaskCounts earlier_stages)
    : options_(options),
      stage_prefix_(std::move(stage_prefix)),
      share_(share),
      unfinished_task_count_(tasks.size()),
      pending_tasks_(tasks.size()),
      finished_counts_(earlier_stages),
      update_{.statistics = std::move(statistics)} {
  for (pb::Task& task : tasks) tasks_.push_back({.task = std::move(task)});
  std::iota(pending_tasks_.begin(), pending_tasks_.end(), 0);
}

uint32_t StageSchedule::GetThreadCount(size_t task_index) const {
  return 1 + tasks_[task_index].task.extra_thread_count();
}

uint32_t StageSchedule::GetMinThreadCount() const {
  if (IsFinished()) return kNoAssignableTask;
  uint32_t min_count = kNoAssignableTask;
  const auto needs_one_thread = [&](size_t task_index) {
    min_count = std::min(min_count, GetThreadCount(task_index));
    return min_count == 1;
  };
  if (std::ranges::any_of(pending_tasks_, needs_one_thread)) return 1;
  return std::ranges::any_of(straggler_tasks_, needs_one_thread) ? 1 : min_count;
}

std::optional<pb::Assignment> StageSchedule::StartAttempt(const Candidate& worker, TimePoint now) {
  if (IsFinished()) return std::nullopt;
  std::optional<size_t> task_index = TakePendingTask(worker);
  if (!task_index) task_index = TakeStragglerTask(worker);
  if (!task_index) return std::nullopt;

  TaskState& state = tasks_[*task_index];
  pb::Assignment assignment;
  assignment.set_attempt_id(GenerateRandomId());
  assignment.set_attempt_prefix(
      GetAttemptPrefix(stage_prefix_, state.task.id().index(), assignment.attempt_id()));
  *assignment.mutable_task() = state.task;

  const bool is_backup = !state.attempt_ids.empty();
  state.attempt_ids.push_back(assignment.attempt_id());
  ++state.attempt_count;
  attempts_[assignment.attempt_id()] = {.task_index = *task_index,
                                        .session_id = worker.session_id,
                                        .extra_thread_count = state.task.extra_thread_count(),
                                        .prefix = assignment.attempt_prefix(),
                                        .start_time = now,
                                        .heartbeat_time = now};
  v1::BuildStage& statistics = update_.statistics;
  statistics.set_attempt_count(statistics.attempt_count() + 1);
  statistics.set_backup_attempt_count(statistics.backup_attempt_count() + (is_backup ? 1 : 0));
  return assignment;
}

FailedTask StageSchedule::DescribeFailures(size_t task_index) const {
  return {GetThreadCount(task_index), tasks_[task_index].permanent_failure_sessions};
}

bool StageSchedule::CanRunTask(const Candidate& worker, size_t task_index) const {
  return GetThreadCount(task_index) <= worker.idle_thread_count &&
         (tasks_[task_index].failure_count == 0 ||
          worker.allows_retry(DescribeFailures(task_index)));
}

bool StageSchedule::HasPendingTask(const Candidate& worker) const {
  return !IsFinished() && std::ranges::any_of(pending_tasks_, [&](size_t task_index) {
    return CanRunTask(worker, task_index);
  });
}

void StageSchedule::ConfirmMissingInputs(
    absl::FunctionRef<bool(const FailedTask&)> has_untried_worker) {
  for (const auto& [task_index, error] : missing_input_errors_) {
    if (tasks_[task_index].attempt_ids.empty() &&
        !has_untried_worker(DescribeFailures(task_index))) {
      failure_.Update(error);
    }
  }
}

void StageSchedule::DetectCrashingTasks(absl::FunctionRef<bool(uint64_t)> is_worker_down,
                                        uint64_t down_worker_count,
                                        TimePoint oldest_live_worker_time) {
  min_down_worker_count_ = std::min(min_down_worker_count_, down_worker_count);
  const uint64_t death_count = down_worker_count - min_down_worker_count_;
  const auto [task_count, attempt_count] = finished_counts_;
  const uint64_t wasted_percent =
      attempt_count <= task_count ? 0 : 100 * (attempt_count - task_count) / attempt_count;
  for (const auto& [task_index, session_ids] : expired_sessions_) {
    // Unless some worker has outlived all of these, preemption may simply have ended every worker.
    if (oldest_live_worker_time > tasks_[task_index].first_expired_start_time) continue;
    const uint64_t crash_count = std::ranges::count_if(session_ids, is_worker_down);
    // A wave of preemptions also ends workers that have not run the task.
    const uint64_t other_death_count = death_count - std::min(death_count, crash_count);
    if (crash_count < kMinCrashCount + wasted_percent + other_death_count) continue;
    failure_.Update(absl::AbortedError(absl::StrFormat(
        "%d workers died while they ran task %d of stage %s; check whether they crash or run out "
        "of memory",
        crash_count, tasks_[task_index].task.id().index(), update_.statistics.name())));
  }
}

std::optional<size_t> StageSchedule::TakePendingTask(const Candidate& worker) {
  const auto position = std::ranges::find_if(
      pending_tasks_, [&](size_t task_index) { return CanRunTask(worker, task_index); });
  if (position == pending_tasks_.end()) return std::nullopt;
  const size_t task_index = *position;
  pending_tasks_.erase(position);
  return task_index;
}

std::optional<size_t> StageSchedule::TakeStragglerTask(const Candidate& worker) {
  const auto position = std::ranges::find_if(straggler_tasks_, [&](size_t task_index) {
    if (GetThreadCount(task_index) > worker.idle_thread_count) return false;
    const std::vector<uint64_t>& failed_sessions = tasks_[task_index].permanent_failure_sessions;
    if (std::ranges::count(failed_sessions, worker.session_id) != 0) return false;
    return std::ranges::none_of(tasks_[task_index].attempt_ids, [&](uint64_t attempt_id) {
      return attempts_.at(attempt_id).session_id == worker.session_id;
    });
  });
  if (position == straggler_tasks_.end()) return std::nullopt;
  const size_t task_index = *position;
  straggler_tasks_.erase(position);
  return task_index;
}

void StageSchedule::RenewLease(uint64_t attempt_id, double cpu_seconds, TimePoint now) {
  Attempt& attempt = attempts_.at(attempt_id);
  attempt.heartbeat_time = now;
  attempt.cpu_seconds = cpu_seconds;
}

StageSchedule::Outcome StageSchedule::EndAttempt(const pb::AttemptReport& report, TimePoint now) {
  Attempt& attempt = attempts_.at(report.attempt_id());
  attempt.cpu_seconds = report.cpu_seconds();
  const size_t task_index = attempt.task_index;
  const uint64_t session_id = attempt.session_id;
  const absl::Status status = GetAttemptStatus(report, tasks_[task_index].task, attempt.prefix);
  if (status.ok()) {
    winning_durations_.push_back(now - attempt.start_time);
    winning_seconds_ += ToSeconds(winning_durations_.back());
    winning_cpu_seconds_ += attempt.cpu_seconds;
  }
  RemoveAttempt(report.attempt_id(), /*has_won=*/status.ok(), now);
  if (!status.ok()) return HandleError(task_index, session_id, status, now);
  throttling_start_time_.reset();
  update_.results.push_back(report.result());
  FinishTask(task_index, now);
  return Outcome::kSucceeded;
}

void StageSchedule::RemoveAttempt(uint64_t attempt_id, bool has_won, TimePoint now) {
  const Attempt attempt = std::move(attempts_.extract(attempt_id).mapped());
  std::erase(tasks_[attempt.task_index].attempt_ids, attempt_id);
  std::erase(straggler_tasks_, attempt.task_index);
  v1::BuildStage& statistics = update_.statistics;
  statistics.set_attempt_seconds(statistics.attempt_seconds() +
                                 ToSeconds(now - attempt.start_time));
  statistics.set_cpu_seconds(statistics.cpu_seconds() + attempt.cpu_seconds);
  if (!has_won) {
    statistics.set_wasted_cpu_seconds(statistics.wasted_cpu_seconds() + attempt.cpu_seconds);
  }
}

void StageSchedule::FinishTask(size_t task_index, TimePoint now) {
  const std::vector<uint64_t>& attempt_ids = tasks_[task_index].attempt_ids;
  while (!attempt_ids.empty()) RemoveAttempt(attempt_ids.back(), /*has_won=*/false, now);
  missing_input_errors_.erase(task_index);
  expired_sessions_.erase(task_index);
  ++finished_counts_.task_count;
  finished_counts_.attempt_count += tasks_[task_index].attempt_count;
  --unfinished_task_count_;
}

StageSchedule::Outcome StageSchedule::HandleError(size_t task_index, uint64_t session_id,
                                                  const absl::Status& error, TimePoint now) {
  if (absl::IsCancelled(error)) {
    HandleLoss(task_index);
    return Outcome::kNotWorkerFault;
  }
  update_.statistics.set_failed_attempt_count(update_.statistics.failed_attempt_count() + 1);
  update_.statistics.set_last_error(error.message());
  const BuildErrorAction action = ClassifyBuildError(error).action;
  if (action == BuildErrorAction::kRecompute) {
    update_.damage_errors.push_back(error);
    FinishTask(task_index, now);
    return Outcome::kNotWorkerFault;
  }
  if (IsS3ThrottlingError(error)) {
    HandleThrottling(task_index, error, now);
    return Outcome::kNotWorkerFault;
  }

  TaskState& state = tasks_[task_index];
  ++state.failure_count;
  const bool is_permanent = action == BuildErrorAction::kFail;
  if (is_permanent) state.permanent_failure_sessions.push_back(session_id);
  const bool is_repeated =
      is_permanent && state.permanent_failure_sessions.size() >= kMaxPermanentFailures;
  // Several workers may lack the input's mount.
  if (is_repeated && IsMissingInputError(error)) missing_input_errors_[task_index] = error;
  if (is_repeated && !IsMissingInputError(error)) {
    failure_.Update(error);
  } else if (state.failure_count >= options_.max_task_failures) {
    failure_.Update(AddContext(
        error, absl::StrFormat("task %d of stage %s failed %d times", state.task.id().index(),
                               update_.statistics.name(), state.failure_count)));
  } else if (state.attempt_ids.empty() && is_permanent) {
    pending_tasks_.push_front(task_index);
  } else if (state.attempt_ids.empty()) {
    delayed_tasks_.emplace(now + GetRetryDelay(options_, state.failure_count), task_index);
  }
  return Outcome::kFailed;
}

void StageSchedule::HandleThrottling(size_t task_index, const absl::Status& error, TimePoint now) {
  if (!throttling_start_time_) throttling_start_time_ = now;
  TaskState& state = tasks_[task_index];
  if (now - *throttling_start_time_ >= kThrottlingTimeout) {
    failure_.Update(AddContext(
        error,
        absl::StrFormat("the store has throttled stage %s for %d minutes without a finished task",
                        update_.statistics.name(), kThrottlingTimeout.count())));
  } else if (state.attempt_ids.empty()) {
    delayed_tasks_.emplace(now + GetRetryDelay(options_, ++state.throttled_count), task_index);
  }
}

void StageSchedule::HandleLoss(size_t task_index) {
  update_.statistics.set_lost_attempt_count(update_.statistics.lost_attempt_count() + 1);
  TaskState& state = tasks_[task_index];
  if (++state.loss_count >= kMaxLosses) {
    failure_.Update(absl::AbortedError(absl::StrFormat(
        "task %d of stage %s lost its worker %d times; check whether workers crash or run out of "
        "memory",
        state.task.id().index(), update_.statistics.name(), state.loss_count)));
  }
  if (state.attempt_ids.empty()) pending_tasks_.push_front(task_index);
}

void StageSchedule::AdvanceTime(TimePoint now) {
  std::vector<uint64_t> expired_ids;
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (now - attempt.heartbeat_time > options_.task_lease) expired_ids.push_back(attempt_id);
  }
  for (const uint64_t attempt_id : expired_ids) {
    const size_t task_index = attempts_.at(attempt_id).task_index;
    expired_sessions_[task_index].insert(attempts_.at(attempt_id).session_id);
    TimePoint& start_time = tasks_[task_index].first_expired_start_time;
    start_time = std::min(start_time, attempts_.at(attempt_id).start_time);
    RemoveAttempt(attempt_id, /*has_won=*/false, now);
    HandleLoss(task_index);
  }
  while (!delayed_tasks_.empty() && delayed_tasks_.begin()->first <= now) {
    pending_tasks_.push_front(delayed_tasks_.extract(delayed_tasks_.begin()).value().second);
  }
  FindStragglers(now);
}

// A backup starts from the beginning, so it can overtake only an attempt that is not computing.
// An attempt is therefore judged by how much longer it has run than the stage's winners needed for
// the same CPU time, and a large task gets no backup, even on busy machines.
void StageSchedule::FindStragglers(TimePoint now) {
  // One missed heartbeat: with a loss in every second, each stage would wait this long at its end.
  const Duration silence_limit = options_.task_lease / kHeartbeatsPerLease * 3 / 2;
  const Duration straggler_delay = GetStragglerDelay();
  const double seconds_per_cpu_second =
      winning_cpu_seconds_ > 0 ? winning_seconds_ / winning_cpu_seconds_ : 1;
  const auto is_silent = [&](uint64_t attempt_id) {
    return now - attempts_.at(attempt_id).heartbeat_time > silence_limit;
  };
  const auto is_silent_or_slow = [&](uint64_t attempt_id) {
    const Attempt& attempt = attempts_.at(attempt_id);
    return is_silent(attempt_id) ||
           attempt.heartbeat_time - attempt.start_time -
                   FromSeconds(attempt.cpu_seconds * seconds_per_cpu_second) >
               straggler_delay;
  };

  size_t backup_count = 0;
  for (const auto& [attempt_id, attempt] : attempts_) {
    const uint64_t oldest_id = tasks_[attempt.task_index].attempt_ids.front();
    if (attempt_id != oldest_id && !is_silent(oldest_id)) ++backup_count;
  }
  // Two, so that a single task whose first backup also stalls gets another.
  const size_t backup_limit = std::max<size_t>(2, tasks_.size() / kTasksPerSlowBackup);

  straggler_tasks_.clear();
  for (const auto& [attempt_id, attempt] : attempts_) {
    const std::vector<uint64_t>& attempt_ids = tasks_[attempt.task_index].attempt_ids;
    if (attempt_id != attempt_ids.front() || attempt_ids.size() >= kMaxAttemptsPerTask) continue;
    if (std::ranges::all_of(attempt_ids, is_silent) ||
        (std::ranges::all_of(attempt_ids, is_silent_or_slow) && backup_count++ < backup_limit)) {
      straggler_tasks_.push_back(attempt.task_index);
    }
  }
}

Duration StageSchedule::GetStragglerDelay() {
  if (winning_durations_.empty()) {
    // With no typical duration to compare with, slowness may be normal for the stage.
    return tasks_.size() == 1 ? options_.min_straggler_delay
                              : std::max(options_.min_straggler_delay, 3 * options_.task_lease);
  }
  const auto median = winning_durations_.begin() + winning_durations_.size() / 2;
  std::ranges::nth_element(winning_durations_, median);
  return std::max(options_.min_straggler_delay, 2 * *median);
}

void StageSchedule::RevokeAllAttempts(TimePoint now) {
  while (!attempts_.empty()) RemoveAttempt(attempts_.begin()->first, /*has_won=*/false, now);
}

StageUpdate StageSchedule::TakeUpdate() {
  update_.statistics.set_running_attempt_count(attempts_.size());
  return {.results = std::exchange(update_.results, {}),
          .damage_errors = std::exchange(update_.damage_errors, {}),
          .statistics = update_.statistics};
}

}  // namespace flashvec
