// The nodes that replicate the catalog, and their quorums. While the members change, a quorum must
// be one of both the previous and the new members.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "flashvec/internal/catalog.pb.h"
#include "util/clock.h"

namespace flashvec {

using NodeIdSet = std::set<std::string, std::less<>>;
using NodePredicate = absl::FunctionRef<bool(const std::string& node_id)>;

// Every read quorum intersects every write quorum.
enum class Quorum {
  // One member.
  kSingle,
  // At least half of the members.
  kRead,
  // More than half of the members.
  kMajority,
  // The same, but ClusterRecord.stopped_members count towards it.
  kWrite,
};

// Whether the members that satisfy `predicate` form a `quorum`. True if there are no members.
bool HasQuorum(const pb::ClusterRecord& cluster, Quorum quorum, NodePredicate predicate);

// Like HasQuorum, but with three or more members one vote that satisfies `is_unfenced` does not
// count. A read and a write quorum then share a process even if one member has a clone.
bool HasQuorum(const pb::ClusterRecord& cluster, Quorum quorum, NodePredicate predicate,
               NodePredicate is_unfenced);

// Whether `cluster` names a process for `node_id` whose predecessor may still be voting.
bool IsMemberUnfenced(const pb::ClusterRecord& cluster, std::string_view node_id);

// Whether a process on another machine may be voting beside `process`. That is excluded only for
// the process that `cluster` names, once it is fenced, and for its successors in the same boot.
bool IsProcessUnfenced(const pb::ClusterRecord& cluster, const pb::NodeRecord& process);

// The previous and new members that do not satisfy `predicate`.
NodeIdSet ListMembersExcept(const pb::ClusterRecord& cluster, NodePredicate predicate);

// Whether `node_id` is a member that is neither joining nor leaving.
bool IsFullMember(const pb::ClusterRecord& cluster, std::string_view node_id);

inline bool IsChangingMembers(const pb::ClusterRecord& cluster) {
  return !cluster.previous_members().empty();
}

// Requires that no change is in progress. Once the result is acknowledged, clearing
// `previous_members` ends the change.
void BeginMemberChange(const NodeIdSet& members, pb::ClusterRecord& cluster);

// Removes a member without a quorum. Safe only if its process has stopped.
void EraseStoppedMember(std::string_view node_id, pb::ClusterRecord& cluster);

// Like EraseStoppedMember, unless that leaves no running write quorum although the running members
// and `node_id` form one. It then begins a change that also evicts the members that are down.
void RemoveStoppedMember(const std::string& node_id, NodePredicate is_running,
                         pb::ClusterRecord& cluster);

// The process that votes for `node_id`, or 0 if `cluster` names none.
uint64_t GetMemberIncarnation(const pb::ClusterRecord& cluster, std::string_view node_id);

// Makes acknowledgements wait for the leases of processes without a vote.
void AwaitNonvoterLeases(pb::ClusterRecord& cluster);

// Explains why another process with `node_id` has no vote, and how it gets one.
std::string DescribeMissingVote(const pb::ClusterRecord& cluster, const std::string& node_id);

// Returns a clause that explains a missing quorum, or "" if `cluster` counts all
// `unfenced_members`.
std::string DescribeUnfencedVotes(const pb::ClusterRecord& cluster,
                                  const NodeIdSet& unfenced_members);

// See ClusterRecord.down_seconds.
Duration GetDownDuration(const pb::ClusterRecord& cluster, std::string_view node_id);

// Returns "node a" or "nodes a, b".
std::string FormatNodeIds(const NodeIdSet& node_ids);

}  // namespace flashvec
