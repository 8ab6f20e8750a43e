#include "catalog/replication/leader_rules.h"

#include <algorithm>

#include "catalog/records.h"

namespace flashvec {
namespace {

bool IsInTerm(const SharedVersion& version, uint64_t term) {
  return FindRecordVersion(*version, kClusterRecordName).term == term;
}

// Whether the registered process of `node_id` answers the leader.
bool IsAnswering(const Catalog& catalog, const CatalogReplica& leader, const std::string& node_id,
                 LeaseTime now) {
  const PeerReport& report = leader.GetPeerReport(node_id);
  const pb::NodeRecord* node = catalog.FindNode(node_id);
  return node != nullptr && node->incarnation() == report.incarnation &&
         now < report.receive_time + 2 * kSyncInterval;
}

// Whether the process of `node_id` has found that it cannot take over the member's vote.
bool LacksVote(const Catalog& catalog, const CatalogReplica& leader, const std::string& node_id) {
  const PeerReport& report = leader.GetPeerReport(node_id);
  return report.role == pb::SyncMessage::ROLE_NONVOTING &&
         report.member_incarnation == GetMemberIncarnation(*catalog.cluster, node_id);
}

pb::NodeRecord& NameProcess(const pb::NodeRecord& node, pb::ClusterRecord& cluster) {
  return (*cluster.mutable_node_processes())[node.id()] = DescribeProcess(node);
}

std::optional<pb::ClusterRecord> PlanSuccessions(const Catalog& catalog) {
  std::optional<pb::ClusterRecord> cluster;
  for (const auto& [node_id, node] : catalog.nodes) {
    const uint64_t incarnation = GetMemberIncarnation(*catalog.cluster, node_id);
    if (incarnation == 0 && !IsFullMember(*catalog.cluster, node_id)) continue;
    if (node->incarnation() == incarnation) {
      const pb::NodeRecord& member = catalog.cluster->node_processes().at(node_id);
      if (member.is_withdrawn() || !catalog.HasNodeShutDown(node_id)) continue;
      if (!cluster) cluster = *catalog.cluster;
      cluster->mutable_node_processes()->at(node_id).set_is_withdrawn(true);
      continue;
    }
    if (!ClaimsVoteOf(*node, incarnation)) continue;
    if (!cluster) cluster = *catalog.cluster;
    const bool is_unfenced = IsProcessUnfenced(*catalog.cluster, *node);
    NameProcess(*node, *cluster).set_is_unfenced(is_unfenced);
    if (is_unfenced) AwaitNonvoterLeases(*cluster);
  }
  return cluster;
}

// Only a process that has answered this leader counts. A loss of etcd, and with it of a successor's
// record, would have ended the term.
NodeIdSet ListStoppedMembers(const Catalog& catalog, const CatalogReplica& leader,
                             NodePredicate has_stopped) {
  return ListMembersExcept(*catalog.cluster, [&](const std::string& node_id) {
    const pb::NodeRecord* node = catalog.FindNode(node_id);
    return node == nullptr ||
           node->incarnation() != GetMemberIncarnation(*catalog.cluster, node_id) ||
           node->incarnation() != leader.GetPeerReport(node_id).incarnation ||
           !has_stopped(node_id);
  });
}

NodeIdSet ListRunningVoters(const pb::ClusterRecord& cluster, const CatalogReplica& leader,
                            const NodeIdSet& stopped_nodes, LeaseTime now) {
  return ListMembersExcept(cluster, [&](const std::string& node_id) {
    return now >= leader.GetPeerReport(node_id).receive_time + 2 * kSyncInterval ||
           !leader.IsVoter(node_id, cluster) || stopped_nodes.contains(node_id);
  });
}

bool CanCompleteChange(const pb::ClusterRecord& cluster, const CatalogReplica& leader,
                       const NodeIdSet& stopped_nodes, LeaseTime now) {
  const NodeIdSet voters = ListRunningVoters(cluster, leader, stopped_nodes, now);
  return leader.HasPeerQuorum(cluster, Quorum::kWrite,
                              [&](const std::string& node_id) { return voters.contains(node_id); });
}

// Lets the change in `cluster` complete without the members that have
// stopped, which hold no lease.
std::optional<pb::ClusterRecord> EvictStoppedMembers(pb::ClusterRecord cluster,
                                                     const CatalogReplica& leader,
                                                     const NodeIdSet& stopped_nodes,
                                                     LeaseTime now) {
  for (const std::string& node_id : stopped_nodes) {
    EraseNode(*cluster.mutable_members(), node_id);
    if (!ContainsNode(cluster.stopped_members(), node_id)) cluster.add_stopped_members(node_id);
  }
  if (cluster.members().empty() || !CanCompleteChange(cluster, leader, stopped_nodes, now)) {
    return std::nullopt;
  }
  return cluster;
}

std::optional<pb::ClusterRecord> PlanMemberChange(const Catalog& catalog,
                                                  const CatalogReplica& leader,
                                                  Duration eviction_delay,
                                                  NodePredicate has_stopped, LeaseTime now) {
  const pb::ClusterRecord& old_cluster = *catalog.cluster;
  if (IsChangingMembers(old_cluster)) {
    const NodeIdSet stopped_nodes = ListStoppedMembers(catalog, leader, has_stopped);
    if (CanCompleteChange(old_cluster, leader, stopped_nodes, now)) return std::nullopt;
    return EvictStoppedMembers(old_cluster, leader, stopped_nodes, now);
  }
  const auto is_running = [&](const std::string& node_id) {
    return catalog.IsNodeRunning(node_id) && IsAnswering(catalog, leader, node_id, now);
  };
  const NodeIdSet old_members(old_cluster.members().begin(), old_cluster.members().end());
  NodeIdSet members = old_members;
  std::erase_if(members, [&](const std::string& node_id) {
    // The eviction ends the earlier process's vote, and the next change adds the running one.
    if (is_running(node_id)) return LacksVote(catalog, leader, node_id);
    const auto reports_silence = [&](const std::string& id) {
      return leader.GetPeerReport(id).silent_members.contains(node_id);
    };
    const Duration down_duration =
        std::max(leader.GetSilenceDuration(node_id, now), GetDownDuration(old_cluster, node_id));
    return !catalog.IsNodeRunning(node_id) &&
           leader.HasPeerQuorum(old_cluster, Quorum::kWrite, reports_silence) &&
           leader.IsSilent(node_id, now) && down_duration >= eviction_delay;
  });
  NodeIdSet added_nodes;
  for (const auto& [node_id, node] : catalog.nodes) {
    if (!old_members.contains(node_id) && is_running(node_id)) added_nodes.insert(node_id);
  }
  members.insert(added_nodes.begin(), added_nodes.end());
  if (members == old_members || members.empty()) return std::nullopt;

  pb::ClusterRecord cluster = old_cluster;
  BeginMemberChange(members, cluster);
  for (const std::string& node_id : added_nodes) NameProcess(*catalog.FindNode(node_id), cluster);
  const NodeIdSet stopped_nodes = ListStoppedMembers(catalog, leader, has_stopped);
  if (CanCompleteChange(cluster, leader, stopped_nodes, now)) return cluster;
  // Only a majority of all nodes begins such a change.
  const size_t voter_count = ListRunningVoters(cluster, leader, stopped_nodes, now).size();
  if (2 * voter_count <= old_members.size() + added_nodes.size()) return std::nullopt;
  return EvictStoppedMembers(std::move(cluster), leader, stopped_nodes, now);
}

pb::ClusterRecord::NonvoterLeases PlanNonvoterLeases(const Catalog& catalog,
                                                     const CatalogReplica& leader, LeaseTime now) {
  const pb::ClusterRecord& cluster = *catalog.cluster;
  const bool has_nonvoter = std::ranges::any_of(catalog.nodes, [&](const auto& node) {
    const std::string& node_id = node.first;
    return !leader.IsSilent(node_id, now) &&
           (!IsFullMember(cluster, node_id) || !leader.IsVoter(node_id) ||
            leader.IsPeerUnfenced(node_id, cluster));
  });
  if (cluster.nonvoter_leases() == pb::ClusterRecord::NONVOTER_LEASES_GRANTED) {
    return has_nonvoter ? cluster.nonvoter_leases() : pb::ClusterRecord::NONVOTER_LEASES_AWAITED;
  }
  const auto may_vote = [&](const std::string& node_id) {
    return !leader.IsSilent(node_id, now) && !LacksVote(catalog, leader, node_id);
  };
  if (!has_nonvoter || leader.HasPeerQuorum(cluster, Quorum::kWrite, may_vote)) {
    return cluster.nonvoter_leases();
  }
  // The next leader must know of such leases even if etcd is lost.
  const auto has_saved_record = [&](const std::string& node_id) {
    return FindRecordVersion(*leader.GetPeerReport(node_id).applied_version, kClusterRecordName) ==
           GetRecordVersion(cluster);
  };
  return cluster.nonvoter_leases() == pb::ClusterRecord::NONVOTER_LEASES_AWAITED &&
                 leader.HasPeerQuorum(cluster, Quorum::kSingle, has_saved_record)
             ? pb::ClusterRecord::NONVOTER_LEASES_GRANTED
             : pb::ClusterRecord::NONVOTER_LEASES_AWAITED;
}

bool HasUnfencedMember(const pb::ClusterRecord& cluster) {
  return std::any_of(cluster.node_processes().begin(), cluster.node_processes().end(),
                     [](const auto& entry) { return entry.second.is_unfenced(); });
}

}  // namespace

bool IsTermAccepted(const CatalogReplica& leader, uint64_t term) {
  const pb::ClusterRecord& cluster = *leader.records().cluster;
  const auto is_in_term = [&](const std::string& id) {
    return IsInTerm(leader.GetPeerReport(id).applied_version, term);
  };
  return leader.HasPeerQuorum(cluster, Quorum::kRead, is_in_term) ||
         (IsInTerm(leader.stored_version(), term) &&
          HasQuorum(cluster, Quorum::kMajority, is_in_term));
}

NodeIdSet ListMembersOutsideTerm(const CatalogReplica& leader, uint64_t term) {
  return ListMembersExcept(*leader.records().cluster, [&](const std::string& id) {
    return IsInTerm(leader.GetPeerReport(id).applied_version, term);
  });
}

std::optional<pb::ClusterRecord> PlanClusterChange(const Catalog& catalog,
                                                   const CatalogReplica& leader,
                                                   Duration eviction_delay,
                                                   NodePredicate has_stopped, LeaseTime now) {
  if (auto cluster = PlanSuccessions(catalog)) return cluster;
  if (auto cluster = PlanMemberChange(catalog, leader, eviction_delay, has_stopped, now)) {
    return cluster;
  }
  const auto nonvoter_leases = PlanNonvoterLeases(catalog, leader, now);
  if (nonvoter_leases == catalog.cluster->nonvoter_leases()) return std::nullopt;
  pb::ClusterRecord cluster = *catalog.cluster;
  cluster.set_nonvoter_leases(nonvoter_leases);
  return cluster;
}

std::optional<pb::ClusterRecord> FinishClusterChange(const pb::ClusterRecord& cluster) {
  const bool awaits_leases =
      cluster.nonvoter_leases() == pb::ClusterRecord::NONVOTER_LEASES_AWAITED;
  if (!IsChangingMembers(cluster) && !awaits_leases && !HasUnfencedMember(cluster)) {
    return std::nullopt;
  }
  pb::ClusterRecord result = cluster;
  if (awaits_leases) result.clear_nonvoter_leases();
  result.clear_previous_members();
  result.clear_stopped_members();
  for (const auto& [node_id, process] : cluster.node_processes()) {
    result.mutable_node_processes()->at(node_id).clear_is_unfenced();
    if (!ContainsNode(cluster.members(), node_id)) result.mutable_node_processes()->erase(node_id);
  }
  return result;
}

bool Acknowledgement::IsCoveredBy(const SharedVersion& version) const {
  const auto [entry, is_new] = covering_versions_.try_emplace(version.digest);
  if (is_new) {
    entry->second = IsInTerm(version, term_) && CoversVersion(*version, version_);
  }
  return entry->second;
}

bool Acknowledgement::HasApplied(const CatalogReplica& leader, const std::string& node_id) const {
  return IsCoveredBy(leader.GetPeerReport(node_id).applied_version) && leader.IsVoter(node_id);
}

NodeIdSet Acknowledgement::ListLaggingMembers(const CatalogReplica& leader) const {
  return ListMembersExcept(*leader.records().cluster,
                           [&](const std::string& id) { return HasApplied(leader, id); });
}

bool Acknowledgement::IsDurable(const CatalogReplica& leader) const {
  return IsCoveredBy(leader.stored_version()) ||
         HasQuorum(
             *leader.records().cluster, Quorum::kRead,
             [&](const std::string& id) { return HasApplied(leader, id); },
             /*is_unfenced=*/[](const std::string&) { return true; });
}

bool Acknowledgement::CheckCompletion(const CatalogReplica& leader, LeaseTime now) {
  const pb::ClusterRecord& cluster = *leader.records().cluster;
  const auto has_applied = [&](const std::string& id) { return HasApplied(leader, id); };
  if (!leader.HasPeerQuorum(cluster, Quorum::kWrite, has_applied)) return false;
  if (!quorum_time_) quorum_time_ = now;
  if (!IsDurable(leader)) return false;
  if (now - *quorum_time_ >= kFencingDelay) return true;

  // The rest applies only if no process has a lease except those that the cluster record names.
  const NodeIdSet successors = ListMembersExcept(cluster, [&](const std::string& id) {
    const uint64_t incarnation = GetMemberIncarnation(cluster, id);
    return !has_applied(id) || incarnation == 0 ||
           incarnation == leader.GetPeerReport(id).incarnation;
  });
  const NodeIdSet granting_members = ListMembersExcept(cluster, [&](const std::string& id) {
    return !has_applied(id) || !leader.GetPeerReport(id).has_granted_to_unnamed_process;
  });
  if (cluster.nonvoter_leases() != pb::ClusterRecord::NONVOTER_LEASES_NONE || !successors.empty() ||
      HasUnfencedMember(cluster) || !granting_members.empty() ||
      leader.HasGrantedToUnnamedProcess(now) || leader.MayHaveMissedLeases(now)) {
    return false;
  }
  // A member that cannot write its disk forgets the change at a restart. If its process still ran
  // after the quorum had the change, a successor gets no lease without it.
  const auto serves_change = [&](const std::string& id) {
    const PeerReport& report = leader.GetPeerReport(id);
    return report.incarnation == GetMemberIncarnation(cluster, id) &&
           report.echoed_time > *quorum_time_ && !report.has_granted_to_unnamed_process &&
           IsCoveredBy(report.unsaved_version);
  };
  // A member that has been down for longer than kFencingDelay causes no delay.
  return std::ranges::all_of(ListLaggingMembers(leader), [&](const std::string& lagging_id) {
    if (serves_change(lagging_id)) return true;
    return leader.IsSilent(lagging_id, now) &&
           leader.HasPeerQuorum(cluster, Quorum::kWrite, [&](const std::string& id) {
             return has_applied(id) && leader.GetPeerReport(id).silent_members.contains(lagging_id);
           });
  });
}

}  // namespace flashvec
