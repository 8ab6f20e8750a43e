// Keeps the entries that a full request log evicts for kRequestIdRetention, however many requests
// follow. Each is one etcd key, which expires with a lease:
//
//   requests/INDEX/ID_HASH  pb::RequestLog with that entry
//
// INDEX is empty for the log of the cluster record.
#pragma once

#include <mutex>
#include <string_view>

#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "control/fleet/request_log.h"

namespace flashvec {

// Thread-safe.
class EvictedRequests {
 public:
  // `etcd` must outlive the object.
  explicit EvictedRequests(EtcdClient& etcd) : etcd_(etcd) {}

  // Adds the entries that `old_log` has and `log` lacks to the transaction that writes `log`.
  absl::Status AddWrites(std::string_view index, const pb::RequestLog& old_log,
                         const pb::RequestLog& log, EtcdTransaction& transaction);

  // Like RequestKey::IsRecorded, also for the evicted entries. Returns FAILED_PRECONDITION for an
  // id that may have expired. Must be called after `log` was read.
  absl::StatusOr<bool> IsRecorded(std::string_view index, const pb::RequestLog& log,
                                  const RequestKey& request);

 private:
  absl::StatusOr<EtcdLeaseId> GetLease();

  EtcdClient& etcd_;
  std::mutex mutex_;
  EtcdLeaseId lease_ = 0;
  TimePoint lease_time_;
};

}  // namespace flashvec
