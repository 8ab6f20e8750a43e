// A deterministic cluster of CatalogReplicas, with simulated clocks, network, disks, etcd and
// store. The decisions are those of catalog/replication; this file only takes the place of the
// threads and the I/O of NodeCatalog and CatalogLeader. The leader makes one change after another.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <absl/status/status.h>

#include "catalog/replication/leader_rules.h"
#include "util/random.h"

namespace flashvec {

// Each breaks one rule or assumption of the protocol.
enum class PlantedBug {
  kNone,
  kAcknowledgeWithoutFencing,
  kGrantWithoutConfirmingTheTerm,
  kLeaseStartsAtReceipt,
  kOldViewKeepsItsLease,
  kReportWithoutSaving,
  kRecoverWithoutNodes,
  kChangeMembersInOneStep,
  kClockRunsAtHalfSpeed,
  kPresumeThatAnEarlierProcessHasStopped,
  kPresumeThatASilentMemberHasStopped,
  kDeleteRegistrationKey,
  kNameSuccessorAsFenced,
  kCountUnnamedProcessAsFenced,
  kIgnoreGrantsToUnnamedProcesses,
  kDelegateEveryGrant,
  kDelegateAWholeLease,
  // Every other bug includes this one, because a copy in the store would mask them in most seeds.
  kPresumeThatTheStoreHasAChange,
};

class CatalogSimulation {
 public:
  // Besides the nodes "n0", "n1", ... and the controllers "c0" and "c1".
  static constexpr char kEtcd[] = "etcd";
  static constexpr char kStore[] = "store";

  // Returns with all processes running, and all nodes as members.
  CatalogSimulation(int node_count, uint64_t seed, PlantedBug bug = PlantedBug::kNone);

  // The random faults then include shutdowns, outages that outlast the eviction delay, and
  // processes with a node's id on the spare machines "s0" and "s1".
  void EnableMembershipFaults();
  // Likewise, and restarts while etcd is full replace the losses of data.
  void EnableQuotaFaults();
  // The random faults then include shutdowns, evictions, reboots, power failures of all machines,
  // and block-level clones of "n0" on both spare machines. "n0" is never one of two members.
  void EnableCloneFaults();
  // The random faults then include long outages in which a node reaches only one peer, and that
  // peer no controller.
  void EnableRelayFaults() { has_relay_faults_ = true; }
  // The disk of `name` keeps its present catalog until EndFaults.
  void MakeDiskUnwritable(const std::string& name) { unwritable_disks_.insert(name); }
  // The random faults then include that, also for the disk's next process.
  void EnableDiskFaults() { has_disk_faults_ = true; }
  // Starts a process with the id and a copy of the disk of the process `original`.
  // A clone takes `original` for its own machine before a reboot.
  void StartCopy(const std::string& name, const std::string& original, bool is_clone = false);
  // The operator stops the spare machines, restarts the nodes and runs `remove-node --force`.
  void StopCopies();
  void StartProcess(const std::string& name);
  // Starts the process in a new boot of its machine, without a shutdown.
  void Reboot(const std::string& name);
  void ShutDown(const std::string& name);

  void Run(Duration duration);
  void RunWithRandomFaults(Duration duration);

  void Crash(const std::string& name);
  void Isolate(const std::string& name);
  void CutLink(const std::string& name, const std::string& other_name);
  const Catalog& etcd() const { return etcd_; }
  void RestoreEtcd(const Catalog& snapshot);
  void EndFaults();

  // Not OK once a node has held a lease without an acknowledged change.
  const absl::Status& violation() const { return violation_; }
  size_t GetAcknowledgedCount() const { return acknowledged_ids_.size() + excluded_change_count_; }
  // The acknowledged changes that violation() ignores, because three copies lacked them at once.
  // Always 0 with EnableCloneFaults.
  size_t GetExcludedChangeCount() const { return excluded_change_count_; }
  // The requests and responses that have been sent, and their sizes.
  uint64_t packet_count() const { return packet_count_; }
  uint64_t packet_bytes() const { return packet_bytes_; }
  // Returns process names.
  NodeIdSet ListServingNodes() const;

 private:
  struct View {
    CatalogRecords records;
    uint64_t generation = UINT64_MAX;
    LeaseTime lease_expiry = LeaseTime::min();
  };

  struct Change {
    Acknowledgement acknowledgement;
    // 0 for a change of the cluster record.
    uint64_t id = 0;
    RecordVersion cluster_version;
  };

  // What a crash erases.
  struct Memory {
    uint64_t incarnation;
    CatalogReplica replica;
    std::map<std::string, Duration> request_times;
    // Of a node.
    pb::NodeRecord record;
    std::set<uint64_t> replaced_incarnations;
    View view;
    // Of a leader.
    uint64_t term = 0;
    bool is_recovered = false;
    std::optional<Change> change;
    // As in CatalogLeader, it proceeds beside the commands.
    std::optional<Change> cluster_change;
  };

  struct Process {
    std::string node_id = kLeaderId;
    int boot_count = 0;
    uint64_t directory_inode = 0;
    double clock_rate = 1;
    Duration resume_time{0};
    std::unique_ptr<Memory> memory;
    // Every state of a node's disk; the last is the present one.
    std::vector<std::optional<CatalogRecords>> disk_history = {std::nullopt};
    std::optional<pb::NodeRecord> saved_process;
  };

  struct Packet {
    std::string sender;
    std::string receiver;
    bool is_request = false;
    pb::SyncMessage message;
  };

  bool DrawEvent(double probability) { return random_.NextUniform() < probability; }
  const std::string& DrawName(const std::vector<std::string>& names);
  LeaseTime GetLocalTime(const std::string& name) const;
  bool IsRunning(const std::string& name) const;
  bool CanReach(const std::string& name, const std::string& other_name) const;

  // Returns early at some of the transitions, so that the next fault follows one immediately.
  void RunUntilTransition(Duration max_duration);
  void InjectFault();
  void LoseData();
  void InjectMembershipFault();
  void InjectQuotaFault();
  void InjectCloneFault();
  void InjectRelayFault();

  void RunStep();
  void SendPacket(Packet packet);
  void DeliverPacket(Packet packet);
  void ExchangeMessages(const std::string& name, Memory& memory);
  void RegisterNode(const std::string& name, Memory& memory);
  void ClaimWithoutSpace(Memory& memory);
  void RunNode(const std::string& name, Memory& memory);
  void RunLeader(const std::string& name, Memory& memory);
  void RecoverCatalog(Memory& memory);
  void UpdateCluster(Memory& memory, LeaseTime now);
  void BeginChange(Memory& memory);
  void FinishChange(Memory& memory, const Change& change);
  template <typename Record>
  void WriteRecord(Memory& memory, Record record, CatalogEntry<Record>& entry);
  void ExcludeChangesAfterTripleLoss();
  void CheckInvariant();

  const PlantedBug bug_;
  Random random_;
  Duration time_{0};
  uint64_t last_id_ = 0;
  bool has_membership_faults_ = false;
  bool has_quota_faults_ = false;
  bool has_clone_faults_ = false;
  bool has_relay_faults_ = false;
  bool has_disk_faults_ = false;
  bool is_etcd_full_ = false;
  bool are_copies_stopped_ = false;
  bool is_network_slow_ = false;
  // Counts the rare steps of the protocol: the writes of the cluster record.
  uint64_t transition_count_ = 0;

  std::vector<std::string> node_names_;
  std::vector<std::string> process_names_;
  std::vector<std::string> endpoint_names_;
  std::map<std::string, Process> processes_;
  std::set<std::string> unwritable_disks_;
  // Pairs of a sender and a receiver.
  std::set<std::pair<std::string, std::string>> cut_links_;
  std::multimap<Duration, Packet> packets_;
  uint64_t packet_count_ = 0;
  uint64_t packet_bytes_ = 0;

  Catalog etcd_;
  std::vector<Catalog> etcd_history_ = {{}};
  // The incarnation that passes etcd's fence, or 0.
  uint64_t leader_incarnation_ = 0;
  Duration leader_contact_time_{0};
  // By node id. Processes keep these after a loss of etcd.
  std::map<std::string, CatalogEntry<pb::NodeRecord>> last_node_records_;
  StoredCatalog store_;
  // The protocol tolerates the loss of one copy at a time. This names it until it is rewritten.
  std::string damaged_copy_;
  // By node id: the newest records that a process has saved while it had the vote.
  std::map<std::string, CatalogRecords> voter_disks_;

  std::vector<uint64_t> acknowledged_ids_;
  size_t excluded_change_count_ = 0;
  absl::Status violation_;
};

}  // namespace flashvec
