// The methods of CatalogReplica that grant, compute and renew leases.
#include <algorithm>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "catalog/replication/catalog_replica.h"

namespace flashvec {
namespace {

constexpr Duration kLeaderSyncInterval = kSyncInterval / 2;
// With two, the failure of one delays no renewal.
constexpr int kDelegateCount = 2;
constexpr Duration kDelegateSyncInterval = kSyncInterval / 2;
// A further member is called in place of a delegate that has not answered for this long.
constexpr Duration kDelegateTimeout = kSyncInterval / 2;
// Punctual delegates keep a lease longer than this. A node with less asks them more often.
constexpr Duration kMinPunctualLease = kLeaseDuration - 3 * kDelegateSyncInterval;
constexpr Duration kDelegateRetryInterval = kDelegateSyncInterval / 4;
// A node with less asks every peer.
constexpr Duration kMinDelegatedLease = kMinPunctualLease - kSyncInterval;
// With many peers, it makes one call in this time. Otherwise an overloaded cluster that has lost
// its leases would overload itself further.
constexpr Duration kUrgentCallInterval = std::chrono::milliseconds(20);
// A node keeps its connections open with at most one call in this time.
constexpr Duration kIdleCallInterval = std::chrono::seconds(2);
constexpr Duration kMinIdleSyncInterval = std::chrono::seconds(15);

void RecordVote(uint64_t incarnation, LeaseTime vote_time, LeaseTime now,
                std::map<uint64_t, LeaseTime>& vote_times) {
  std::erase_if(vote_times, [&](const auto& vote) { return vote.second + kLeaseDuration < now; });
  LeaseTime& latest_time = vote_times.try_emplace(incarnation, vote_time).first->second;
  latest_time = std::max(latest_time, vote_time);
}

void RecordVotes(const pb::SyncMessage& message, LeaseTime vote_time, LeaseTime now,
                 VoteTimes& votes) {
  for (const uint64_t incarnation : {message.incarnation(), message.member_incarnation()}) {
    RecordVote(incarnation, vote_time, now, votes.all);
    if (incarnation == message.incarnation() || !message.is_unfenced()) {
      RecordVote(incarnation, vote_time, now, votes.exclusive);
    }
  }
}

LeaseTime FindVoteTime(const std::map<uint64_t, LeaseTime>& vote_times, uint64_t incarnation) {
  const auto vote = vote_times.find(incarnation);
  return vote == vote_times.end() ? LeaseTime::min() : vote->second;
}

}  // namespace

// The receiver sent the echoed time before `receive_time`, so its lease ends before this replica's.
// Each clock measures a part of one kLeaseDuration, so their errors do not add up.
void CatalogReplica::AddEcho(const std::string& receiver_id, int64_t echoed_time_ns, LeaseTime now,
                             pb::SyncMessage& message) const {
  message.set_echoed_time_ns(echoed_time_ns);
  const PeerReport& peer = GetPeerReport(receiver_id);
  if (!peer.may_delegate) return;
  message.set_is_delegable(true);
  const LeaseTime expiry = std::min(ComputeQuorumExpiry(&PeerReport::delegable_votes),
                                    peer.receive_time + kLeaseDuration);
  if (expiry > now) message.set_delegated_lease_ns((expiry - peer.receive_time).count());
}

void CatalogReplica::RecordGrant(const pb::SyncMessage& message, LeaseTime now, PeerReport& peer) {
  peer.grant_time = std::max(peer.grant_time, peer.echoed_time);
  // The delegate's quorum is one of its own cluster record.
  if (message.delegated_lease_ns() > 0 &&
      FindRecordVersion(**peer.known_version, kClusterRecordName) ==
          GetRecordVersion(*records_.cluster)) {
    delegated_expiry_ =
        std::max(delegated_expiry_, peer.echoed_time + Duration(message.delegated_lease_ns()));
  }
  if (message.role() != pb::SyncMessage::ROLE_VOTING) return;
  RecordVotes(message, peer.echoed_time, now, peer.votes);
  if (message.is_delegable()) RecordVotes(message, peer.echoed_time, now, peer.delegable_votes);
}

// The next leader learns of an unfenced process's lease only from a peer or from `nonvoter_leases`.
LeaseTime CatalogReplica::GetLeaderGrantTime() const {
  const bool accepts_grant = !IsUnfenced() || records_.cluster->nonvoter_leases() ==
                                                  pb::ClusterRecord::NONVOTER_LEASES_GRANTED;
  return accepts_grant ? GetPeerReport(kLeaderId).grant_time : LeaseTime::min();
}

// A request echoes the time of the previous response, so a punctual grant is up to two intervals
// old.
bool CatalogReplica::HasRecentLeaderGrant(LeaseTime now) const {
  return now < GetLeaderGrantTime() + 3 * kLeaderSyncInterval;
}

bool CatalogReplica::MayHoldLease() const {
  const pb::ClusterRecord& cluster = *records_.cluster;
  return is_established() &&
         ((GetRole() == pb::SyncMessage::ROLE_VOTING && IsFullMember(cluster, node_id_)) ||
          (cluster.nonvoter_leases() == pb::ClusterRecord::NONVOTER_LEASES_GRANTED &&
           !cluster.members().empty() && !(succession_ && succession_->is_replaced())));
}

LeaseTime CatalogReplica::ComputeQuorumExpiry(VoteTimes PeerReport::* votes) const {
  if (!MayHoldLease()) return LeaseTime::min();
  const pb::ClusterRecord& cluster = *records_.cluster;
  struct Vote {
    LeaseTime time = LeaseTime::min();
    LeaseTime fenced_time = LeaseTime::min();
  };
  absl::flat_hash_map<std::string_view, Vote> member_votes(peers_.size() + 1);
  // With one or two members, every write quorum includes this node, whose own vote never expires.
  std::vector<LeaseTime> times = {LeaseTime::max()};
  if (GetRole() == pb::SyncMessage::ROLE_VOTING) {
    member_votes[node_id_] = {LeaseTime::max(), IsUnfenced() ? LeaseTime::min() : LeaseTime::max()};
  }
  for (const auto& [id, peer] : peers_) {
    if ((peer.*votes).all.empty() || id == node_id_) continue;
    const uint64_t incarnation = GetMemberIncarnation(cluster, id);
    const Vote vote = {FindVoteTime((peer.*votes).all, incarnation),
                       IsMemberUnfenced(cluster, id)
                           ? LeaseTime::min()
                           : FindVoteTime((peer.*votes).exclusive, incarnation)};
    if (vote.time == LeaseTime::min()) continue;
    member_votes[id] = vote;
    times.push_back(vote.time);
  }
  const auto has_quorum_since = [&](LeaseTime time) {
    const auto has_voted = [&](const std::string& id) {
      const auto vote = member_votes.find(id);
      return vote != member_votes.end() && vote->second.time >= time;
    };
    const auto is_unfenced = [&](const std::string& id) {
      return member_votes.at(id).fenced_time < time;
    };
    return HasQuorum(cluster, Quorum::kRead, has_voted, is_unfenced);
  };
  std::ranges::sort(times);
  const auto first_without_quorum = std::ranges::partition_point(times, has_quorum_since);
  if (first_without_quorum == times.begin()) return LeaseTime::min();
  if (first_without_quorum == times.end()) return LeaseTime::max();
  return *std::prev(first_without_quorum) + kLeaseDuration;
}

LeaseTime CatalogReplica::ComputeLeaseExpiry() const {
  if (!MayHoldLease()) return LeaseTime::min();
  // An acknowledgement allows only for the delegated leases of the processes that it could name.
  const bool accepts_delegation = GetRole() == pb::SyncMessage::ROLE_VOTING && !IsUnfenced() &&
                                  IsFullMember(*records_.cluster, node_id_);
  return std::max({GetLeaderGrantTime() + kLeaseDuration, ComputeQuorumExpiry(&PeerReport::votes),
                   accepts_delegation ? delegated_expiry_ : LeaseTime::min()});
}

SyncSchedule CatalogReplica::PlanSyncs(LeaseTime now) const {
  if (is_leader()) {
    SyncSchedule schedule;
    for (const auto& [id, peer] : peers_) schedule.intervals[id] = GetSyncInterval(id, now);
    return schedule;
  }
  const LeaseTime expiry = ComputeLeaseExpiry();
  const bool needs_lease = expiry < now + kMinDelegatedLease;
  const Duration round_duration = std::ssize(peers_) * kUrgentCallInterval;
  if (needs_lease && round_duration < kSyncInterval / 4) return {};
  const auto& members = records_.cluster->members();
  SyncSchedule schedule = {std::max(kMinIdleSyncInterval, members.size() * kIdleCallInterval)};
  if (!needs_lease && HasRecentLeaderGrant(now)) return schedule;
  // A node that waits to become a member needs only the records, which the delegates have.
  if (needs_lease && (!is_established() || MayHoldLease())) {
    schedule.default_interval = std::min(round_duration, kLeaseDuration / 2);
  }
  // Its peers learn its address only from its messages.
  if (IsUnregisteredVoter()) {
    schedule.default_interval = std::min(schedule.default_interval, kSyncInterval);
  }
  int delegate_count = 0;
  for (const std::string& id : members) {
    if (GetPeerReport(id).unanswered_time <= now - kDelegateTimeout) {
      schedule.intervals[id] = std::min(schedule.default_interval, kSyncInterval);
      continue;
    }
    const bool is_late = expiry > now && expiry < now + kMinPunctualLease;
    schedule.intervals[id] = is_late ? kDelegateRetryInterval : kDelegateSyncInterval;
    if (++delegate_count == kDelegateCount) break;
  }
  for (const auto& [id, peer] : peers_) {
    if (peer.has_newer_records) schedule.intervals[id] = Duration::zero();
  }
  return schedule;
}

Duration CatalogReplica::GetSyncInterval(const std::string& node_id, LeaseTime now) const {
  if (!is_leader()) return PlanSyncs(now).GetInterval(node_id);
  const bool has_applied = CoversVersion(*GetPeerReport(node_id).applied_version, *version_);
  return has_applied ? kLeaderSyncInterval : Duration::zero();
}

}  // namespace flashvec
