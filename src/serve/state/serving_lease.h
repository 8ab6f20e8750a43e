#pragma once

#include <atomic>

#include "catalog/replication/lease_clock.h"

namespace flashvec {

// Until when one state of the catalog is certain to have every acknowledged change. Thread-safe.
class ServingLease {
 public:
  explicit ServingLease(LeaseTime expiry = LeaseTime::min()) : expiry_(expiry) {}

  bool IsValid() const { return GetLeaseTime() < expiry_.load(); }

  void SetExpiry(LeaseTime expiry) { expiry_ = expiry; }
  void Revoke() { expiry_ = LeaseTime::min(); }

 private:
  std::atomic<LeaseTime> expiry_;
};

}  // namespace flashvec
