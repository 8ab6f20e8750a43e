// Liveness in etcd: keys that exist only while this process is alive and connected.
#pragma once

#include <atomic>
#include <chrono>
#include <memory>

#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "util/periodic_thread.h"

namespace flashvec {

// An etcd lease that a background thread refreshes. Destruction revokes it, which deletes the
// keys attached to it. Thread-safe.
class EtcdLease {
 public:
  // `client` must outlive the lease.
  static absl::StatusOr<std::unique_ptr<EtcdLease>> Grant(EtcdClient& client,
                                                          std::chrono::seconds ttl);
  ~EtcdLease();

  EtcdLeaseId id() const { return id_; }

  // True once etcd has reported that the lease ended; the owner must then grant a new one and
  // put its keys again. Stays false while etcd is unreachable.
  bool HasExpired() const { return has_expired_; }

  // True if etcd confirmed the lease less than one TTL ago, so that it cannot have expired.
  bool IsConfirmed() const { return !has_expired_ && Clock::now() < confirmed_until_.load(); }
  TimePoint confirmed_until() const { return confirmed_until_; }

 private:
  EtcdLease(EtcdClient& client, EtcdLeaseId id, Duration ttl, TimePoint request_time);
  void RefreshLease();

  EtcdClient& client_;
  const EtcdLeaseId id_;
  const Duration ttl_;
  std::atomic<TimePoint> confirmed_until_;
  std::atomic<bool> has_expired_ = false;
  PeriodicThread refresh_thread_;
};

}  // namespace flashvec
