// Keeps the entries that a full request log evicts for as long as a client may retry them, however
// many requests follow. Each is one etcd key, which expires with a lease:
//
//   requests/INDEX/ID_HASH  pb::RequestLog with that entry
#pragma once

#include <chrono>
#include <mutex>

#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "control/fleet/request_log.h"

namespace flashvec {

// Thread-safe.
class EvictedRequests {
 public:
  static constexpr std::chrono::minutes kRetention{10};

  // `etcd` must outlive the object.
  explicit EvictedRequests(EtcdClient& etcd) : etcd_(etcd) {}

  // Adds the entries that `old_index` has and `index` lacks to the transaction that writes `index`.
  absl::Status AddWrites(const pb::IndexRecord& old_index, const pb::IndexRecord& index,
                         EtcdTransaction& transaction);

  // Like RequestKey::IsRecorded. Must be called after `index` was read.
  absl::StatusOr<bool> Contains(const pb::IndexRecord& index, const RequestKey& request);

 private:
  absl::StatusOr<EtcdLeaseId> GetLease();

  EtcdClient& etcd_;
  std::mutex mutex_;
  EtcdLeaseId lease_ = 0;
  TimePoint lease_time_;
};

}  // namespace flashvec
