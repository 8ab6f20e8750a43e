#include "catalog/replication/membership.h"

#include <algorithm>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "catalog/records.h"

namespace flashvec {

bool HasQuorum(const pb::ClusterRecord& cluster, Quorum quorum, NodePredicate predicate) {
  const auto has_quorum_of = [&](const NodeIdList& members) {
    const int min_count =
        quorum == Quorum::kRead ? (members.size() + 1) / 2 : members.size() / 2 + 1;
    return members.empty() || std::ranges::count_if(members, predicate) >= min_count;
  };
  return has_quorum_of(cluster.members()) && has_quorum_of(cluster.previous_members());
}

NodeIdSet ListMembersExcept(const pb::ClusterRecord& cluster, NodePredicate predicate) {
  NodeIdSet members(cluster.members().begin(), cluster.members().end());
  members.insert(cluster.previous_members().begin(), cluster.previous_members().end());
  std::erase_if(members, predicate);
  return members;
}

bool IsFullMember(const pb::ClusterRecord& cluster, std::string_view node_id) {
  return ContainsNode(cluster.members(), node_id) &&
         (!IsChangingMembers(cluster) || ContainsNode(cluster.previous_members(), node_id));
}

void BeginMemberChange(const NodeIdSet& members, pb::ClusterRecord& cluster) {
  CHECK(!IsChangingMembers(cluster));
  *cluster.mutable_previous_members() = cluster.members();
  cluster.mutable_members()->Assign(members.begin(), members.end());
}

void EraseStoppedMember(std::string_view node_id, pb::ClusterRecord& cluster) {
  EraseNode(*cluster.mutable_members(), node_id);
  EraseNode(*cluster.mutable_previous_members(), node_id);
}

Duration GetDownDuration(const pb::ClusterRecord& cluster, std::string_view node_id) {
  const auto entry = cluster.down_seconds().find(node_id);
  return entry == cluster.down_seconds().end() ? Duration::zero() : FromSeconds(entry->second);
}

std::string FormatNodeIds(const NodeIdSet& node_ids) {
  return absl::StrCat(node_ids.size() == 1 ? "node " : "nodes ", absl::StrJoin(node_ids, ", "));
}

}  // namespace flashvec
