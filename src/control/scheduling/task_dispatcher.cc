#include "control/scheduling/task_dispatcher.h"

#include <algorithm>
#include <string_view>
#include <tuple>
#include <utility>

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

namespace flashvec {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxTimeStep = 4 * kTickInterval;
// Bounds the rate of a build's etcd transactions, whatever the number of workers.
constexpr Duration kUpdateInterval = std::chrono::milliseconds(100);
constexpr Duration kMaxPollDuration = std::chrono::seconds(3);

struct IdleWorker {
  uint64_t poll_id = 0;
  uint64_t session_id = 0;
  uint32_t failure_count = 0;
  // Shared by the workers of one host.
  uint32_t* host_attempt_count = nullptr;
};

// Workers on one host share its CPUs and its network link, so a small stage is spread over hosts.
bool IsPreferred(const IdleWorker& left, const IdleWorker& right) {
  return std::tie(left.failure_count, *left.host_attempt_count) <
         std::tie(right.failure_count, *right.host_attempt_count);
}

// The first one is the furthest below its share of the attempts.
void SortByShare(std::vector<StageSchedule*>& schedules) {
  std::ranges::stable_sort(schedules, {}, [](const StageSchedule* schedule) {
    return static_cast<double>(schedule->attempts().size()) / schedule->share().priority;
  });
}

}  // namespace

TaskDispatcher::TaskDispatcher(const BuildControlOptions& options)
    : options_(options), workers_(options), tick_thread_(kTickInterval, [this] { HandleTick(); }) {}

absl::Status TaskDispatcher::RunStage(StageSchedule schedule, const std::stop_token& stop_token,
                                      absl::FunctionRef<absl::Status(StageUpdate)> on_update) {
  std::unique_lock lock(mutex_);
  schedules_.push_back(&schedule);
  UpdateTime();
  AssignTasks();
  absl::Status status;
  for (bool is_last_update = false; !is_last_update;) {
    const bool is_finished = stage_finished_.WaitUntil(
        lock, stop_token, Clock::now() + kUpdateInterval, [&] { return schedule.IsFinished(); });
    status.Update(schedule.failure());
    if (stop_token.stop_requested()) status.Update(absl::CancelledError("the stage was stopped"));
    is_last_update = is_finished || !status.ok();
    if (is_last_update) {
      schedule.RevokeAllAttempts(UpdateTime());
      std::erase(schedules_, &schedule);
      if (!schedule.failure().ok()) workers_.ClearFailures();
    }
    StageUpdate update = schedule.TakeUpdate();
    lock.unlock();
    status.Update(on_update(std::move(update)));
    lock.lock();
  }
  return status;
}

uint64_t TaskDispatcher::StartPoll(const pb::WorkerIdentity& worker, PollCallback callback,
                                   bool is_auxiliary) {
  const std::lock_guard lock(mutex_);
  workers_.RecordContact(worker, UpdateTime());
  if (!is_auxiliary) workers_.RecordPoll(worker.session_id());
  const uint64_t poll_id = next_poll_id_++;
  (is_auxiliary ? auxiliary_polls_ : polls_)[poll_id] = {
      .session_id = worker.session_id(),
      .end_time = now_ + std::min(options_.task_lease / 3, kMaxPollDuration),
      .callback = std::move(callback)};
  if (is_stopped_) EndPoll(poll_id, std::nullopt);
  AssignTasks();
  return poll_id;
}

void TaskDispatcher::CancelPoll(uint64_t poll_id) {
  const std::lock_guard lock(mutex_);
  const std::map<uint64_t, Poll>& polls = SelectPollMap(poll_id);
  const auto poll = polls.find(poll_id);
  if (poll == polls.end()) return;
  workers_.RecordDisconnect(poll->second.session_id, UpdateTime());
  EndPoll(poll_id, std::nullopt);
}

pb::HeartbeatResponse TaskDispatcher::HandleHeartbeat(const pb::HeartbeatRequest& request) {
  const std::lock_guard lock(mutex_);
  workers_.RecordContact(request.worker(), UpdateTime());
  pb::HeartbeatResponse response;
  for (const pb::HeartbeatRequest::Attempt& attempt : request.attempts()) {
    if (StageSchedule* schedule = FindSchedule(attempt.attempt_id())) {
      schedule->RenewLease(attempt.attempt_id(), attempt.cpu_seconds(), now_);
    } else {
      response.add_revoked_attempt_ids(attempt.attempt_id());
    }
  }
  const auto& revoked_ids = response.revoked_attempt_ids();
  workers_.RecordRevokedAttempts(request.worker().session_id(),
                                 {revoked_ids.begin(), revoked_ids.end()});
  return response;
}

void TaskDispatcher::HandleReport(const pb::AttemptReport& report) {
  const std::lock_guard lock(mutex_);
  StageSchedule* schedule = FindSchedule(report.attempt_id());
  if (schedule == nullptr) return;
  const uint64_t session_id = schedule->attempts().at(report.attempt_id()).session_id;
  const StageSchedule::Outcome outcome = schedule->EndAttempt(report, UpdateTime());
  if (outcome == StageSchedule::Outcome::kSucceeded) {
    workers_.RecordSuccess(session_id, schedule->stage_prefix());
  }
  if (outcome == StageSchedule::Outcome::kFailed) {
    workers_.RecordFailure(session_id, schedule->stage_prefix(), report.error(), now_);
  }
  if (schedule->IsFinished()) stage_finished_.NotifyAll();
  AssignTasks();
}

std::vector<v1::WorkerInfo> TaskDispatcher::ListWorkers() {
  const std::lock_guard lock(mutex_);
  return workers_.ListWorkers(CountAttemptsBySession(), UpdateTime());
}

uint32_t TaskDispatcher::GetMaxThreadCount() {
  const std::lock_guard lock(mutex_);
  return workers_.GetMaxThreadCount(UpdateTime());
}

uint64_t TaskDispatcher::CountLiveThreads() {
  const std::lock_guard lock(mutex_);
  return workers_.CountLiveThreads(UpdateTime());
}

void TaskDispatcher::Stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  for (const auto* polls : {&polls_, &auxiliary_polls_}) {
    while (!polls->empty()) EndPoll(polls->begin()->first, std::nullopt);
  }
}

void TaskDispatcher::HandleTick() {
  const std::lock_guard lock(mutex_);
  UpdateTime();
  const uint64_t down_worker_count = workers_.CountDownWorkers(now_);
  const TimePoint oldest_worker_time = workers_.GetOldestLiveWorkerTime(now_);
  for (StageSchedule* schedule : schedules_) {
    schedule->AdvanceTime(now_);
    schedule->DetectCrashingTasks(
        [this](uint64_t session_id) { return workers_.IsDown(session_id, now_); },
        down_worker_count, oldest_worker_time);
  }
  AssignTasks();
  for (const auto* polls : {&polls_, &auxiliary_polls_}) {
    while (!polls->empty() && polls->begin()->second.end_time <= now_) {
      EndPoll(polls->begin()->first, std::nullopt);
    }
  }
  workers_.RemoveDownWorkers(now_);
}

TimePoint TaskDispatcher::UpdateTime() {
  const TimePoint clock_reading = Clock::now();
  now_ += std::min(clock_reading - std::exchange(last_clock_reading_, clock_reading), kMaxTimeStep);
  return now_;
}

void TaskDispatcher::AssignTasks() {
  retry_policies_.clear();
  for (StageSchedule* schedule : schedules_) {
    schedule->ConfirmMissingInputs(
        [&](const FailedTask& task) { return GetRetryPolicy(*schedule).HasUntriedWorker(task); });
  }
  AssignRegularThreads();
  SortByShare(schedules_);
  for (StageSchedule* schedule : schedules_) AssignAuxiliaryThreads(*schedule);
}

void TaskDispatcher::AssignRegularThreads() {
  if (polls_.empty() || GetMinThreadCount() == kNoAssignableTask) return;
  absl::node_hash_map<std::string_view, uint32_t> host_attempt_counts;
  if (polls_.size() > 1) {
    for (const auto& [session_id, attempt_count] : CountAttemptsBySession()) {
      host_attempt_counts[workers_.GetEntry(session_id).info.host()] += attempt_count;
    }
  }
  std::vector<std::string_view> stages_with_tasks;
  for (const StageSchedule* schedule : schedules_) {
    if (schedule->GetMinThreadCount() == kNoAssignableTask) continue;
    stages_with_tasks.push_back(schedule->stage_prefix());
  }
  std::vector<IdleWorker> idle_workers;
  for (const auto& [poll_id, poll] : polls_) {
    const WorkerRegistry::Entry& entry = workers_.GetEntry(poll.session_id);
    const auto is_quarantined = [&](std::string_view stage_prefix) {
      return entry.IsQuarantined(stage_prefix, now_);
    };
    if (std::ranges::all_of(stages_with_tasks, is_quarantined)) continue;
    idle_workers.push_back({poll_id, poll.session_id, entry.consecutive_failure_count,
                            &host_attempt_counts[entry.info.host()]});
  }

  auto idle_thread_counts = CountIdleThreads();
  while (true) {
    std::erase_if(idle_workers, [&, min_count = GetMinThreadCount()](const IdleWorker& worker) {
      return idle_thread_counts[worker.session_id] < min_count;
    });
    if (idle_workers.empty()) return;
    const auto position = std::ranges::min_element(idle_workers, IsPreferred);
    const IdleWorker worker = *position;
    idle_workers.erase(position);
    if (auto assignment = StartAttempt(worker.session_id, idle_thread_counts)) {
      idle_thread_counts[worker.session_id] -= 1 + assignment->task().extra_thread_count();
      ++*worker.host_attempt_count;
      EndPoll(worker.poll_id, std::move(assignment));
    }
  }
}

void TaskDispatcher::AssignAuxiliaryThreads(StageSchedule& schedule) {
  if (auxiliary_polls_.empty() || schedule.GetMinThreadCount() != 1) return;
  absl::flat_hash_set<uint64_t> session_ids;
  for (const StageSchedule* other : schedules_) {
    if (!CanRunBeside(schedule.share(), other->share())) continue;
    for (const auto& [attempt_id, attempt] : other->attempts()) {
      session_ids.insert(attempt.session_id);
    }
  }
  if (session_ids.empty()) return;
  for (auto position = auxiliary_polls_.begin();
       position != auxiliary_polls_.end() && schedule.GetMinThreadCount() == 1;) {
    const auto& [poll_id, poll] = *position++;
    if (!session_ids.contains(poll.session_id)) continue;
    if (auto assignment =
            schedule.StartAttempt(MakeCandidate(schedule, poll.session_id, 1), now_)) {
      EndPoll(poll_id, std::move(assignment));
    }
  }
}

uint32_t TaskDispatcher::GetMinThreadCount() const {
  uint32_t min_count = kNoAssignableTask;
  for (const StageSchedule* schedule : schedules_) {
    min_count = std::min(min_count, schedule->GetMinThreadCount());
  }
  return min_count;
}

absl::flat_hash_map<uint64_t, uint32_t> TaskDispatcher::CountIdleThreads() const {
  absl::flat_hash_map<uint64_t, uint32_t> counts;
  for (const auto& [poll_id, poll] : polls_) ++counts[poll.session_id];
  for (const StageSchedule* schedule : schedules_) {
    for (const auto& [attempt_id, attempt] : schedule->attempts()) {
      if (attempt.extra_thread_count == 0) continue;
      uint32_t& count = counts[attempt.session_id];
      count -= std::min(count, attempt.extra_thread_count);
    }
  }
  return counts;
}

const RetryPolicy& TaskDispatcher::GetRetryPolicy(const StageSchedule& schedule) {
  if (!retry_policies_.contains(&schedule)) {
    retry_policies_.emplace(&schedule, workers_.CreateRetryPolicy(schedule.stage_prefix(), now_));
  }
  return retry_policies_.at(&schedule);
}

StageSchedule::Candidate TaskDispatcher::MakeCandidate(const StageSchedule& schedule,
                                                       uint64_t session_id, uint32_t thread_count) {
  const WorkerRegistry::Entry& entry = workers_.GetEntry(session_id);
  const bool is_healthy = entry.consecutive_failure_count == 0;
  return {session_id, entry.IsQuarantined(schedule.stage_prefix(), now_) ? 0 : thread_count,
          [=, this, &schedule](const FailedTask& task) {
            return GetRetryPolicy(schedule).AllowsRetry(session_id, is_healthy, task);
          }};
}

// A task of several threads would starve if other builds took each thread that becomes idle, so it
// reserves the capable worker with the most idle threads.
bool TaskDispatcher::IsWorkerReserved(
    const StageSchedule& schedule, uint64_t session_id,
    const absl::flat_hash_map<uint64_t, uint32_t>& idle_thread_counts) {
  const auto is_capable = [&](uint64_t id) {
    return schedule.HasPendingTask(
        MakeCandidate(schedule, id, workers_.GetEntry(id).CountUnblockedThreads()));
  };
  const std::pair rank(idle_thread_counts.at(session_id), session_id);
  return is_capable(session_id) && std::ranges::none_of(idle_thread_counts, [&](const auto& other) {
           return std::pair(other.second, other.first) > rank && is_capable(other.first);
         });
}

std::optional<pb::Assignment> TaskDispatcher::StartAttempt(
    uint64_t session_id, const absl::flat_hash_map<uint64_t, uint32_t>& idle_thread_counts) {
  SortByShare(schedules_);
  for (auto position = schedules_.begin(); position != schedules_.end(); ++position) {
    StageSchedule& schedule = **position;
    const auto worker = MakeCandidate(schedule, session_id, idle_thread_counts.at(session_id));
    if (worker.idle_thread_count == 0) continue;
    if (auto assignment = schedule.StartAttempt(worker, now_)) {
      // Stages that tie take turns, which matters with a single worker.
      std::rotate(position, position + 1, schedules_.end());
      return assignment;
    }
    if (IsWorkerReserved(schedule, session_id, idle_thread_counts)) break;
  }
  return std::nullopt;
}

std::map<uint64_t, TaskDispatcher::Poll>& TaskDispatcher::SelectPollMap(uint64_t poll_id) {
  return polls_.contains(poll_id) ? polls_ : auxiliary_polls_;
}

void TaskDispatcher::EndPoll(uint64_t poll_id, std::optional<pb::Assignment> assignment) {
  pb::AcquireTaskResponse response;
  response.set_heartbeat_interval_seconds(ToSeconds(options_.task_lease) / kHeartbeatsPerLease);
  if (assignment) *response.mutable_assignment() = *std::move(assignment);
  SelectPollMap(poll_id).extract(poll_id).mapped().callback(std::move(response));
}

StageSchedule* TaskDispatcher::FindSchedule(uint64_t attempt_id) const {
  for (StageSchedule* schedule : schedules_) {
    if (schedule->attempts().contains(attempt_id)) return schedule;
  }
  return nullptr;
}

absl::flat_hash_map<uint64_t, uint32_t> TaskDispatcher::CountAttemptsBySession() const {
  absl::flat_hash_map<uint64_t, uint32_t> counts;
  for (const StageSchedule* schedule : schedules_) {
    for (const auto& [attempt_id, attempt] : schedule->attempts()) ++counts[attempt.session_id];
  }
  return counts;
}

}  // namespace flashvec
