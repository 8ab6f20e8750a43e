// One participant of the catalog protocol (docs/internals/catalog.md): a node, or a controller
// during one term. It decides what the participant may conclude from the messages that it has
// received. It does no I/O and reads no clock, so catalog_simulation_test.cc runs it under faults.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/status/status.h>

#include "catalog/replication/catalog_store.h"
#include "catalog/replication/catalog_version.h"
#include "catalog/replication/lease_clock.h"
#include "catalog/replication/membership.h"
#include "catalog/replication/peer_report.h"
#include "catalog/replication/process_succession.h"

namespace flashvec {

// The node id of a controller's replica.
inline constexpr char kLeaderId[] = "";

// How long a starting replica waits for the store and for all members, before a quorum suffices.
inline constexpr Duration kEstablishmentGracePeriod = std::chrono::seconds(3);

// By node id.
using NodeRecordMap = std::map<std::string, std::shared_ptr<const pb::NodeRecord>>;

// The times between two requests to each peer; zero for as soon as possible.
struct SyncSchedule {
  bool operator==(const SyncSchedule&) const = default;

  Duration GetInterval(const std::string& node_id) const {
    const auto entry = intervals.find(node_id);
    return entry == intervals.end() ? default_interval : entry->second;
  }

  Duration default_interval{0};
  // By node id, for the other peers.
  std::map<std::string, Duration> intervals;
};

// Not thread-safe.
class CatalogReplica {
 public:
  // `incarnation` is unique to this object. `disk_copy` is what a node has last saved, if anything.
  // Without `succession`, a node votes unless the cluster record names another process.
  CatalogReplica(std::string node_id, uint64_t incarnation,
                 const std::optional<CatalogRecords>& disk_copy, LeaseTime now,
                 std::optional<ProcessSuccession> succession = std::nullopt);

  const std::string& node_id() const { return node_id_; }
  bool is_leader() const { return node_id_ == kLeaderId; }
  bool has_disk_copy() const { return has_disk_copy_; }
  // From the disk, etcd or a peer; 0 until one of them has shown it.
  uint64_t cluster_id() const { return cluster_id_; }
  // The newest version of each record that any source has shown.
  const CatalogRecords& records() const { return records_; }
  const CatalogVersion& version() const { return *version_; }
  const SharedVersion& shared_version() const { return version_; }
  // Increases whenever `records` changes.
  uint64_t generation() const { return generation_; }
  const PeerReport& GetPeerReport(const std::string& node_id) const;
  // Whether the process of that report counts in the quorums of `cluster`.
  bool IsVoter(const std::string& node_id, const pb::ClusterRecord& cluster) const;
  bool IsVoter(const std::string& node_id) const { return IsVoter(node_id, *records_.cluster); }
  // IsProcessUnfenced for the process of that report.
  bool IsPeerUnfenced(const std::string& node_id, const pb::ClusterRecord& cluster) const;
  // HasQuorum for the processes of the reports.
  bool HasPeerQuorum(const pb::ClusterRecord& cluster, Quorum quorum,
                     NodePredicate predicate) const;

  pb::SyncMessage::Role GetRole() const;
  // These three require the constructor's `succession`.
  const ProcessSuccession& succession() const { return *succession_; }
  void ObserveNodeRecords(const Catalog& catalog);
  // See ProcessSuccession::ObserveFullEtcd.
  bool ObserveFullEtcd();
  // For nodes: `record` is the process's own while etcd shows an unrecorded restart of its id, and
  // otherwise null. Returns whether it has changed.
  bool SetUnregisteredRecord(const pb::NodeRecord* record);
  // The last SyncMessage.unregistered_record of each peer. A pointer changes only with the
  // contents.
  const NodeRecordMap& GetUnregisteredPeers() const { return unregistered_peers_; }

  // The first call of each must pass the result of a read that began after the construction. They
  // merge nothing and return FAILED_PRECONDITION, naming the setting, unless the copy is known to
  // be of this cluster.
  absl::Status MergeEtcdRecords(const CatalogRecords& records);
  absl::Status MergeStoredCatalog(const StoredCatalog& catalog);
  bool has_read_etcd() const { return has_read_etcd_; }
  // Whether the owner should read the store: until the establishment, and while a node hears only a
  // leader whose term neither its etcd nor a peer has shown.
  bool NeedsStoredCatalog(LeaseTime now) const;
  // To be called with the store's owner before its catalog is read. Fails likewise.
  absl::Status SetStoreClusterId(uint64_t cluster_id);

  // The node processes that this replica's own etcd has last shown.
  void SetRegisteredIncarnations(std::set<uint64_t> incarnations) {
    registered_incarnations_ = std::move(incarnations);
  }

  pb::SyncMessage CreateRequest(const std::string& node_id, uint64_t incarnation, LeaseTime now);
  pb::SyncMessage CreateResponse(const pb::SyncMessage& request, LeaseTime now) const;
  // Takes a request or a response. Returns FAILED_PRECONDITION if it is for another process, is
  // from another cluster, or has a base version that this replica has forgotten.
  absl::Status ReceiveMessage(const pb::SyncMessage& message, LeaseTime now);
  // Without a leader, all nodes call the same few delegates, which thereby get the grants of a
  // quorum and pass their leases on.
  SyncSchedule PlanSyncs(LeaseTime now) const;
  // The same as PlanSyncs(now).GetInterval(node_id).
  Duration GetSyncInterval(const std::string& node_id, LeaseTime now) const;
  // Whether the leader's grants arrive on time, so that a node needs none from its peers.
  bool HasRecentLeaderGrant(LeaseTime now) const;

  // A replica is established once it is certain to have every change that was acknowledged before
  // it started. Until then it neither holds nor grants a lease. The owner calls
  // UpdateEstablishment after every other change, and periodically.
  void UpdateEstablishment(LeaseTime now);
  bool is_established() const { return establishment_status_.ok(); }
  // OK, or UNAVAILABLE with the reason.
  const absl::Status& establishment_status() const { return establishment_status_; }

  // Whether every grant that this replica or a predecessor has sent to `node_id` has expired.
  bool IsSilent(const std::string& node_id, LeaseTime now) const;
  // Whether a node can hold a lease under a cluster record that this leader has not seen.
  bool MayHaveMissedLeases(LeaseTime now) const {
    return !has_read_all_members_ && now - start_time_ < kFencingDelay;
  }
  // Whether an unfenced process that the cluster record does not name may hold a lease from this
  // replica. The leader gets no report from it.
  bool HasGrantedToUnnamedProcess(LeaseTime now) const;
  Duration GetSilenceDuration(const std::string& node_id, LeaseTime now) const;

  // For nodes: until the result, `records` has every acknowledged change.
  LeaseTime ComputeLeaseExpiry() const;
  // For nodes: `version` is on the disk, and no query starts without it.
  void MarkApplied(CatalogVersion version) {
    applied_version_ = SharedVersion::Create(std::move(version));
    unsaved_version_ = {};
  }
  // For nodes: no query starts without `version`, but it could not be written to the disk.
  void MarkUnsaved(CatalogVersion version) {
    unsaved_version_ = SharedVersion::Create(std::move(version));
  }
  // For nodes: whether one of those two has covered `version`.
  bool HasInstalled(const CatalogVersion& version) const {
    return CoversVersion(*applied_version_, version) || CoversVersion(*unsaved_version_, version);
  }

  // For leaders: etcd has confirmed the term, in answer to a request sent at `request_time`.
  void ConfirmLeadership(LeaseTime request_time) { confirmation_time_ = request_time; }
  // For leaders: the store holds `version`, which includes what this replica has read from it.
  void MarkStored(SharedVersion version) { stored_version_ = std::move(version); }
  const SharedVersion& stored_version() const { return stored_version_; }
  // For leaders: the operator has given up the copy of `node_id`.
  void MarkNodeLost(const std::string& node_id) { lost_nodes_.insert(node_id); }
  // Whether only the store has shown a catalog, which may therefore be another cluster's. It is
  // merged once etcd or a node shows the same cluster, or all of its members are marked as lost.
  bool is_store_unconfirmed() const { return is_store_unconfirmed_; }
  // Whether etcd and every registered node, of which there is at least one, have no catalog.
  bool IsNewCluster() const;
  // The cluster record without the lost members.
  pb::ClusterRecord GetRemainingCluster() const;

 private:
  void UpdateVersion();
  void UpdateSuccession();
  bool IsUnfenced() const;
  LeaseTime GetLeaderGrantTime() const;
  bool IsUnregisteredVoter() const;
  bool IsReceiverOf(const pb::SyncMessage& message) const;
  void UpdateUnregisteredPeer(const pb::SyncMessage& message);
  // Adopts `cluster_id` unless it is 0.
  void Merge(const CatalogRecords& records, uint64_t cluster_id);
  // Checks that a copy with `cluster_id` and `version`, from `source`, can be of this cluster.
  absl::Status CheckSameCluster(std::string_view source, uint64_t cluster_id,
                                const CatalogVersion& version) const;
  absl::Status CheckStoreCluster() const;
  // False for a leader that has merged another leader's term, under which nodes would obey it.
  bool HasOwnTerm() const { return records_.cluster->term() == etcd_term_; }
  absl::Status CheckSender(const pb::SyncMessage& message, const CatalogVersion& version,
                           LeaseTime now) const;
  bool HasTrustedTerm(const pb::SyncMessage& leader_message) const;
  pb::SyncMessage CreateMessage(const std::string& receiver_id, uint64_t receiver_incarnation,
                                const SharedVersion& base, LeaseTime now) const;
  // Makes `message` a grant for the time `echoed_time_ns` of a message from `receiver_id`.
  void AddEcho(const std::string& receiver_id, int64_t echoed_time_ns, LeaseTime now,
               pb::SyncMessage& message) const;
  // Returns an empty version if the base of `message` is unknown.
  SharedVersion FindBaseVersion(const pb::SyncMessage& message) const;
  void RecordGrant(const pb::SyncMessage& message, LeaseTime now, PeerReport& peer);
  bool MayHoldLease() const;
  // The expiry of a lease that rests on the `votes` of a read quorum.
  LeaseTime ComputeQuorumExpiry(VoteTimes PeerReport::* votes) const;
  // Returns an empty string if nothing prevents the establishment.
  std::string DescribeMissingSource(LeaseTime now) const;

  const std::string node_id_;
  const uint64_t incarnation_;
  const bool has_disk_copy_;
  const LeaseTime start_time_;

  std::optional<ProcessSuccession> succession_;
  // Another process may have acknowledged changes for this id since the establishment.
  bool has_lacked_vote_ = false;
  CatalogRecords records_;
  SharedVersion version_;
  VersionHistory history_;
  uint64_t cluster_id_;
  uint64_t generation_ = 0;
  SharedVersion applied_version_;
  SharedVersion unsaved_version_;
  SharedVersion stored_version_;
  std::map<std::string, PeerReport> peers_;
  // The end of the latest lease that a peer has delegated to this replica.
  LeaseTime delegated_expiry_ = LeaseTime::min();
  // Until then, any member may hold a lease that rests on a delegable grant of this replica.
  LeaseTime delegation_end_time_ = LeaseTime::min();
  // By node id and incarnation: when each process last reported that it is unfenced.
  std::map<std::pair<std::string, uint64_t>, LeaseTime> unfenced_receive_times_;
  std::set<uint64_t> registered_incarnations_;
  std::optional<pb::NodeRecord> unregistered_record_;
  NodeRecordMap unregistered_peers_;

  bool has_read_etcd_ = false;
  // The highest term of a cluster record in this replica's own etcd.
  uint64_t etcd_term_ = 0;
  bool has_read_store_ = false;
  // Of the last message that failed HasTrustedTerm.
  LeaseTime untrusted_leader_time_ = LeaseTime::min();
  // At the establishment.
  bool has_read_all_members_ = false;
  uint64_t store_cluster_id_ = 0;
  bool is_store_unconfirmed_ = false;
  // The result of the last MergeStoredCatalog.
  absl::Status store_status_;
  std::vector<StoredCatalog::CorruptObject> corrupt_objects_;
  NodeIdSet lost_nodes_;
  absl::Status establishment_status_ = absl::UnavailableError("");
  LeaseTime confirmation_time_ = LeaseTime::min();
};

}  // namespace flashvec
