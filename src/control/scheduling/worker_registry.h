// The workers that have contacted this leader, and their quarantine.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "control/scheduling/build_options.h"
#include "control/scheduling/retry_policy.h"
#include "flashvec/internal/worker_service.pb.h"
#include "flashvec/v1/build_service.pb.h"
#include "util/clock.h"

namespace flashvec {

// A worker joins with its first call and needs no other registration. Not thread-safe.
class WorkerRegistry {
 public:
  struct Entry {
    v1::WorkerInfo info;
    uint32_t thread_count = 0;
    // See WorkerIdentity.error.
    bool refuses_tasks = false;
    TimePoint first_contact_time;
    TimePoint down_time;
    TimePoint quarantine_end_time;
    uint32_t consecutive_failure_count = 0;
    // The stages that it has failed in since the failure that began its quarantine. Every worker
    // may get their errors, so the quarantine covers other stages only once another worker has
    // succeeded in one of them.
    std::set<std::string, std::less<>> failed_stages;
    bool is_fault_confirmed = false;
    // Of its last heartbeat.
    std::vector<uint64_t> revoked_attempt_ids;
    // The attempts among them that an earlier heartbeat's response has failed to stop.
    uint32_t blocked_thread_count = 0;

    uint32_t CountUnblockedThreads() const;
    bool IsQuarantined(std::string_view stage_prefix, TimePoint now) const;
  };

  explicit WorkerRegistry(const BuildControlOptions& options) : options_(options) {}

  void RecordContact(const pb::WorkerIdentity& worker, TimePoint now);

  bool IsDown(uint64_t session_id, TimePoint now) const;

  // In the methods below, `session_id` must have made contact within the last few minutes.
  const Entry& GetEntry(uint64_t session_id) const { return entries_.at(session_id); }
  // Marks the worker DOWN until its next contact.
  void RecordDisconnect(uint64_t session_id, TimePoint now);
  void RecordRevokedAttempts(uint64_t session_id, std::vector<uint64_t> attempt_ids);
  // A worker without attempts sends no heartbeats, so a poll resets `blocked_thread_count`.
  void RecordPoll(uint64_t session_id) { entries_.at(session_id).blocked_thread_count = 0; }
  void RecordSuccess(uint64_t session_id, std::string_view stage_prefix);
  void RecordFailure(uint64_t session_id, std::string_view stage_prefix, std::string_view error,
                     TimePoint now);

  // Ends every quarantine. A failed build shows that the errors were not the workers' fault.
  void ClearFailures();

  RetryPolicy CreateRetryPolicy(std::string_view stage_prefix, TimePoint now) const;

  // Of the largest live worker; at least 1.
  uint32_t GetMaxThreadCount(TimePoint now) const;

  uint64_t CountLiveThreads(TimePoint now) const;

  // Includes the forgotten ones.
  uint64_t CountDownWorkers(TimePoint now) const;

  // The earliest first contact of a live worker, or TimePoint::max().
  TimePoint GetOldestLiveWorkerTime(TimePoint now) const;

  // Forgets workers that have been down for minutes.
  void RemoveDownWorkers(TimePoint now);

  // Sorted by id. Omits a down worker that has been restarted under the same id.
  std::vector<v1::WorkerInfo> ListWorkers(
      const absl::flat_hash_map<uint64_t, uint32_t>& attempt_counts, TimePoint now) const;

 private:
  const BuildControlOptions options_;
  absl::flat_hash_map<uint64_t, Entry> entries_;
  uint64_t removed_count_ = 0;
};

}  // namespace flashvec
