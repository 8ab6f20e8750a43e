#include "control/scheduling/worker_registry.h"

#include <algorithm>
#include <string>

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "util/backoff.h"

namespace flashvec {
namespace {

constexpr uint32_t kFailuresBeforeQuarantine = 3;
constexpr uint32_t kMaxQuarantineDoublings = 5;
constexpr std::chrono::minutes kDownWorkerRetention(5);

v1::WorkerState GetState(const WorkerRegistry::Entry& entry, uint32_t attempt_count,
                         TimePoint now) {
  if (now >= entry.down_time) return v1::WORKER_STATE_DOWN;
  if (entry.refuses_tasks || now < entry.quarantine_end_time) return v1::WORKER_STATE_QUARANTINED;
  return attempt_count + entry.blocked_thread_count > 0 ? v1::WORKER_STATE_BUSY
                                                        : v1::WORKER_STATE_IDLE;
}

}  // namespace

uint32_t WorkerRegistry::Entry::CountUnblockedThreads() const {
  const uint32_t total_count = std::max(thread_count, 1U);
  return total_count - std::min(total_count, blocked_thread_count);
}

bool WorkerRegistry::Entry::IsQuarantined(std::string_view stage_prefix, TimePoint now) const {
  return now < quarantine_end_time && (is_fault_confirmed || failed_stages.contains(stage_prefix));
}

void WorkerRegistry::RecordContact(const pb::WorkerIdentity& worker, TimePoint now) {
  const auto [position, is_new] = entries_.try_emplace(worker.session_id());
  Entry& entry = position->second;
  entry.down_time = now + options_.task_lease;
  entry.refuses_tasks = !worker.error().empty();
  if (entry.refuses_tasks) entry.info.set_last_error(worker.error());
  entry.thread_count = entry.refuses_tasks ? 0 : worker.thread_count();
  if (!is_new) return;
  entry.first_contact_time = now;
  entry.info.set_id(worker.id());
  entry.info.set_host(worker.host());
  entry.info.set_pid(worker.pid());
}

bool WorkerRegistry::IsDown(uint64_t session_id, TimePoint now) const {
  const auto entry = entries_.find(session_id);
  return entry == entries_.end() || now >= entry->second.down_time;
}

void WorkerRegistry::RecordDisconnect(uint64_t session_id, TimePoint now) {
  entries_.at(session_id).down_time = now;
}

void WorkerRegistry::RecordRevokedAttempts(uint64_t session_id, std::vector<uint64_t> attempt_ids) {
  Entry& entry = entries_.at(session_id);
  entry.blocked_thread_count = std::ranges::count_if(attempt_ids, [&](uint64_t attempt_id) {
    return std::ranges::count(entry.revoked_attempt_ids, attempt_id) != 0;
  });
  entry.revoked_attempt_ids = std::move(attempt_ids);
}

void WorkerRegistry::RecordSuccess(uint64_t session_id, std::string_view stage_prefix) {
  Entry& entry = entries_.at(session_id);
  entry.info.set_succeeded_attempt_count(entry.info.succeeded_attempt_count() + 1);
  entry.consecutive_failure_count = 0;
  for (auto& [other_id, other] : entries_) {
    other.is_fault_confirmed |=
        other_id != session_id && other.failed_stages.contains(stage_prefix);
  }
}

void WorkerRegistry::RecordFailure(uint64_t session_id, std::string_view stage_prefix,
                                   std::string_view error, TimePoint now) {
  Entry& entry = entries_.at(session_id);
  entry.info.set_failed_attempt_count(entry.info.failed_attempt_count() + 1);
  entry.info.set_last_error(error);
  if (now >= entry.quarantine_end_time) {
    entry.failed_stages.clear();
    entry.is_fault_confirmed = false;
  }
  entry.failed_stages.emplace(stage_prefix);
  // The other threads' attempts started before the quarantine, so they must not extend it.
  if (now < entry.quarantine_end_time) return;
  if (++entry.consecutive_failure_count < kFailuresBeforeQuarantine) return;
  const Duration duration = ComputeBackoff(
      options_.quarantine_duration, options_.quarantine_duration * (1 << kMaxQuarantineDoublings),
      entry.consecutive_failure_count - kFailuresBeforeQuarantine);
  entry.quarantine_end_time = now + duration;
  spdlog::warn("worker {} is quarantined for {:.0f} s after {} failed attempts: {}",
               entry.info.id(), ToSeconds(duration), entry.consecutive_failure_count, error);
}

void WorkerRegistry::ClearFailures() {
  for (auto& [session_id, entry] : entries_) {
    entry.consecutive_failure_count = 0;
    entry.quarantine_end_time = {};
  }
}

RetryPolicy WorkerRegistry::CreateRetryPolicy(std::string_view stage_prefix, TimePoint now) const {
  std::vector<RetryPolicy::Worker> workers;
  for (const auto& [session_id, entry] : entries_) {
    if (now >= entry.down_time || entry.IsQuarantined(stage_prefix, now) || entry.refuses_tasks) {
      continue;
    }
    workers.push_back(
        {session_id, entry.CountUnblockedThreads(), entry.consecutive_failure_count == 0});
  }
  return RetryPolicy(std::move(workers));
}

uint32_t WorkerRegistry::GetMaxThreadCount(TimePoint now) const {
  uint32_t max_count = 1;
  for (const auto& [session_id, entry] : entries_) {
    if (now < entry.down_time) max_count = std::max(max_count, entry.thread_count);
  }
  return max_count;
}

uint64_t WorkerRegistry::CountLiveThreads(TimePoint now) const {
  uint64_t thread_count = 0;
  for (const auto& [session_id, entry] : entries_) {
    if (now < entry.down_time) thread_count += entry.thread_count;
  }
  return thread_count;
}

uint64_t WorkerRegistry::CountDownWorkers(TimePoint now) const {
  return removed_count_ + std::ranges::count_if(entries_, [&](const auto& session_and_entry) {
           return now >= session_and_entry.second.down_time;
         });
}

TimePoint WorkerRegistry::GetOldestLiveWorkerTime(TimePoint now) const {
  TimePoint time = TimePoint::max();
  for (const auto& [session_id, entry] : entries_) {
    if (now < entry.down_time) time = std::min(time, entry.first_contact_time);
  }
  return time;
}

void WorkerRegistry::RemoveDownWorkers(TimePoint now) {
  // Adding the lease keeps an entry for longer than any attempt that refers to it.
  removed_count_ += absl::erase_if(entries_, [&](const auto& session_and_entry) {
    return now > session_and_entry.second.down_time + options_.task_lease + kDownWorkerRetention;
  });
}

std::vector<v1::WorkerInfo> WorkerRegistry::ListWorkers(
    const absl::flat_hash_map<uint64_t, uint32_t>& attempt_counts, TimePoint now) const {
  absl::flat_hash_set<std::string> live_ids;
  for (const auto& [session_id, entry] : entries_) {
    if (now < entry.down_time) live_ids.insert(entry.info.id());
  }
  std::vector<v1::WorkerInfo> workers;
  for (const auto& [session_id, entry] : entries_) {
    if (now >= entry.down_time && live_ids.contains(entry.info.id())) continue;
    v1::WorkerInfo& info = workers.emplace_back(entry.info);
    const auto count = attempt_counts.find(session_id);
    info.set_running_attempt_count(count == attempt_counts.end() ? 0 : count->second);
    info.set_state(GetState(entry, info.running_attempt_count(), now));
  }
  std::ranges::sort(workers, {}, &v1::WorkerInfo::id);
  return workers;
}

}  // namespace flashvec
