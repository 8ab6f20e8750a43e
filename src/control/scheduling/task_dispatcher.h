// Matches waiting workers with the tasks of all running stages.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <stop_token>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "control/scheduling/stage_schedule.h"
#include "control/scheduling/worker_registry.h"
#include "util/periodic_thread.h"
#include "util/steady_condition_variable.h"

namespace flashvec {

// Exists for one term of leadership, entirely in memory: no worker call waits for I/O. Concurrent
// stages share the workers by their StageShare. Thread-safe.
class TaskDispatcher {
 public:
  // Runs under the dispatcher's lock, so it must neither block nor call the dispatcher.
  using PollCallback = std::function<void(pb::AcquireTaskResponse)>;

  explicit TaskDispatcher(const BuildControlOptions& options);

  // Offers the tasks of `schedule` to workers until it is finished, and passes its updates to
  // `on_update` on the calling thread, about 10 times a second and at the end. Returns the failure
  // of the schedule, the first error of `on_update`, or CANCELLED after a stop request. No attempt
  // of the schedule holds a lease afterwards.
  absl::Status RunStage(StageSchedule schedule, const std::stop_token& stop_token,
                        absl::FunctionRef<absl::Status(StageUpdate)> on_update);

  // The methods of WorkerService. `callback` runs exactly once, possibly before StartPoll returns.
  // It returns an id for CancelPoll, which does nothing if the poll has ended.
  uint64_t StartPoll(const pb::WorkerIdentity& worker, PollCallback callback,
                     bool is_auxiliary = false);
  void CancelPoll(uint64_t poll_id);
  pb::HeartbeatResponse HandleHeartbeat(const pb::HeartbeatRequest& request);
  void HandleReport(const pb::AttemptReport& report);

  std::vector<v1::WorkerInfo> ListWorkers();

  // Of the largest live worker; at least 1.
  uint32_t GetMaxThreadCount();

  // Of all live workers.
  uint64_t CountLiveThreads();

  // Ends all present and future polls without a task.
  void Stop();

 private:
  struct Poll {
    uint64_t session_id = 0;
    TimePoint end_time;
    PollCallback callback;
  };

  void HandleTick();

  // The remaining methods require `mutex_`.
  TimePoint UpdateTime();
  void AssignTasks();
  void AssignRegularThreads();
  void AssignAuxiliaryThreads(StageSchedule& schedule);
  uint32_t GetMinThreadCount() const;
  // By session: the threads that poll, less those whose memory a running attempt uses.
  absl::flat_hash_map<uint64_t, uint32_t> CountIdleThreads() const;
  // Valid until the next call of AssignTasks.
  const RetryPolicy& GetRetryPolicy(const StageSchedule& schedule);
  // It has no threads if its quarantine covers `schedule`.
  StageSchedule::Candidate MakeCandidate(const StageSchedule& schedule, uint64_t session_id,
                                         uint32_t thread_count);
  // `idle_thread_counts` is a result of CountIdleThreads in these two.
  bool IsWorkerReserved(const StageSchedule& schedule, uint64_t session_id,
                        const absl::flat_hash_map<uint64_t, uint32_t>& idle_thread_counts);
  std::optional<pb::Assignment> StartAttempt(
      uint64_t session_id, const absl::flat_hash_map<uint64_t, uint32_t>& idle_thread_counts);
  // The map that has `poll_id`, if any does.
  std::map<uint64_t, Poll>& SelectPollMap(uint64_t poll_id);
  void EndPoll(uint64_t poll_id, std::optional<pb::Assignment> assignment);
  StageSchedule* FindSchedule(uint64_t attempt_id) const;
  absl::flat_hash_map<uint64_t, uint32_t> CountAttemptsBySession() const;

  const BuildControlOptions options_;
  std::mutex mutex_;
  SteadyConditionVariable stage_finished_;
  WorkerRegistry workers_;
  std::vector<StageSchedule*> schedules_;
  std::map<const StageSchedule*, RetryPolicy> retry_policies_;
  // In order of arrival, which is also the order of `end_time`.
  std::map<uint64_t, Poll> polls_;
  std::map<uint64_t, Poll> auxiliary_polls_;
  uint64_t next_poll_id_ = 0;
  bool is_stopped_ = false;
  // Stands still while this process is paused, since workers cannot renew their leases then.
  TimePoint now_ = Clock::now();
  TimePoint last_clock_reading_ = now_;
  PeriodicThread tick_thread_;
};

}  // namespace flashvec
