#include "catalog/replication/membership.h"

#include <algorithm>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "catalog/records.h"
#include "catalog/replication/process_location.h"

namespace flashvec {
namespace {

// With fewer members, one node is a read quorum, and no vote can end its lease; see
// journal/cloned-nodes.md.
constexpr int kMinCloneTolerantMemberCount = 3;

int GetQuorumSize(Quorum quorum, int member_count) {
  if (quorum == Quorum::kSingle) return 1;
  // A majority stands in for a read quorum with an ignored vote, and two members ignore none.
  if (quorum == Quorum::kMajority && member_count < kMinCloneTolerantMemberCount) return 1;
  return quorum == Quorum::kRead ? (member_count + 1) / 2 : member_count / 2 + 1;
}

}  // namespace

bool HasQuorum(const pb::ClusterRecord& cluster, Quorum quorum, NodePredicate predicate) {
  return HasQuorum(cluster, quorum, predicate, [](const std::string&) { return false; });
}

bool HasQuorum(const pb::ClusterRecord& cluster, Quorum quorum, NodePredicate predicate,
               NodePredicate is_unfenced) {
  const auto has_quorum_of = [&](const NodeIdList& members) {
    int vote_count = 0;
    bool has_unfenced_vote = false;
    for (const std::string& node_id : members) {
      if (predicate(node_id) ||
          (quorum == Quorum::kWrite && ContainsNode(cluster.stopped_members(), node_id))) {
        ++vote_count;
        has_unfenced_vote |= is_unfenced(node_id);
      }
    }
    if (has_unfenced_vote && members.size() >= kMinCloneTolerantMemberCount) --vote_count;
    return members.empty() || vote_count >= GetQuorumSize(quorum, members.size());
  };
  return has_quorum_of(cluster.members()) && has_quorum_of(cluster.previous_members());
}

bool IsMemberUnfenced(const pb::ClusterRecord& cluster, std::string_view node_id) {
  const auto entry = cluster.node_processes().find(node_id);
  return entry != cluster.node_processes().end() && entry->second.is_unfenced();
}

bool IsProcessUnfenced(const pb::ClusterRecord& cluster, const pb::NodeRecord& process) {
  const auto entry = cluster.node_processes().find(process.id());
  if (entry == cluster.node_processes().end()) return false;
  const pb::NodeRecord& member = entry->second;
  return member.is_unfenced() || (member.incarnation() != process.incarnation() &&
                                  !HaveSameBoot(member.location(), process.location()));
}

NodeIdSet ListMembersExcept(const pb::ClusterRecord& cluster, NodePredicate predicate) {
  NodeIdSet members;
  for (const NodeIdList* node_ids : {&cluster.members(), &cluster.previous_members()}) {
    for (const std::string& node_id : *node_ids) {
      if (!predicate(node_id)) members.insert(node_id);
    }
  }
  return members;
}

bool IsFullMember(const pb::ClusterRecord& cluster, std::string_view node_id) {
  return ContainsNode(cluster.members(), node_id) &&
         (!IsChangingMembers(cluster) || ContainsNode(cluster.previous_members(), node_id));
}

void BeginMemberChange(const NodeIdSet& members, pb::ClusterRecord& cluster) {
  CHECK(!IsChangingMembers(cluster));
  *cluster.mutable_previous_members() = cluster.members();
  cluster.clear_stopped_members();
  cluster.mutable_members()->Assign(members.begin(), members.end());
}

void EraseStoppedMember(std::string_view node_id, pb::ClusterRecord& cluster) {
  EraseNode(*cluster.mutable_members(), node_id);
  EraseNode(*cluster.mutable_previous_members(), node_id);
  cluster.mutable_node_processes()->erase(node_id);
}

void RemoveStoppedMember(const std::string& node_id, NodePredicate is_running,
                         pb::ClusterRecord& cluster) {
  pb::ClusterRecord changed_cluster = cluster;
  EraseStoppedMember(node_id, cluster);
  if (IsChangingMembers(changed_cluster) || HasQuorum(cluster, Quorum::kWrite, is_running)) return;
  const NodeIdSet members =
      ListMembersExcept(cluster, [&](const std::string& id) { return !is_running(id); });
  BeginMemberChange(members, changed_cluster);
  changed_cluster.add_stopped_members(node_id);
  if (!members.empty() && HasQuorum(changed_cluster, Quorum::kWrite, is_running)) {
    cluster = std::move(changed_cluster);
  }
}

uint64_t GetMemberIncarnation(const pb::ClusterRecord& cluster, std::string_view node_id) {
  const auto entry = cluster.node_processes().find(node_id);
  return entry == cluster.node_processes().end() ? 0 : entry->second.incarnation();
}

void AwaitNonvoterLeases(pb::ClusterRecord& cluster) {
  cluster.set_nonvoter_leases(
      std::max(cluster.nonvoter_leases(), pb::ClusterRecord::NONVOTER_LEASES_AWAITED));
}

std::string DescribeMissingVote(const pb::ClusterRecord& cluster, const std::string& node_id) {
  const auto entry = cluster.node_processes().find(node_id);
  const std::string process =
      entry == cluster.node_processes().end()
          ? ""
          : absl::StrCat(" ", entry->second.pid(), " at ", entry->second.addresses().grpc());
  return absl::StrCat(
      "node.id ", node_id, " belongs to the member's earlier process", process,
      ", which may still be running or have restarted while etcd was full; unless the other "
      "members have a majority, check that it has stopped and run `flashvec remove-node ",
      node_id, " --force`");
}

std::string DescribeUnfencedVotes(const pb::ClusterRecord& cluster,
                                  const NodeIdSet& unfenced_members) {
  const int member_count = std::max(cluster.members_size(), cluster.previous_members_size());
  if (unfenced_members.empty() || member_count < kMinCloneTolerantMemberCount) return "";
  return absl::StrCat("; a quorum needs one more node, because the reboot or move of ",
                      FormatNodeIds(unfenced_members),
                      " is indistinguishable from a clone: start a missing node, or check that it "
                      "has stopped and run `flashvec remove-node NODE --force`");
}

Duration GetDownDuration(const pb::ClusterRecord& cluster, std::string_view node_id) {
  const auto entry = cluster.down_seconds().find(node_id);
  return entry == cluster.down_seconds().end() ? Duration::zero() : FromSeconds(entry->second);
}

std::string FormatNodeIds(const NodeIdSet& node_ids) {
  return absl::StrCat(node_ids.size() == 1 ? "node " : "nodes ", absl::StrJoin(node_ids, ", "));
}

}  // namespace flashvec
