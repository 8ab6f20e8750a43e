// Election of one controller among several.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "catalog/etcd_lease.h"

namespace flashvec {

// One term of leadership. Destruction ends the term, so that a successor need not wait for the
// lease to expire. Safety does not depend on timing: every write is conditional on `fence()`.
class Leadership {
 public:
  // Starts a term, or returns ABORTED if another candidate is the leader. The term ends if this
  // process does not reach etcd for `ttl`. `client` must outlive the result.
  static absl::StatusOr<std::unique_ptr<Leadership>> TryAcquire(EtcdClient& client,
                                                                const std::string& candidate_name,
                                                                std::chrono::seconds ttl);

  const LeaderFence& fence() const { return fence_; }

  // False as soon as a successor may exist.
  bool IsHeld() const { return lease_->IsConfirmed(); }

 private:
  std::unique_ptr<EtcdLease> lease_;
  LeaderFence fence_;
};

}  // namespace flashvec
