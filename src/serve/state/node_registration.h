// Keeps this node's record, lease and load report in etcd.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "catalog/catalog.h"
#include "catalog/etcd_lease.h"
#include "serve/state/wake_signal.h"

namespace flashvec {

// A background thread does all writes, and repeats them after a failure, an expired lease or the
// loss of etcd's data. Destruction revokes the lease and leaves the record. Thread-safe.
class NodeRegistration {
 public:
  // `take_load_report` is called on that thread, about once a second, with the time since the
  // previous call. `etcd` must outlive the object.
  NodeRegistration(EtcdClient& etcd, std::chrono::seconds lease_ttl,
                   std::function<pb::LoadReport(Duration)> take_load_report);

  // `catalog` is the latest that the node has seen. Returns true if it already contains `record`,
  // whose `change_count` and `replaced_incarnations` this assigns.
  bool SetRecord(pb::NodeRecord record, const Catalog& catalog);

 private:
  // Updates `replacement_status_`. Requires `mutex_`.
  void CheckReplacement(const pb::NodeRecord& registered, const pb::NodeRecord& record);
  absl::Status WriteChanges();

  EtcdClient& etcd_;
  const std::chrono::seconds lease_ttl_;
  const std::function<pb::LoadReport(Duration)> take_load_report_;
  WakeSignal work_signal_;

  std::mutex mutex_;
  std::optional<pb::NodeRecord> record_;
  bool is_in_catalog_ = false;
  // An error once another process has taken over the id. Nothing is written from then on.
  absl::Status replacement_status_;

  // Used only by the thread.
  std::unique_ptr<EtcdLease> lease_;
  // Empty if the next call must write.
  std::optional<pb::NodeRecord> written_record_;
  pb::LoadReport written_report_;
  TimePoint record_time_;
  TimePoint report_time_ = Clock::now();

  std::jthread thread_;
};

// For a process that has not registered. Returns FAILED_PRECONDITION while another process may
// serve as the member with its id, since this one would acknowledge changes for both. Otherwise
// returns for how long the other process may hold a lease once the members know this one.
absl::StatusOr<Duration> CheckNodeIdIsFree(const pb::NodeRecord& identity, bool has_disk_copy,
                                           const Catalog& catalog);

}  // namespace flashvec
