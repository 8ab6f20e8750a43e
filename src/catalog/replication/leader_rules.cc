#include "catalog/replication/leader_rules.h"

#include <algorithm>

namespace flashvec {
namespace {

bool IsInTerm(const PeerReport& report, uint64_t term) {
  return FindRecordVersion(report.applied_version, kClusterRecordName).term == term;
}

}  // namespace

bool IsTermAccepted(const CatalogReplica& leader, uint64_t term) {
  return HasQuorum(*leader.records().cluster, Quorum::kRead,
                   [&](const std::string& id) { return IsInTerm(leader.GetPeerReport(id), term); });
}

NodeIdSet ListMembersOutsideTerm(const CatalogReplica& leader, uint64_t term) {
  return ListMembersExcept(*leader.records().cluster, [&](const std::string& id) {
    return IsInTerm(leader.GetPeerReport(id), term);
  });
}

std::optional<pb::ClusterRecord> PlanMemberChange(const Catalog& catalog,
                                                  const CatalogReplica& leader,
                                                  Duration eviction_delay, LeaseTime now) {
  const auto is_running = [&](const std::string& node_id) {
    return now < leader.GetPeerReport(node_id).receive_time + 2 * kSyncInterval;
  };
  const NodeIdSet old_members(catalog.cluster->members().begin(), catalog.cluster->members().end());
  NodeIdSet members = old_members;
  for (const auto& [node_id, node] : catalog.nodes) {
    if (catalog.IsNodeRunning(node_id) && is_running(node_id)) members.insert(node_id);
  }
  std::erase_if(members, [&](const std::string& node_id) {
    const auto reports_silence = [&](const std::string& id) {
      return leader.GetPeerReport(id).silent_members.contains(node_id);
    };
    const Duration down_duration = std::max(leader.GetSilenceDuration(node_id, now),
                                            GetDownDuration(*catalog.cluster, node_id));
    return !catalog.IsNodeRunning(node_id) &&
           HasQuorum(*catalog.cluster, Quorum::kWrite, reports_silence) &&
           leader.IsSilent(node_id, now) && down_duration >= eviction_delay;
  });
  if (members == old_members) return std::nullopt;
  pb::ClusterRecord cluster = *catalog.cluster;
  BeginMemberChange(members, cluster);
  if (!HasQuorum(cluster, Quorum::kWrite, is_running)) return std::nullopt;
  return cluster;
}

bool RetainMemberForOddCount(pb::ClusterRecord& cluster) {
  // Once a draining node has stopped, too few may be running for the eviction.
  if (!cluster.draining_nodes().empty()) return true;
  NodeIdSet members(cluster.members().begin(), cluster.members().end());
  const NodeIdSet previous_members(cluster.previous_members().begin(),
                                   cluster.previous_members().end());
  for (const std::string& node_id : previous_members) {
    if (members.size() % 2 == 0) members.insert(node_id);
  }
  cluster.mutable_members()->Assign(members.begin(), members.end());
  return members != previous_members;
}

bool Acknowledgement::HasApplied(const PeerReport& report) const {
  return IsInTerm(report, term_) && CoversVersion(report.applied_version, version_);
}

NodeIdSet Acknowledgement::ListLaggingMembers(const CatalogReplica& leader) const {
  return ListMembersExcept(*leader.records().cluster, [&](const std::string& id) {
    return HasApplied(leader.GetPeerReport(id));
  });
}

bool Acknowledgement::CheckCompletion(const CatalogReplica& leader, LeaseTime now) {
  const pb::ClusterRecord& cluster = *leader.records().cluster;
  const auto has_applied = [&](const std::string& id) {
    return HasApplied(leader.GetPeerReport(id));
  };
  if (!HasQuorum(cluster, Quorum::kWrite, has_applied)) return false;
  if (!quorum_time_) quorum_time_ = now;
  if (now - *quorum_time_ >= kFencingDelay) return true;

  // A member that has been down for longer than that causes no delay.
  return std::ranges::all_of(ListLaggingMembers(leader), [&](const std::string& lagging_id) {
    return leader.IsSilent(lagging_id, now) &&
           HasQuorum(cluster, Quorum::kWrite, [&](const std::string& id) {
             return has_applied(id) && leader.GetPeerReport(id).silent_members.contains(lagging_id);
           });
  });
}

}  // namespace flashvec
