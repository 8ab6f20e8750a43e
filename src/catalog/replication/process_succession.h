// Decides whether a node's process may take over the vote of the process that the cluster record
// names for its id; see "One vote for each node id" in docs/internals/catalog.md. It does no I/O.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include <absl/status/status.h>

#include "catalog/catalog.h"
#include "flashvec/internal/catalog_sync.pb.h"

namespace flashvec {

// The fields of `node` that identify its process.
pb::NodeRecord DescribeProcess(const pb::NodeRecord& node);

// Whether the process of `node` may be voting as a successor of `incarnation`, which is 0 for a
// member without a named process.
bool ClaimsVoteOf(const pb::NodeRecord& node, uint64_t incarnation);

// Not thread-safe.
class ProcessSuccession {
 public:
  // Whether the calling process can establish that an earlier one has stopped.
  using StopPredicate = std::function<bool(const pb::NodeRecord&)>;

  // `saved_process` is the last CreateRecord that was saved in the state directory.
  ProcessSuccession(const pb::NodeRecord& identity,
                    const std::optional<pb::NodeRecord>& saved_process, StopPredicate has_stopped);

  // Update must follow.
  void ObserveEtcd(const Catalog& catalog);
  // To be called when etcd has no space for this process's record. Returns whether the process may
  // vote without it. Otherwise it no longer claims the vote of the process that `cluster` names.
  // Update must follow.
  bool ObserveFullEtcd(const pb::ClusterRecord& cluster);
  // To be called whenever the newest `cluster` record changes, and periodically.
  void Update(const pb::ClusterRecord& cluster);

  const pb::NodeRecord& identity() const { return identity_; }
  pb::SyncMessage::Role role() const { return role_; }
  // The incarnation that `cluster` names for the node id, or 0.
  uint64_t member_incarnation() const { return member_incarnation_; }
  // The cluster record named this process and now names a later one. This is permanent.
  bool is_replaced() const { return !replacement_status_.ok(); }

  // DescribeProcess, with `predecessor_incarnation`, `other_processes` and
  // `follows_unrecorded_restart`.
  pb::NodeRecord CreateRecord() const;
  // Returns FAILED_PRECONDITION if the process must not overwrite the node record in `catalog`.
  absl::Status CheckMayRegister(const Catalog& catalog) const;

 private:
  void AddProcess(const pb::NodeRecord& node, bool has_stopped);
  void AddRecord(const pb::NodeRecord& node, bool has_stopped);
  bool IsStopped(uint64_t incarnation) const;
  // Whether this process holds the lock of the named process's state directory, which only one
  // can at a time. Requires that `cluster` names a process.
  bool HoldsMemberDirectory(const pb::ClusterRecord& cluster) const;

  pb::NodeRecord identity_;
  StopPredicate has_stopped_;
  // The other processes with this id, in the order of their discovery.
  std::vector<pb::NodeRecord> processes_;
  // Those that were running after this one had started, so no reboot has stopped them.
  std::set<uint64_t> concurrent_incarnations_;
  // This process's record, as etcd has last shown it.
  std::optional<pb::NodeRecord> registered_record_;
  // The other process that holds the id's lease in etcd, or 0.
  uint64_t leased_incarnation_ = 0;
  // Those of `processes_` when the cluster record first named this process.
  std::optional<std::set<uint64_t>> earlier_incarnations_;
  // The member whose vote another process may have claimed without a record in etcd.
  std::optional<uint64_t> contested_incarnation_;
  // See pb::NodeRecord.
  bool follows_unrecorded_restart_ = false;
  // As etcd has last shown it.
  bool has_registration_key_ = false;

  uint64_t member_incarnation_ = 0;
  std::optional<uint64_t> predecessor_incarnation_;
  pb::SyncMessage::Role role_ = pb::SyncMessage::ROLE_REGISTERING;
  absl::Status replacement_status_;
};

}  // namespace flashvec
