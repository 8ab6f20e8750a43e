// When the leader may write, change the members and acknowledge, as functions of its replica.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "catalog/replication/catalog_replica.h"

namespace flashvec {

// Whether a read quorum, or the store and a majority with unfenced votes, have a cluster record of
// `term`, so that no leader with a lower term can get an acknowledgement. Until then the leader
// must write no other record.
bool IsTermAccepted(const CatalogReplica& leader, uint64_t term);

// The members that have not applied a cluster record of `term`.
NodeIdSet ListMembersOutsideTerm(const CatalogReplica& leader, uint64_t term);

// Returns the next cluster record, if one is due. It does one of these:
// - names the successors of stopped processes, as unfenced unless they run in the same boot;
// - begins to add the running nodes of `catalog` to the members, and to evict those that have been
//   down for `eviction_delay` or whose running process has no vote, if enough nodes are running to
//   complete that;
// - changes `nonvoter_leases`, so that the nodes serve that cannot get a vote.
// `has_stopped` tells whether a node's registered process is known to have stopped. The result must
// be written only while the node records of its `stopped_members` are those of `catalog`.
std::optional<pb::ClusterRecord> PlanClusterChange(const Catalog& catalog,
                                                   const CatalogReplica& leader,
                                                   Duration eviction_delay,
                                                   NodePredicate has_stopped, LeaseTime now);

// Returns the record that follows the acknowledgement of `cluster`, if any. That
// acknowledgement has fenced every process that `cluster` does not name.
std::optional<pb::ClusterRecord> FinishClusterChange(const pb::ClusterRecord& cluster);

// Tracks the records of one version of the leader's whole replica. Not thread-safe.
class Acknowledgement {
 public:
  Acknowledgement(CatalogVersion version, uint64_t term)
      : term_(term), version_(std::move(version)) {}

  // Returns true once a write quorum has applied the records, they are durable, and no process
  // holds a lease without them. They are acknowledged if etcd confirms the term after that.
  bool CheckCompletion(const CatalogReplica& leader, LeaseTime now);
  // Whether the store has the records, or one member more than a read quorum. The store and any
  // majority then show them, even if one of its members is an old clone.
  bool IsDurable(const CatalogReplica& leader) const;

  NodeIdSet ListLaggingMembers(const CatalogReplica& leader) const;

 private:
  bool IsCoveredBy(const SharedVersion& version) const;
  bool HasApplied(const CatalogReplica& leader, const std::string& node_id) const;

  uint64_t term_;
  CatalogVersion version_;
  // By digest: whether a reported version covers `version_`. Most nodes report the same few.
  mutable std::map<uint64_t, bool> covering_versions_;
  // Since then every read quorum has included a member with the records.
  std::optional<LeaseTime> quorum_time_;
};

}  // namespace flashvec
