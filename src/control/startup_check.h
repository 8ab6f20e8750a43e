// A controller's readiness. It stops a rolling update at the first process with a wrong setting.
#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include <absl/status/status.h>

#include "catalog/etcd_client.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// Thread-safe.
class StartupCheck {
 public:
  // The references must outlive the object.
  StartupCheck(EtcdClient& etcd, ObjectStore& store);

  // Returns UNAVAILABLE until etcd and the store have answered with the same cluster id. A later
  // outage of either affects all controllers alike, and does not change the result. Does not block.
  absl::Status GetStatus() const;

 private:
  mutable std::mutex mutex_;
  absl::Status status_ = absl::UnavailableError("etcd and the object store have not yet answered");
  std::jthread thread_;
};

}  // namespace flashvec
