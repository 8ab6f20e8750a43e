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
  // previous call. If etcd has no space for a record that claims a vote, `observe_full_etcd`
  // returns whether the process may vote without it, and `on_full_etcd` then gets the record.
  // `etcd` must outlive the object.
  NodeRegistration(EtcdClient& etcd, std::chrono::seconds lease_ttl,
                   std::function<pb::LoadReport(Duration)> take_load_report,
                   std::function<bool()> observe_full_etcd,
                   std::function<void(const pb::NodeRecord&)> on_full_etcd);

  // `catalog` is the latest that the node has seen. Returns true if it already contains `record`,
  // whose `change_count` and `replaced_incarnations` this assigns.
  bool SetRecord(pb::NodeRecord record, const Catalog& catalog);
  // Revokes the lease, and writes nothing until the next SetRecord.
  void Suspend();

 private:
  absl::Status WriteChanges();
  absl::Status ClaimWithoutSpace();

  EtcdClient& etcd_;
  const std::chrono::seconds lease_ttl_;
  const std::function<pb::LoadReport(Duration)> take_load_report_;
  const std::function<bool()> observe_full_etcd_;
  const std::function<void(const pb::NodeRecord&)> on_full_etcd_;
  WakeSignal work_signal_;

  std::mutex mutex_;
  std::optional<pb::NodeRecord> record_;
  bool is_in_catalog_ = false;
  bool is_suspended_ = true;
  // Of the node's key in the `catalog` of SetRecord.
  EtcdRevision mod_revision_ = 0;
  bool is_claim_registered_ = false;

  // Used only by the thread.
  std::unique_ptr<EtcdLease> lease_;
  // Empty if the next call must write.
  std::optional<pb::NodeRecord> written_record_;
  pb::LoadReport written_report_;
  TimePoint record_time_;
  TimePoint report_time_ = Clock::now();

  std::jthread thread_;
};

}  // namespace flashvec
