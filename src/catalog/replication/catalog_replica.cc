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

bool IsEmpty(const CatalogRecords& records) {
  return records.cluster->term() == 0 && records.indexes.empty();
}

std::string DescribeCluster(uint64_t cluster_id) {
  return cluster_id == 0 ? "a cluster of an earlier release"
                         : "cluster " + FormatClusterId(cluster_id);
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
  history_.AddVersion(version_);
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
  const uint64_t cluster_id = GetClusterId(records);
  if (cluster_id != cluster_id_) {
    RETURN_IF_ERROR(CheckSameCluster("etcd.endpoints", cluster_id, GetCatalogVersion(records)));
  }
  Merge(records, cluster_id);
  has_read_etcd_ = true;
  etcd_term_ = std::max(etcd_term_, records.cluster->term());
  return absl::OkStatus();
}

bool CatalogReplica::NeedsStoredCatalog(LeaseTime now) const {
  return !is_established() ||
         (now < untrusted_leader_time_ + kLeaseDuration && ComputeLeaseExpiry() < now);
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

pb::SyncMessage CatalogReplica::CreateMessage(const std::string& receiver_id,
                                              uint64_t receiver_incarnation,
                                              const SharedVersion& base, LeaseTime now) const {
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
  message.set_base_digest(base.digest);
  message.set_known_digest(EncodeVersion(version_, base, *message.mutable_known_versions()));
  if (receiver_id == kLeaderId) {
    message.set_applied_digest(
        EncodeVersion(applied_version_, base, *message.mutable_applied_versions()));
    message.set_unsaved_digest(
        EncodeVersion(unsaved_version_, base, *message.mutable_unsaved_versions()));
  }
  if (!is_leader()) return message;

  const NodeIdSet silent_members = ListMembersExcept(
      *records_.cluster, [&](const std::string& id) { return !IsSilent(id, now); });
  message.mutable_silent_members()->Assign(silent_members.begin(), silent_members.end());
  const auto has_saved_term = [this](const PeerReport& peer) {
    return FindRecordVersion(*peer.applied_version, kClusterRecordName).term == etcd_term_;
  };
  const PeerReport& receiver = GetPeerReport(receiver_id);
  if (!HasOwnTerm() || (receiver.incarnation == receiver_incarnation && has_saved_term(receiver))) {
    return message;
  }
  for (const auto& [id, peer] : peers_) {
    if (has_saved_term(peer)) message.add_term_incarnations(peer.incarnation);
  }
  return message;
}

pb::SyncMessage CatalogReplica::CreateRequest(const std::string& node_id, uint64_t incarnation,
                                              LeaseTime now) {
  PeerReport& peer = peers_[node_id];
  peer.unanswered_time = std::min(peer.unanswered_time, now);
  peer.requested_version = version_;
  if (peer.incarnation != incarnation) return CreateMessage(node_id, incarnation, {}, now);
  SharedVersion base = std::exchange(peer.base_version, {});
  // A peer that has not reported lately has probably followed the same changes.
  if (base.digest != 0 && now - peer.receive_time > kLeaseDuration) base = version_;
  pb::SyncMessage request = CreateMessage(node_id, incarnation, base, now);
  AddEcho(node_id, peer.send_time_ns, now, request);
  // Nodes only pull, or each would send every change to all others. Pushing once per report keeps
  // records that exceed the size limit of a request from failing every later request.
  if (is_leader() && HasOwnTerm() && peer.known_version) {
    if (peer.known_version->digest != version_.digest) {
      *request.mutable_records() = EncodeRecords(records_, **peer.known_version);
    }
    peer.known_version.reset();
  }
  return request;
}

pb::SyncMessage CatalogReplica::CreateResponse(const pb::SyncMessage& request,
                                               LeaseTime now) const {
  const SharedVersion known_version =
      history_
          .DecodeVersion(request.known_versions(), request.known_digest(), FindBaseVersion(request))
          .value_or(SharedVersion());
  pb::SyncMessage response =
      CreateMessage(request.node_id(), request.incarnation(),
                    request.known_digest() == 0 ? SharedVersion() : known_version, now);
  AddEcho(request.node_id(), request.send_time_ns(), now, response);
  if (request.node_id() == kLeaderId && now >= delegation_end_time_) {
    for (const std::string& id : request.silent_members()) {
      if (id != node_id_ && IsSilent(id, now)) response.add_silent_members(id);
    }
  }
  if (known_version.digest != version_.digest) {
    *response.mutable_records() = EncodeRecords(records_, *known_version);
  }
  return response;
}

SharedVersion CatalogReplica::FindBaseVersion(const pb::SyncMessage& message) const {
  const SharedVersion& requested_version = GetPeerReport(message.node_id()).requested_version;
  if (requested_version.digest == message.base_digest()) return requested_version;
  return history_.FindVersion(message.base_digest()).value_or(SharedVersion());
}

// A node accepts a term only if its etcd, its store or one of its peers has it. A controller of any
// other term may lead another etcd that was restored from this cluster's snapshot, so it is
// answered and has no effect. The nodes of such a copy have other incarnations.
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
  const SharedVersion base = FindBaseVersion(message);
  auto known_version =
      history_.DecodeVersion(message.known_versions(), message.known_digest(), base);
  auto applied_version =
      history_.DecodeVersion(message.applied_versions(), message.applied_digest(), base);
  auto unsaved_version =
      history_.DecodeVersion(message.unsaved_versions(), message.unsaved_digest(), base);
  if (!known_version || !applied_version || !unsaved_version) {
    return absl::FailedPreconditionError("base_digest is that of an unknown version");
  }
  RETURN_IF_ERROR(CheckSender(message, **known_version, now));
  if (message.node_id() == kLeaderId && !HasTrustedTerm(message)) {
    untrusted_leader_time_ = now;
    return absl::OkStatus();
  }
  Merge(records, IsEmpty(records) ? 0 : message.cluster_id());
  PeerReport& peer = peers_[message.node_id()];
  if (std::exchange(peer.incarnation, message.incarnation()) != message.incarnation()) {
    peer.known_version.reset();
    peer.applied_version = {};
    peer.unsaved_version = {};
  }
  UpdateUnregisteredPeer(message);
  peer.base_version = message.known_digest() == 0 ? SharedVersion() : *known_version;
  peer.has_newer_records = !CoversVersion(*version_, **known_version);
  peer.role = message.role();
  peer.member_incarnation = message.member_incarnation();
  peer.send_time_ns = message.send_time_ns();
  peer.receive_time = now;
  peer.unanswered_time = LeaseTime::max();
  peer.may_delegate = !is_leader() && message.node_id() != kLeaderId && !HasRecentLeaderGrant(now);
  if (peer.may_delegate) delegation_end_time_ = now + kFencingDelay;
  peer.is_unfenced = message.is_unfenced();
  if (peer.is_unfenced) unfenced_receive_times_[{message.node_id(), message.incarnation()}] = now;
  std::erase_if(unfenced_receive_times_,
                [&](const auto& entry) { return now - entry.second >= kFencingDelay; });
  if (!message.has_echoed_time_ns()) return absl::OkStatus();

  peer.echoed_time = LeaseTime(Duration(message.echoed_time_ns()));
  peer.known_version = std::move(known_version);
  peer.applied_version = *std::move(applied_version);
  peer.unsaved_version = *std::move(unsaved_version);
  peer.silent_members = {message.silent_members().begin(), message.silent_members().end()};
  peer.has_granted_to_unnamed_process = message.has_granted_to_unnamed_process();
  if (peer.has_newer_records) return absl::OkStatus();

  peer.was_read = true;
  if (!IsPeerUnfenced(message.node_id(), *records_.cluster)) {
    peer.fenced_read_incarnation = GetMemberIncarnation(*records_.cluster, message.node_id());
  }
  peer.has_disk_copy = message.has_disk_copy();
  if (message.grants_lease()) RecordGrant(message, now, peer);
  return absl::OkStatus();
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
  // An acknowledged change that the store lacks is on two members of every majority, so one clone
  // cannot hide it; see Acknowledgement::IsDurable.
  const bool has_quorum =
      HasQuorum(cluster, Quorum::kRead, has_shown_copy, is_copy_unfenced) ||
      (has_read_store_ && HasQuorum(cluster, Quorum::kMajority, has_shown_copy));
  // Only the store distinguishes a new cluster from one whose etcd has lost the member list.
  if (!cluster.members().empty() && now - start_time_ >= kEstablishmentGracePeriod && has_quorum) {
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
