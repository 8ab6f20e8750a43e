#include "catalog/replication/catalog_replica.h"

#include <algorithm>
#include <utility>

#include <absl/base/no_destructor.h>
#include <absl/strings/str_cat.h>
#include <google/protobuf/util/message_differencer.h>

#include "catalog/records.h"
#include "storage/objects/object_store.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr Duration kLeaderSyncInterval = kSyncInterval / 2;
// Keeps the connections between nodes open.
constexpr Duration kIdleSyncInterval = std::chrono::seconds(15);

bool IsEmpty(const CatalogRecords& records) {
  return records.cluster->term() == 0 && records.indexes.empty();
}

std::string DescribeCluster(uint64_t cluster_id) {
  return cluster_id == 0 ? "a cluster of an earlier release"
                         : "cluster " + FormatClusterId(cluster_id);
}

void RecordVote(uint64_t incarnation, LeaseTime vote_time, LeaseTime now,
                std::map<uint64_t, LeaseTime>& vote_times) {
  std::erase_if(vote_times, [&](const auto& vote) { return vote.second + kLeaseDuration < now; });
  LeaseTime& latest_time = vote_times.try_emplace(incarnation, vote_time).first->second;
  latest_time = std::max(latest_time, vote_time);
}

}  // namespace

CatalogReplica::CatalogReplica(std::string node_id, uint64_t incarnation,
                               const std::optional<CatalogRecords>& disk_copy, LeaseTime now,
                               std::optional<ProcessSuccession> succession)
    : node_id_(std::move(node_id)),
      incarnation_(incarnation),
      has_disk_copy_(disk_copy.has_value()),
      start_time_(now),
      succession_(std::move(succession)),
      records_(disk_copy.value_or(CatalogRecords())),
      cluster_id_(GetClusterId(records_)) {
  UpdateVersion();
  UpdateEstablishment(now);
}

void CatalogReplica::UpdateVersion() {
  version_ = SharedVersion::Create(GetCatalogVersion(records_));
  decoder_.AddVersion(version_);
}

const PeerReport& CatalogReplica::GetPeerReport(const std::string& node_id) const {
  static const absl::NoDestructor<PeerReport> kNoReport;
  const auto peer = peers_.find(node_id);
  return peer == peers_.end() ? *kNoReport : peer->second;
}

bool CatalogReplica::IsVoter(const std::string& node_id, const pb::ClusterRecord& cluster) const {
  const PeerReport& peer = GetPeerReport(node_id);
  const uint64_t expected_incarnation = GetMemberIncarnation(cluster, node_id);
  return (expected_incarnation != 0 && peer.incarnation == expected_incarnation) ||
         (peer.role == pb::SyncMessage::ROLE_VOTING &&
          peer.member_incarnation == expected_incarnation);
}

bool CatalogReplica::IsUnfenced() const {
  return succession_ && IsProcessUnfenced(*records_.cluster, succession_->identity());
}

bool CatalogReplica::IsPeerUnfenced(const std::string& node_id,
                                    const pb::ClusterRecord& cluster) const {
  if (IsMemberUnfenced(cluster, node_id)) return true;
  const PeerReport& peer = GetPeerReport(node_id);
  const uint64_t expected_incarnation = GetMemberIncarnation(cluster, node_id);
  return expected_incarnation != 0 && peer.incarnation != expected_incarnation &&
         (peer.member_incarnation != expected_incarnation || peer.is_unfenced);
}

bool CatalogReplica::HasPeerQuorum(const pb::ClusterRecord& cluster, Quorum quorum,
                                   NodePredicate predicate) const {
  return HasQuorum(cluster, quorum, predicate,
                   [&](const std::string& id) { return IsPeerUnfenced(id, cluster); });
}

pb::SyncMessage::Role CatalogReplica::GetRole() const {
  // The record that names this process arrives with every change that it has missed.
  if (has_lacked_vote_ && succession_ && succession_->member_incarnation() != incarnation_) {
    return std::max(succession_->role(), pb::SyncMessage::ROLE_REGISTERING);
  }
  if (succession_) return succession_->role();
  const uint64_t member_incarnation = GetMemberIncarnation(*records_.cluster, node_id_);
  return member_incarnation == 0 || member_incarnation == incarnation_
             ? pb::SyncMessage::ROLE_VOTING
             : pb::SyncMessage::ROLE_NONVOTING;
}

void CatalogReplica::ObserveNodeRecords(const Catalog& catalog) {
  succession_->ObserveEtcd(catalog);
  UpdateSuccession();
}

bool CatalogReplica::ObserveFullEtcd() {
  const bool may_vote = succession_->ObserveFullEtcd(*records_.cluster);
  UpdateSuccession();
  return may_vote;
}

bool CatalogReplica::SetUnregisteredRecord(const pb::NodeRecord* record) {
  if (record == nullptr) return std::exchange(unregistered_record_, std::nullopt).has_value();
  if (unregistered_record_ && MessageDifferencer::Equals(*unregistered_record_, *record)) {
    return false;
  }
  unregistered_record_ = *record;
  return true;
}

bool CatalogReplica::IsUnregisteredVoter() const {
  return unregistered_record_ && GetRole() == pb::SyncMessage::ROLE_VOTING;
}

bool CatalogReplica::IsReceiverOf(const pb::SyncMessage& message) const {
  if (message.receiver_incarnation() == incarnation_) return true;
  // An echoed time would be one of the named process's clock. Without it, a message grants nothing.
  return IsUnregisteredVoter() && !message.has_echoed_time_ns() &&
         message.receiver_incarnation() == GetMemberIncarnation(*records_.cluster, node_id_);
}

void CatalogReplica::UpdateUnregisteredPeer(const pb::SyncMessage& message) {
  if (!message.has_unregistered_record()) return;
  std::shared_ptr<const pb::NodeRecord>& record = unregistered_peers_[message.node_id()];
  if (record == nullptr || !MessageDifferencer::Equals(*record, message.unregistered_record())) {
    record = std::make_shared<pb::NodeRecord>(message.unregistered_record());
  }
}

absl::Status CatalogReplica::CheckSameCluster(std::string_view source, uint64_t cluster_id,
                                              const CatalogVersion& version) const {
  if (cluster_id == cluster_id_) return absl::OkStatus();
  // A leader assigns the id only after it has recovered every record, so no earlier copy of the
  // same cluster is newer. A catalog without an index has nothing to lose.
  const auto can_follow = [](const CatalogVersion& later, const CatalogVersion& earlier) {
    return later.size() == 1 || CoversVersion(later, earlier);
  };
  if (cluster_id == 0 && can_follow(*version_, version)) return absl::OkStatus();
  if (cluster_id_ == 0 && can_follow(version, *version_)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat(source, " belongs to ", DescribeCluster(cluster_id), ", but the catalog from ",
                   has_disk_copy_ ? "node.state_directory" : "etcd.endpoints", " belongs to ",
                   DescribeCluster(cluster_id_)));
}

absl::Status CatalogReplica::CheckStoreCluster() const {
  if (store_cluster_id_ == 0 || cluster_id_ == 0) return absl::OkStatus();
  return CheckSameCluster("store.uri", store_cluster_id_, {});
}

absl::Status CatalogReplica::CheckSender(const pb::SyncMessage& message,
                                         const CatalogVersion& version, LeaseTime now) const {
  // A node that can never be established must not become a member.
  if (!is_established()) RETURN_IF_ERROR(CheckStoreCluster());
  const uint64_t cluster_id = message.cluster_id();
  RETURN_IF_ERROR(CheckSameCluster("the sender", cluster_id, version));
  if (cluster_id == 0 || cluster_id_ != 0 || cluster_id == store_cluster_id_ ||
      message.node_id() == kLeaderId) {
    return absl::OkStatus();
  }
  // Any node can register in an etcd that has lost the id, so the store decides if it can.
  const NodeIdList& members = records_.cluster->members();
  if (store_cluster_id_ == 0 && now - start_time_ >= kEstablishmentGracePeriod &&
      (members.empty() || ContainsNode(members, message.node_id()))) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError("neither etcd nor the store shows the sender's cluster_id");
}

void CatalogReplica::Merge(const CatalogRecords& records, uint64_t cluster_id) {
  if (cluster_id != 0 && std::exchange(cluster_id_, cluster_id) == 0) {
    is_store_unconfirmed_ = false;
    store_status_ = absl::OkStatus();
  }
  if (!MergeRecords(records, records_)) return;
  UpdateVersion();
  ++generation_;
  UpdateSuccession();
}

absl::Status CatalogReplica::MergeEtcdRecords(const CatalogRecords& records) {
  RETURN_IF_ERROR(
      CheckSameCluster("etcd.endpoints", GetClusterId(records), GetCatalogVersion(records)));
  Merge(records, GetClusterId(records));
  has_read_etcd_ = true;
  etcd_term_ = std::max(etcd_term_, records.cluster->term());
  return absl::OkStatus();
}

absl::Status CatalogReplica::SetStoreClusterId(uint64_t cluster_id) {
  store_cluster_id_ = cluster_id;
  return CheckStoreCluster();
}

absl::Status CatalogReplica::MergeStoredCatalog(const StoredCatalog& catalog) {
  const CatalogRecords& records = catalog.records;
  const uint64_t cluster_id = GetClusterId(records);
  const NodeIdSet members = ListMembersExcept(
      *records.cluster, [&](const std::string& id) { return lost_nodes_.contains(id); });
  const bool may_replace_indexes = cluster_id != 0 && !records.indexes.empty();
  is_store_unconfirmed_ =
      cluster_id_ == 0 && (may_replace_indexes || IsEmpty(records_)) && !members.empty();
  store_status_ = CheckSameCluster("store.uri", cluster_id, GetCatalogVersion(records));
  if (store_status_.ok()) corrupt_objects_ = catalog.corrupt_objects;
  if (is_store_unconfirmed_) {
    store_status_.Update(absl::FailedPreconditionError(absl::StrCat(
        "store.uri holds the catalog of ", DescribeCluster(cluster_id),
        ", which neither etcd nor a node has shown. If that is another cluster, correct store.uri. "
        "Otherwise there is no answer from ",
        FormatNodeIds(members),
        " with a copy: start one, or run `flashvec remove-node NODE "
        "--force` for each if their state directories are lost")));
  }
  RETURN_IF_ERROR(store_status_);
  Merge(records, cluster_id);
  has_read_store_ = true;
  return absl::OkStatus();
}

pb::SyncMessage CatalogReplica::CreateMessage(uint64_t receiver_incarnation,
                                              uint64_t receiver_digest, LeaseTime now) const {
  pb::SyncMessage message;
  message.set_node_id(node_id_);
  message.set_cluster_id(cluster_id_);
  message.set_incarnation(incarnation_);
  message.set_role(GetRole());
  message.set_member_incarnation(GetMemberIncarnation(*records_.cluster, node_id_));
  message.set_is_unfenced(IsUnfenced());
  message.set_has_granted_to_unnamed_process(HasGrantedToUnnamedProcess(now));
  if (IsUnregisteredVoter()) *message.mutable_unregistered_record() = *unregistered_record_;
  message.set_receiver_incarnation(receiver_incarnation);
  message.set_send_time_ns(now.time_since_epoch().count());
  message.set_has_disk_copy(has_disk_copy_);
  message.set_grants_lease(
      is_established() &&
      (!is_leader() || (HasOwnTerm() && now < confirmation_time_ + kLeaderGrantPeriod)));
  message.set_known_digest(
      EncodeVersion(version_, receiver_digest, *message.mutable_known_versions()));
  message.set_applied_digest(
      EncodeVersion(applied_version_, receiver_digest, *message.mutable_applied_versions()));
  EncodeVersion(SharedVersion::Create(unsaved_version_), /*receiver_digest=*/0,
                *message.mutable_unsaved_versions());
  const NodeIdSet silent_members = ListMembersExcept(*records_.cluster, [&](const std::string& id) {
    return id == node_id_ || !IsSilent(id, now);
  });
  message.mutable_silent_members()->Assign(silent_members.begin(), silent_members.end());
  if (!is_leader() || !HasOwnTerm()) return message;
  for (const auto& [id, peer] : peers_) {
    if (FindRecordVersion(*peer.applied_version, kClusterRecordName).term == etcd_term_) {
      message.add_term_incarnations(peer.incarnation);
    }
  }
  return message;
}

pb::SyncMessage CatalogReplica::CreateRequest(const std::string& node_id, uint64_t incarnation,
                                              LeaseTime now) {
  PeerReport& peer = peers_[node_id];
  if (peer.incarnation != incarnation) {
    return CreateMessage(incarnation, /*receiver_digest=*/0, now);
  }
  pb::SyncMessage request = CreateMessage(incarnation, std::exchange(peer.known_digest, 0), now);
  request.set_echoed_time_ns(peer.send_time_ns);
  // Nodes only pull, or each would send every change to all others. Pushing once per report keeps
  // records that exceed the size limit of a request from failing every later request.
  if (is_leader() && HasOwnTerm() && peer.known_version) {
    *request.mutable_records() = EncodeRecords(records_, **peer.known_version);
    peer.known_version.reset();
  }
  return request;
}

pb::SyncMessage CatalogReplica::CreateResponse(const pb::SyncMessage& request,
                                               LeaseTime now) const {
  pb::SyncMessage response = CreateMessage(request.incarnation(), request.known_digest(), now);
  response.set_echoed_time_ns(request.send_time_ns());
  if (request.known_digest() == version_.digest) return response;
  const auto known_version =
      decoder_.DecodeVersion(request.known_versions(), request.known_digest());
  *response.mutable_records() = EncodeRecords(records_, *known_version.value_or(SharedVersion()));
  return response;
}

// A node accepts a term only if its etcd or one of its peers has it. A controller of any other term
// may lead another etcd that was restored from this cluster's snapshot, so it is answered and has
// no effect. The nodes of such a copy have other incarnations.
bool CatalogReplica::HasTrustedTerm(const pb::SyncMessage& leader_message) const {
  const VersionMap& versions = leader_message.known_versions();
  const uint64_t term =
      versions.contains(kClusterRecordName) ? versions.at(kClusterRecordName).term() : 0;
  const auto is_registered = [this](uint64_t incarnation) {
    return registered_incarnations_.contains(incarnation);
  };
  return term == records_.cluster->term() ||
         (term > records_.cluster->term() &&
          std::ranges::any_of(leader_message.term_incarnations(), is_registered));
}

absl::Status CatalogReplica::ReceiveMessage(const pb::SyncMessage& message, LeaseTime now) {
  if (!IsReceiverOf(message)) {
    return absl::FailedPreconditionError("receiver_incarnation is that of another process");
  }
  const CatalogRecords records = DecodeRecords(message.records());
  auto known_version = decoder_.DecodeVersion(message.known_versions(), message.known_digest());
  auto applied_version =
      decoder_.DecodeVersion(message.applied_versions(), message.applied_digest());
  if (!known_version || !applied_version) {
    return absl::FailedPreconditionError("known_digest or applied_digest is of an unknown version");
  }
  RETURN_IF_ERROR(CheckSender(message, **known_version, now));
  if (message.node_id() == kLeaderId && !HasTrustedTerm(message)) return absl::OkStatus();
  Merge(records, IsEmpty(records) ? 0 : message.cluster_id());
  PeerReport& peer = peers_[message.node_id()];
  if (std::exchange(peer.incarnation, message.incarnation()) != message.incarnation()) {
    peer.known_version.reset();
    peer.applied_version = {};
    peer.unsaved_version.clear();
  }
  UpdateUnregisteredPeer(message);
  peer.known_digest = message.known_digest();
  peer.role = message.role();
  peer.member_incarnation = message.member_incarnation();
  peer.send_time_ns = message.send_time_ns();
  peer.receive_time = now;
  peer.is_unfenced = message.is_unfenced();
  if (peer.is_unfenced) unfenced_receive_times_[{message.node_id(), message.incarnation()}] = now;
  std::erase_if(unfenced_receive_times_,
                [&](const auto& entry) { return now - entry.second >= kFencingDelay; });
  if (!message.has_echoed_time_ns()) return absl::OkStatus();

  peer.echoed_time = LeaseTime(Duration(message.echoed_time_ns()));
  peer.known_version = std::move(known_version);
  peer.applied_version = *std::move(applied_version);
  peer.unsaved_version = DecodeEntries(message.unsaved_versions());
  peer.silent_members = {message.silent_members().begin(), message.silent_members().end()};
  peer.has_granted_to_unnamed_process = message.has_granted_to_unnamed_process();
  if (!CoversVersion(*version_, **peer.known_version)) return absl::OkStatus();

  peer.was_read = true;
  if (!IsPeerUnfenced(message.node_id(), *records_.cluster)) {
    peer.fenced_read_incarnation = GetMemberIncarnation(*records_.cluster, message.node_id());
  }
  peer.has_disk_copy = message.has_disk_copy();
  if (!message.grants_lease()) return absl::OkStatus();
  peer.grant_time = std::max(peer.grant_time, peer.echoed_time);
  if (message.role() != pb::SyncMessage::ROLE_VOTING) return absl::OkStatus();
  for (const uint64_t incarnation : {message.incarnation(), message.member_incarnation()}) {
    RecordVote(incarnation, peer.echoed_time, now, peer.vote_times);
    if (incarnation == message.incarnation() || !message.is_unfenced()) {
      RecordVote(incarnation, peer.echoed_time, now, peer.exclusive_vote_times);
    }
  }
  return absl::OkStatus();
}

Duration CatalogReplica::GetSyncInterval(const std::string& node_id, LeaseTime now) const {
  if (is_leader()) {
    const bool has_applied = CoversVersion(*GetPeerReport(node_id).applied_version, *version_);
    return has_applied ? kLeaderSyncInterval : Duration::zero();
  }
  if (ComputeLeaseExpiry() < now + kLeaseDuration / 2) return Duration::zero();
  return HasRecentLeaderGrant(now) ? kIdleSyncInterval : kSyncInterval;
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

void CatalogReplica::UpdateSuccession() {
  if (!succession_) return;
  has_lacked_vote_ |= is_established() && succession_->role() == pb::SyncMessage::ROLE_NONVOTING;
  succession_->Update(*records_.cluster);
}

void CatalogReplica::UpdateEstablishment(LeaseTime now) {
  UpdateSuccession();
  if (is_established()) return;
  const auto was_read = [&](const std::string& id) { return GetPeerReport(id).was_read; };
  has_read_all_members_ = ListMembersExcept(GetRemainingCluster(), was_read).empty();
  const std::string reason = DescribeMissingSource(now);
  establishment_status_ =
      reason.empty() ? absl::OkStatus()
                     : absl::UnavailableError("cannot establish the newest catalog: " + reason);
}

// An acknowledged change is in etcd and on the disks of a write quorum, so etcd and a read quorum
// still show it after any one of them has lost it. The store covers most double losses.
std::string CatalogReplica::DescribeMissingSource(LeaseTime now) const {
  const auto has_granted = [&](const std::string& id) {
    return GetPeerReport(id).grant_time != LeaseTime::min();
  };
  const auto was_read = [&](const std::string& id) {
    return id == node_id_ || GetPeerReport(id).was_read;
  };
  const auto has_shown_copy = [&](const std::string& id) {
    // A second process with a member's id may have an old copy.
    const pb::SyncMessage::Role role = id == node_id_ ? GetRole() : GetPeerReport(id).role;
    if (role == pb::SyncMessage::ROLE_NONVOTING && !has_read_store_) return false;
    return id == node_id_ ? has_disk_copy_ : GetPeerReport(id).has_disk_copy || has_granted(id);
  };
  const auto is_copy_unfenced = [&](const std::string& id) {
    if (id == node_id_) return IsUnfenced();
    return GetPeerReport(id).fenced_read_incarnation != GetMemberIncarnation(*records_.cluster, id);
  };

  if (has_granted(kLeaderId)) return "";
  if (!has_read_etcd_) return "etcd has not answered";
  for (const StoredCatalog::CorruptObject& object : corrupt_objects_) {
    if (CoversVersion(*version_, object.version)) continue;
    return absl::StrCat("the object ", object.key,
                        " is corrupt, and neither etcd nor a reachable node has its contents");
  }
  for (const absl::Status& status : {CheckStoreCluster(), store_status_}) {
    if (!status.ok()) return std::string(status.message());
  }
  const pb::ClusterRecord cluster = GetRemainingCluster();
  const NodeIdSet unread_members = ListMembersExcept(cluster, was_read);
  if (has_read_store_ && unread_members.empty()) return "";
  // Only the store distinguishes a new cluster from one whose etcd has lost the member list.
  if (!cluster.members().empty() && now - start_time_ >= kEstablishmentGracePeriod &&
      HasQuorum(cluster, Quorum::kRead, has_shown_copy, is_copy_unfenced)) {
    // If every process has restarted, etcd and the disks may all be from one backup.
    const bool has_established_member = std::ranges::any_of(cluster.members(), has_granted);
    return has_read_store_ || has_established_member ? "" : "the object store has not answered";
  }
  if (unread_members.empty()) return "the object store has not answered";
  const NodeIdSet unfenced_members = ListMembersExcept(
      cluster, [&](const std::string& id) { return !has_shown_copy(id) || !is_copy_unfenced(id); });
  return absl::StrCat("no answer from ", FormatNodeIds(unread_members),
                      DescribeUnfencedVotes(cluster, unfenced_members));
}

Duration CatalogReplica::GetSilenceDuration(const std::string& node_id, LeaseTime now) const {
  return now - std::max(start_time_, GetPeerReport(node_id).receive_time);
}

bool CatalogReplica::IsSilent(const std::string& node_id, LeaseTime now) const {
  return GetSilenceDuration(node_id, now) >= kFencingDelay;
}

bool CatalogReplica::HasGrantedToUnnamedProcess(LeaseTime now) const {
  return std::ranges::any_of(unfenced_receive_times_, [&](const auto& entry) {
    const auto& [node_id, incarnation] = entry.first;
    return now - entry.second < kFencingDelay &&
           incarnation != GetMemberIncarnation(*records_.cluster, node_id);
  });
}

LeaseTime CatalogReplica::ComputeLeaseExpiry() const {
  const pb::ClusterRecord& cluster = *records_.cluster;
  const bool is_voting = GetRole() == pb::SyncMessage::ROLE_VOTING;
  const bool may_hold_lease =
      (is_voting && IsFullMember(cluster, node_id_)) ||
      (cluster.nonvoter_leases() == pb::ClusterRecord::NONVOTER_LEASES_GRANTED &&
       !cluster.members().empty() && !(succession_ && succession_->is_replaced()));
  if (!is_established() || !may_hold_lease) return LeaseTime::min();
  const bool is_unfenced = IsUnfenced();
  const auto has_quorum_since = [&](LeaseTime time) {
    const auto contains_vote = [&](const auto& vote_times, const std::string& id) {
      const auto vote = vote_times.find(GetMemberIncarnation(cluster, id));
      return vote != vote_times.end() && vote->second >= time;
    };
    const auto has_voted = [&](const std::string& id) {
      return id == node_id_ ? is_voting : contains_vote(GetPeerReport(id).vote_times, id);
    };
    const auto is_vote_unfenced = [&](const std::string& id) {
      if (id == node_id_) return is_unfenced;
      return IsMemberUnfenced(cluster, id) ||
             !contains_vote(GetPeerReport(id).exclusive_vote_times, id);
    };
    return HasQuorum(cluster, Quorum::kRead, has_voted, is_vote_unfenced);
  };
  // With one or two members, every write quorum includes this node.
  if (has_quorum_since(LeaseTime::max())) return LeaseTime::max();
  std::vector<LeaseTime> grant_times = {GetLeaderGrantTime()};
  for (const auto& [id, peer] : peers_) {
    if (peer.grant_time > grant_times.front()) grant_times.push_back(peer.grant_time);
  }
  std::ranges::sort(grant_times);
  const auto first_without_quorum =
      std::partition_point(grant_times.begin() + 1, grant_times.end(), has_quorum_since);
  return *std::prev(first_without_quorum) + kLeaseDuration;
}

bool CatalogReplica::IsNewCluster() const {
  return has_read_etcd_ && IsEmpty(records_) && !peers_.empty() &&
         std::ranges::all_of(peers_, [](const auto& peer) { return peer.second.was_read; });
}

pb::ClusterRecord CatalogReplica::GetRemainingCluster() const {
  pb::ClusterRecord cluster = *records_.cluster;
  for (const std::string& node_id : lost_nodes_) EraseStoppedMember(node_id, cluster);
  return cluster;
}

}  // namespace flashvec
