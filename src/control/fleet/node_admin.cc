#include "control/fleet/node_admin.h"

#include <algorithm>
#include <string>

#include <absl/strings/str_format.h>

#include "catalog/records.h"
#include "control/fleet/cluster_status.h"
#include "util/name.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

absl::Status CheckReplicasCanMove(const Catalog& catalog, const std::string& node_id) {
  const auto can_take_replicas = [&](const auto& node) {
    return node.first != node_id && catalog.IsNodeAvailable(node.first) &&
           !catalog.IsNodeDraining(node.first);
  };
  if (std::ranges::any_of(catalog.nodes, can_take_replicas)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("no other node is available to take the replicas of \"%s\"", node_id));
}

bool IsListedAsMember(const pb::ClusterRecord& cluster, const std::string& node_id) {
  return ContainsNode(cluster.members(), node_id) ||
         ContainsNode(cluster.previous_members(), node_id);
}

// The shutdown of an unfenced process, or of one without a vote, says nothing about the member's
// other processes.
bool HasShutDown(const Catalog& catalog, const std::string& node_id) {
  if (!catalog.HasNodeShutDown(node_id)) return false;
  const pb::NodeRecord& node = *catalog.FindNode(node_id);
  const uint64_t incarnation = GetMemberIncarnation(*catalog.cluster, node_id);
  return (node.incarnation() == incarnation || ClaimsVoteOf(node, incarnation)) &&
         !IsProcessUnfenced(*catalog.cluster, node);
}

// Returns OK if no process can hold a lease as the member `node_id`.
absl::Status CheckMemberHasStopped(CatalogLeader& leader, const Catalog& catalog,
                                   const std::string& node_id) {
  const bool has_shut_down = HasShutDown(catalog, node_id);
  // A restore of etcd can lose the record of a successor, but ends the term.
  const uint64_t answering_incarnation =
      leader.sync().Read([&](const CatalogReplica& replica, LeaseTime) {
        return replica.GetPeerReport(node_id).incarnation;
      });
  if (has_shut_down && catalog.FindNode(node_id)->incarnation() == answering_incarnation) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "too few nodes are running to ensure that node \"%s\" no longer answers queries%s; check "
      "that "
      "its process has stopped, and pass --force",
      node_id,
      has_shut_down ? " (its shutdown precedes the leader's term, and a restored etcd would not "
                      "show a later start)"
                    : ""));
}

absl::Status CreateMissingNodeError(const std::string& node_id) {
  return absl::NotFoundError(absl::StrFormat("node \"%s\" does not exist", node_id));
}

// After the loss of etcd, a lost node has no record and may be named only by the other records.
bool IsNodeKnown(const Catalog& catalog, const std::string& node_id) {
  for (const auto& [name, index] : catalog.indexes) {
    for (const auto& [shard_id, placement] : index->placements()) {
      if (HasReplicaOn(placement, node_id)) return true;
    }
  }
  return catalog.FindNode(node_id) != nullptr || catalog.IsNodeDraining(node_id) ||
         IsListedAsMember(*catalog.cluster, node_id);
}

absl::Status CreateRunningNodeError(const std::string& node_id) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "node \"%s\" is running; drain and stop it, or wait until its lease expires", node_id));
}

struct ProbeResult {
  // A write quorum is running, which can end the lease of another member.
  bool has_quorum = false;
  NodeIdSet running_members;
};

absl::StatusOr<ProbeResult> ProbeOtherMembers(CatalogLeader& leader, const std::string& node_id) {
  const LeaseTime start_time = GetLeaseTime();
  const absl::Status status = leader.ProbeMembers().status();
  if (!absl::IsFailedPrecondition(status)) RETURN_IF_ERROR(status);
  return leader.sync().Read(
      [&](const CatalogReplica& replica, LeaseTime) -> absl::StatusOr<ProbeResult> {
        const auto is_missing = [&](const std::string& id) {
          return replica.GetPeerReport(id).echoed_time < start_time;
        };
        if (!is_missing(node_id)) return CreateRunningNodeError(node_id);
        return ProbeResult{status.ok(), ListMembersExcept(*replica.records().cluster, is_missing)};
      });
}

absl::Status EraseMember(const std::string& node_id, const ProbeResult& probe,
                         const absl::Status& stop_status, pb::ClusterRecord& cluster) {
  EraseNode(*cluster.mutable_draining_nodes(), node_id);
  cluster.mutable_down_seconds()->erase(node_id);
  NodeIdSet members(cluster.members().begin(), cluster.members().end());
  if (members.erase(node_id) == 0 && !ContainsNode(cluster.previous_members(), node_id)) {
    return absl::OkStatus();
  }
  if (probe.has_quorum) {
    if (IsChangingMembers(cluster)) return absl::UnavailableError("the members are changing");
    BeginMemberChange(members, cluster);
  } else {
    RETURN_IF_ERROR(stop_status);
    const auto is_running = [&](const std::string& id) {
      return probe.running_members.contains(id);
    };
    RemoveStoppedMember(node_id, is_running, cluster);
  }
  return absl::OkStatus();
}

// Gives the member's vote to the running process of `node`.
absl::Status ReplaceMemberProcess(CatalogLeader& leader, const pb::NodeRecord& node,
                                  const RequestKey& key) {
  RETURN_IF_ERROR(leader.editor().EditClusterOnce(key, [&](pb::ClusterRecord& cluster) {
    if (IsListedAsMember(cluster, node.id())) {
      (*cluster.mutable_node_processes())[node.id()] = DescribeProcess(node);
      AwaitNonvoterLeases(cluster);
    }
    return absl::OkStatus();
  }));
  return leader.StoreClusterRecord();
}

absl::Status EraseReplicas(CatalogEditor& editor, const Catalog& catalog,
                           const std::string& node_id) {
  const auto erase_replicas = [&](pb::IndexRecord& index) {
    for (auto& [shard_id, placement] : *index.mutable_placements()) {
      EraseNode(*placement.mutable_nodes(), node_id);
      EraseNode(*placement.mutable_retiring_nodes(), node_id);
    }
    return absl::OkStatus();
  };
  for (const auto& [name, index] : catalog.indexes) {
    if (!IsDropped(*index)) RETURN_IF_ERROR(editor.EditIndex(name, erase_replicas).status());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<v1::NodeInfo> SetNodeDraining(CatalogLeader& leader,
                                             const v1::DrainNodeRequest& request) {
  const std::string& node_id = request.node_id();
  RETURN_IF_ERROR(ValidateName("node_id", node_id));
  ASSIGN_OR_RETURN(Catalog catalog, leader.editor().Read());
  if (catalog.FindNode(node_id) == nullptr) return CreateMissingNodeError(node_id);
  const CatalogEntry<pb::NodeRecord> node = catalog.nodes.at(node_id);
  const RequestKey key(request);
  ASSIGN_OR_RETURN(const bool is_repeated,
                   leader.editor().IsRequestRecorded(*catalog.cluster, key));
  if (!is_repeated) {
    if (!request.cancel()) RETURN_IF_ERROR(CheckReplicasCanMove(catalog, node_id));
    RETURN_IF_ERROR(leader.ProbeMembers().status());
  }
  RETURN_IF_ERROR(leader.editor().EditClusterOnce(key, [&](pb::ClusterRecord& cluster) {
    EraseNode(*cluster.mutable_draining_nodes(), node_id);
    if (!request.cancel()) cluster.add_draining_nodes(node_id);
    return absl::OkStatus();
  }));
  RETURN_IF_ERROR(leader.AcknowledgeChanges());
  ASSIGN_OR_RETURN(catalog, leader.editor().Read());
  return DescribeNode(*node, catalog);
}

absl::Status DeleteNode(CatalogLeader& leader, const v1::RemoveNodeRequest& request,
                        LostMembers& lost_members) {
  const std::string& node_id = request.node_id();
  RETURN_IF_ERROR(ValidateName("node_id", node_id));
  CatalogEditor& editor = leader.editor();
  if (request.force()) {
    // The recovery may be waiting for this node.
    ASSIGN_OR_RETURN(const Catalog catalog, editor.ReadUnchecked());
    const bool is_running = catalog.IsNodeRunning(node_id);
    const bool is_store_unconfirmed = leader.sync().Read(
        [](const CatalogReplica& replica, LeaseTime) { return replica.is_store_unconfirmed(); });
    if (!is_running || (is_store_unconfirmed && catalog.FindNode(node_id)->cluster_id() == 0)) {
      if (is_store_unconfirmed || IsListedAsMember(*leader.sync().GetRecords().cluster, node_id)) {
        const std::lock_guard lock(lost_members.mutex);
        lost_members.node_ids.insert(node_id);
      }
      leader.sync().Update(
          [&](CatalogReplica& replica, LeaseTime) { replica.MarkNodeLost(node_id); });
      // A running node has lost only its copy, and is a member again after the recovery.
      if (is_running) return editor.WaitForRecovery();
    }
  }
  ASSIGN_OR_RETURN(const Catalog catalog, editor.Read());
  const RequestKey key(request);
  ASSIGN_OR_RETURN(const bool is_repeated,
                   leader.editor().IsRequestRecorded(*catalog.cluster, key));
  if (!is_repeated && !IsNodeKnown(catalog, node_id)) {
    const std::lock_guard lock(lost_members.mutex);
    if (!lost_members.node_ids.contains(node_id)) return CreateMissingNodeError(node_id);
  }
  const bool is_available = catalog.IsNodeRunning(node_id);
  const bool has_rejoined =
      is_repeated && (is_available || ContainsNode(catalog.cluster->members(), node_id));
  if (has_rejoined) return absl::OkStatus();
  if (is_available) {
    const pb::NodeRecord& node = *catalog.FindNode(node_id);
    const bool lacks_vote =
        IsListedAsMember(*catalog.cluster, node_id) &&
        (node.incarnation() != GetMemberIncarnation(*catalog.cluster, node_id) ||
         IsMemberUnfenced(*catalog.cluster, node_id));
    return request.force() && lacks_vote ? ReplaceMemberProcess(leader, node, key)
                                         : CreateRunningNodeError(node_id);
  }
  ASSIGN_OR_RETURN(const ProbeResult probe, ProbeOtherMembers(leader, node_id));
  // The node may have started during the probe.
  ASSIGN_OR_RETURN(const Catalog current_catalog, editor.Read());
  const absl::Status stop_status =
      request.force() ? absl::OkStatus() : CheckMemberHasStopped(leader, current_catalog, node_id);
  RETURN_IF_ERROR(editor.EditClusterOnce(key, [&](pb::ClusterRecord& cluster) {
    return EraseMember(node_id, probe, stop_status, cluster);
  }));
  RETURN_IF_ERROR(EraseReplicas(editor, catalog, node_id));
  RETURN_IF_ERROR(editor.Commit(CreateNodeDeletion(node_id)).status());
  return probe.has_quorum ? leader.AcknowledgeChanges() : leader.StoreClusterRecord();
}

}  // namespace flashvec
