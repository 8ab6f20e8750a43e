// When the leader may write, change the members and acknowledge, as functions of its replica.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "catalog/replication/catalog_replica.h"

namespace flashvec {

// Whether a read quorum has applied a cluster record of `term`, so that no leader with a lower term
// can get an acknowledgement. Until then the leader must write no other record.
bool IsTermAccepted(const CatalogReplica& leader, uint64_t term);

// The members that have not applied a cluster record of `term`.
NodeIdSet ListMembersOutsideTerm(const CatalogReplica& leader, uint64_t term);

// Returns the record that begins to add the running nodes of `catalog` to the members, and to evict
// those that have been down for `eviction_delay`. Returns nullopt if there are none, or if too few
// nodes are running to complete the change. Requires that no change is in progress.
std::optional<pb::ClusterRecord> PlanMemberChange(const Catalog& catalog,
                                                  const CatalogReplica& leader,
                                                  Duration eviction_delay, LeaseTime now);

// Undoes one eviction of a planned change that leaves an even number of members. The write quorum
// is the same, and the node counts again as soon as it returns. Returns whether a change remains.
bool RetainMemberForOddCount(pb::ClusterRecord& cluster);

// Tracks the records of one version of the leader's whole replica. Not thread-safe.
class Acknowledgement {
 public:
  Acknowledgement(CatalogVersion version, uint64_t term)
      : term_(term), version_(std::move(version)) {}

  // Returns true once a write quorum has applied the records, and no other member holds a lease
  // without them. They are acknowledged if etcd confirms the term after that.
  bool CheckCompletion(const CatalogReplica& leader, LeaseTime now);

  NodeIdSet ListLaggingMembers(const CatalogReplica& leader) const;

 private:
  bool HasApplied(const PeerReport& report) const;

  uint64_t term_;
  CatalogVersion version_;
  // Since then every read quorum has included a member with the records.
  std::optional<LeaseTime> quorum_time_;
};

}  // namespace flashvec
