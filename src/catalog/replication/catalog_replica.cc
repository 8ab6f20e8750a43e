#include "catalog/replication/catalog_replica.h"

#include <algorithm>
#include <utility>

#include <absl/base/no_destructor.h>
#include <absl/strings/str_cat.h>

namespace flashvec {
namespace {

constexpr Duration kLeaderSyncInterval = kSyncInterval / 2;
// Keeps the connections between nodes open.
constexpr Duration kIdleSyncInterval = std::chrono::seconds(15);

using VersionMap = google::protobuf::Map<std::string, pb::RecordVersion>;

void EncodeVersion(const CatalogVersion& version, VersionMap& output) {
  for (const auto& [name, record] : version) {
    output[name].set_term(record.term);
    output[name].set_change_count(record.change_count);
  }
}

CatalogVersion DecodeVersion(const VersionMap& input) {
  CatalogVersion version;
  for (const auto& [name, record] : input) version[name] = GetRecordVersion(record);
  return version;
}

}  // namespace

CatalogReplica::CatalogReplica(std::string node_id, uint64_t incarnation,
                               const std::optional<CatalogRecords>& disk_copy, LeaseTime now)
    : node_id_(std::move(node_id)),
      incarnation_(incarnation),
      has_disk_copy_(disk_copy.has_value()),
      start_time_(now),
      records_(disk_copy.value_or(CatalogRecords())),
      version_(GetCatalogVersion(records_)) {
  UpdateEstablishment(now);
}

const PeerReport& CatalogReplica::GetPeerReport(const std::string& node_id) const {
  static const absl::NoDestructor<PeerReport> kNoReport;
  const auto peer = peers_.find(node_id);
  return peer == peers_.end() ? *kNoReport : peer->second;
}

void CatalogReplica::Merge(const CatalogRecords& records) {
  if (!MergeRecords(records, records_)) return;
  version_ = GetCatalogVersion(records_);
  ++generation_;
}

void CatalogReplica::MergeEtcdRecords(const CatalogRecords& records) {
  Merge(records);
  has_read_etcd_ = true;
}

void CatalogReplica::MergeStoredCatalog(const StoredCatalog& catalog) {
  Merge(catalog.records);
  corrupt_objects_ = catalog.corrupt_objects;
  has_read_store_ = true;
}

pb::SyncMessage CatalogReplica::CreateMessage(uint64_t receiver_incarnation, LeaseTime now) const {
  pb::SyncMessage message;
  message.set_node_id(node_id_);
  message.set_incarnation(incarnation_);
  message.set_receiver_incarnation(receiver_incarnation);
  message.set_send_time_ns(now.time_since_epoch().count());
  message.set_has_disk_copy(has_disk_copy_);
  message.set_grants_lease(is_established() &&
                           (!is_leader() || now < confirmation_time_ + kLeaderGrantPeriod));
  EncodeVersion(version_, *message.mutable_known_versions());
  EncodeVersion(applied_version_, *message.mutable_applied_versions());
  const NodeIdSet silent_members = ListMembersExcept(*records_.cluster, [&](const std::string& id) {
    return id == node_id_ || !IsSilent(id, now);
  });
  message.mutable_silent_members()->Assign(silent_members.begin(), silent_members.end());
  return message;
}

pb::SyncMessage CatalogReplica::CreateRequest(const std::string& node_id, uint64_t incarnation,
                                              LeaseTime now) {
  pb::SyncMessage request = CreateMessage(incarnation, now);
  PeerReport& peer = peers_[node_id];
  if (peer.incarnation != incarnation) return request;
  request.set_echoed_time_ns(peer.send_time_ns);
  // Nodes only pull, or each would send every change to all others. Pushing once per report keeps
  // records that exceed the size limit of a request from failing every later request.
  if (is_leader() && peer.known_version) {
    *request.mutable_records() = EncodeRecords(records_, *peer.known_version);
    peer.known_version.reset();
  }
  return request;
}

pb::SyncMessage CatalogReplica::CreateResponse(const pb::SyncMessage& request,
                                               LeaseTime now) const {
  pb::SyncMessage response = CreateMessage(request.incarnation(), now);
  response.set_echoed_time_ns(request.send_time_ns());
  *response.mutable_records() = EncodeRecords(records_, DecodeVersion(request.known_versions()));
  return response;
}

absl::Status CatalogReplica::ReceiveMessage(const pb::SyncMessage& message, LeaseTime now) {
  if (message.receiver_incarnation() != incarnation_) {
    return absl::FailedPreconditionError("receiver_incarnation is that of another process");
  }
  Merge(DecodeRecords(message.records()));
  PeerReport& peer = peers_[message.node_id()];
  peer.incarnation = message.incarnation();
  peer.send_time_ns = message.send_time_ns();
  peer.receive_time = now;
  if (!message.has_echoed_time_ns()) return absl::OkStatus();

  peer.echoed_time = LeaseTime(Duration(message.echoed_time_ns()));
  peer.known_version = DecodeVersion(message.known_versions());
  peer.applied_version = DecodeVersion(message.applied_versions());
  peer.silent_members = {message.silent_members().begin(), message.silent_members().end()};
  if (!CoversVersion(version_, *peer.known_version)) return absl::OkStatus();

  peer.was_read = true;
  peer.has_disk_copy = message.has_disk_copy();
  if (message.grants_lease()) peer.grant_time = std::max(peer.grant_time, peer.echoed_time);
  return absl::OkStatus();
}

Duration CatalogReplica::GetSyncInterval(const std::string& node_id, LeaseTime now) const {
  if (is_leader()) {
    const bool has_applied = CoversVersion(GetPeerReport(node_id).applied_version, version_);
    return has_applied ? kLeaderSyncInterval : Duration::zero();
  }
  if (ComputeLeaseExpiry() < now + kLeaseDuration / 2) return Duration::zero();
  return HasRecentLeaderGrant(now) ? kIdleSyncInterval : kSyncInterval;
}

// A request echoes the time of the previous response, so a punctual grant is up to two intervals
// old.
bool CatalogReplica::HasRecentLeaderGrant(LeaseTime now) const {
  return now < GetPeerReport(kLeaderId).grant_time + 3 * kLeaderSyncInterval;
}

void CatalogReplica::UpdateEstablishment(LeaseTime now) {
  if (is_established()) return;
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
    return id == node_id_ ? has_disk_copy_ : GetPeerReport(id).has_disk_copy || has_granted(id);
  };

  if (has_granted(kLeaderId)) return "";
  if (!has_read_etcd_) return "etcd has not answered";
  for (const StoredCatalog::CorruptObject& object : corrupt_objects_) {
    if (CoversVersion(version_, object.version)) continue;
    return absl::StrCat("the object ", object.key,
                        " is corrupt, and neither etcd nor a reachable node has its contents");
  }
  const pb::ClusterRecord cluster = GetRemainingCluster();
  const NodeIdSet unread_members = ListMembersExcept(cluster, was_read);
  if (has_read_store_ && unread_members.empty()) return "";
  // Only the store distinguishes a new cluster from one whose etcd has lost the member list.
  if (!cluster.members().empty() && now - start_time_ >= kEstablishmentGracePeriod &&
      HasQuorum(cluster, Quorum::kRead, has_shown_copy)) {
    return "";
  }
  return unread_members.empty() ? "the object store has not answered"
                                : "no answer from " + FormatNodeIds(unread_members);
}

Duration CatalogReplica::GetSilenceDuration(const std::string& node_id, LeaseTime now) const {
  return now - std::max(start_time_, GetPeerReport(node_id).receive_time);
}

bool CatalogReplica::IsSilent(const std::string& node_id, LeaseTime now) const {
  return GetSilenceDuration(node_id, now) >= kFencingDelay;
}

LeaseTime CatalogReplica::ComputeLeaseExpiry() const {
  if (!is_established() || !IsFullMember(*records_.cluster, node_id_)) return LeaseTime::min();
  const auto has_quorum_since = [&](LeaseTime time) {
    return HasQuorum(*records_.cluster, Quorum::kRead, [&](const std::string& id) {
      return id == node_id_ || GetPeerReport(id).grant_time >= time;
    });
  };
  // With one or two members, every write quorum includes this node.
  if (has_quorum_since(LeaseTime::max())) return LeaseTime::max();
  LeaseTime grant_time = GetPeerReport(kLeaderId).grant_time;
  for (const auto& [id, peer] : peers_) {
    if (peer.grant_time > grant_time && has_quorum_since(peer.grant_time)) {
      grant_time = peer.grant_time;
    }
  }
  return grant_time + kLeaseDuration;
}

pb::ClusterRecord CatalogReplica::GetRemainingCluster() const {
  pb::ClusterRecord cluster = *records_.cluster;
  for (const std::string& node_id : lost_nodes_) EraseStoppedMember(node_id, cluster);
  return cluster;
}

}  // namespace flashvec
