// Election of one controller among several.
#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "catalog/etcd_lease.h"
#include "util/periodic_thread.h"

namespace flashvec {

// One term of leadership. Destruction ends the term, so that a successor need not wait for the
// lease to expire. Safety does not depend on timing: every write is conditional on `fence()`.
//
// An etcd leader that resumes after a pause can revoke every lease. So the key of the term has no
// lease, and a second key shows that its holder is alive. A candidate ends the term only if the
// holder does not restore the second key within a grace period. See journal/outages.md.
class Leadership {
 public:
  // Starts a term, or returns ABORTED if another candidate is the leader. May block for the grace
  // period, at most 2 s. The term ends if this process does not reach etcd for `ttl`. `client` must
  // outlive the result.
  static absl::StatusOr<std::unique_ptr<Leadership>> TryAcquire(EtcdClient& client,
                                                                const std::string& candidate_name,
                                                                std::chrono::seconds ttl);
  ~Leadership();

  // Ends the present term if its leader has reported a rank below `measure_rank()`, which is called
  // only if there is a report. Otherwise returns ABORTED.
  static absl::Status EndTermOfLowerRank(EtcdClient& client, absl::FunctionRef<int()> measure_rank);
  // Lets a candidate with a higher rank end the term of `fence`. std::nullopt withdraws the report.
  static absl::Status ReportRank(EtcdClient& client, const LeaderFence& fence,
                                 std::optional<int> rank);

  const LeaderFence& fence() const { return fence_; }

  // False once etcd has reported the end of the term, or has not confirmed it for `ttl`.
  bool IsHeld() const { return Clock::now() < held_until_.load(); }

 private:
  Leadership(EtcdClient& client, std::chrono::seconds ttl, LeaderFence fence,
             std::unique_ptr<EtcdLease> lease);

  void ExtendTerm();
  absl::Status ReplaceLease();

  EtcdClient& client_;
  const std::chrono::seconds ttl_;
  const LeaderFence fence_;
  // Used only by `extension_thread_`.
  std::unique_ptr<EtcdLease> lease_;
  std::atomic<TimePoint> held_until_;
  PeriodicThread extension_thread_;
};

}  // namespace flashvec
