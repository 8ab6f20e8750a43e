// Finds the settings of etcd and of the object store that will cause data loss, an outage or
// unbounded cost, and that only their operator may change.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include <absl/status/statusor.h>

#include "catalog/etcd_client.h"
#include "storage/objects/object_store.h"
#include "util/clock.h"

namespace flashvec {

// Whether `version`, such as "3.5.21", has the fixes for lost writes and for revoked leases.
bool IsSupportedEtcdVersion(std::string_view version);

// Logs each new warning. Thread-safe.
class DependencyMonitor {
 public:
  // The references must outlive the monitor.
  DependencyMonitor(EtcdClient& etcd, ObjectStore& store, Duration etcd_history_retention);

  std::vector<std::string> GetWarnings() const;

 private:
  // A warning, the empty string if there is none, or an error to keep the previous result.
  using CheckResult = absl::StatusOr<std::string>;

  void StartCheck(Duration interval, std::function<CheckResult()> check);
  CheckResult CheckEtcdHistory();

  EtcdClient& etcd_;
  const Duration etcd_history_retention_;
  // Used only by CheckEtcdHistory: a revision that was outdated at `old_revision_time_`, or 0.
  EtcdRevision old_revision_ = 0;
  TimePoint old_revision_time_;

  mutable std::mutex mutex_;
  // By the index in `threads_`.
  std::map<size_t, std::string> warnings_;
  std::vector<std::jthread> threads_;
};

}  // namespace flashvec
