#include "catalog/testing/catalog_simulation.h"

#include <algorithm>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "catalog/records.h"
#include "catalog/replication/process_location.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kStepDuration = milliseconds(100);
constexpr Duration kLeaderTtl = seconds(2);
constexpr Duration kEvictionDelay = seconds(6);
constexpr char kIndexName[] = "items";
constexpr uint64_t kClusterId = 1;

// The ascending ids of the changes that `index` contains.
auto& GetChangeIds(pb::IndexRecord& index) {
  return *(*index.mutable_request_log()->mutable_entries())[""].mutable_id_hashes();
}

pb::IndexRecord CopyIndex(const CatalogRecords& records) {
  pb::IndexRecord index;
  if (records.indexes.contains(kIndexName)) index = *records.indexes.at(kIndexName);
  index.set_name(kIndexName);
  return index;
}

}  // namespace

CatalogSimulation::CatalogSimulation(int node_count, uint64_t seed, PlantedBug bug)
    : bug_(bug), random_(seed) {
  for (int index = 0; index < node_count; ++index) node_names_.push_back(absl::StrCat("n", index));
  for (const std::string& name : node_names_) {
    processes_[name].node_id = name;
    processes_[name].directory_inode = HashBytes(name);
  }
  process_names_ = node_names_;
  process_names_.insert(process_names_.end(), {"c0", "c1"});
  endpoint_names_ = process_names_;
  endpoint_names_.insert(endpoint_names_.end(), {kEtcd, kStore});
  for (const std::string& name : process_names_) {
    processes_[name].clock_rate = DrawEvent(0.5) ? 1 : 1.1;
  }
  if (bug == PlantedBug::kClockRunsAtHalfSpeed) processes_["n0"].clock_rate = 0.5;
  EndFaults();
  Run(seconds(15));
}

void CatalogSimulation::EnableMembershipFaults() {
  has_membership_faults_ = true;
  for (const char* name : {"s0", "s1"}) {
    process_names_.emplace_back(name);
    endpoint_names_.emplace_back(name);
    processes_.try_emplace(name);
  }
}

void CatalogSimulation::EnableQuotaFaults() {
  EnableMembershipFaults();
  has_quota_faults_ = true;
}

void CatalogSimulation::EnableCloneFaults() {
  EnableMembershipFaults();
  has_clone_faults_ = true;
}

const std::string& CatalogSimulation::DrawName(const std::vector<std::string>& names) {
  return names[random_.NextBelow(names.size())];
}

LeaseTime CatalogSimulation::GetLocalTime(const std::string& name) const {
  const Duration offset = seconds(HashBytes(name) % 1000);
  return LeaseTime(offset + FromSeconds(ToSeconds(time_) * processes_.at(name).clock_rate));
}

bool CatalogSimulation::IsRunning(const std::string& name) const {
  const Process& process = processes_.at(name);
  return process.memory != nullptr && time_ >= process.resume_time;
}

bool CatalogSimulation::CanReach(const std::string& name, const std::string& other_name) const {
  return !cut_links_.contains({name, other_name}) && !cut_links_.contains({other_name, name});
}

void CatalogSimulation::Run(Duration duration) {
  for (const Duration end_time = time_ + duration; time_ < end_time;) RunStep();
}

void CatalogSimulation::RunUntilTransition(Duration max_duration) {
  for (const Duration end_time = time_ + max_duration; time_ < end_time;) {
    const uint64_t count = transition_count_;
    RunStep();
    if (transition_count_ != count && DrawEvent(0.3)) return;
  }
}

void CatalogSimulation::RunWithRandomFaults(Duration duration) {
  for (const Duration end_time = time_ + duration; time_ < end_time && violation_.ok();) {
    do {
      InjectFault();
    } while (DrawEvent(0.5));
    RunUntilTransition(milliseconds(random_.NextBelow(DrawEvent(0.5) ? 1000 : 12'000)));
    if (DrawEvent(0.4)) {
      EndFaults();
      RunUntilTransition(milliseconds(random_.NextBelow(4000)));
    }
  }
}

void CatalogSimulation::Crash(const std::string& name) { processes_.at(name).memory = nullptr; }

void CatalogSimulation::ShutDown(const std::string& name) {
  Process& process = processes_.at(name);
  if (!IsRunning(name) || process.memory->record.incarnation() == 0) return Crash(name);
  process.saved_process->set_is_withdrawn(true);
  const pb::NodeRecord* node = etcd_.FindNode(process.node_id);
  if (CanReach(name, kEtcd) && !is_etcd_full_ && node != nullptr &&
      node->incarnation() == process.memory->incarnation) {
    etcd_.nodes[process.node_id].record = std::make_shared<pb::NodeRecord>(*process.saved_process);
  }
  Crash(name);
}

void CatalogSimulation::StartCopy(const std::string& name, const std::string& original,
                                  bool is_clone) {
  const Process& source = processes_.at(original);
  Process& process = processes_.at(name);
  process.directory_inode = is_clone ? source.directory_inode : HashBytes(name);
  process.boot_count += static_cast<int>(is_clone);
  process.node_id = source.node_id;
  process.disk_history = source.disk_history;
  process.saved_process = source.saved_process;
  StartProcess(name);
}

void CatalogSimulation::Reboot(const std::string& name) {
  ++processes_.at(name).boot_count;
  StartProcess(name);
}

void CatalogSimulation::StopCopies() {
  for (const char* name : {"s0", "s1"}) Crash(name);
  for (const std::string& name : node_names_) StartProcess(name);
  are_copies_stopped_ = true;
}

void CatalogSimulation::Isolate(const std::string& name) {
  for (const std::string& other_name : endpoint_names_) CutLink(name, other_name);
}

void CatalogSimulation::CutLink(const std::string& name, const std::string& other_name) {
  cut_links_.insert({{name, other_name}, {other_name, name}});
}

void CatalogSimulation::RestoreEtcd(const Catalog& snapshot) {
  etcd_ = snapshot;
  leader_incarnation_ = 0;
}

void CatalogSimulation::EndFaults() {
  unwritable_disks_.clear();
  cut_links_.clear();
  is_network_slow_ = false;
  is_etcd_full_ = false;
  for (auto& [name, process] : processes_) process.resume_time = time_;
  for (const std::string& name : node_names_) {
    if (!IsRunning(name)) StartProcess(name);
  }
}

void CatalogSimulation::InjectMembershipFault() {
  switch (random_.NextBelow(3)) {
    case 0: {
      if (has_clone_faults_) return Reboot(DrawName(node_names_));
      const std::string& original = DrawName(node_names_);
      return StartCopy(DrawEvent(0.5) ? "s0" : "s1", original);
    }
    case 1:
      return ShutDown(DrawName(process_names_));
    default:
      // Evicts nodes one after another, and returns as they rejoin.
      EndFaults();
      do {
        Isolate(DrawName(node_names_));
        Run(kEvictionDelay + seconds(3));
      } while (DrawEvent(0.6));
      if (DrawEvent(0.5)) return;
      EndFaults();
      return RunUntilTransition(seconds(3));
  }
}

void CatalogSimulation::InjectCloneFault() {
  if (DrawEvent(0.7)) {
    EndFaults();
    Run(seconds(8));
  }
  // The original is the registered process, which may itself be a clone.
  const std::string original_name = last_node_records_.at("n0")->addresses().grpc();
  std::vector<std::string> machine_names = {"n0", "s0", "s1"};
  std::erase(machine_names, original_name);
  const std::string clone_name = DrawName(machine_names);
  // A paused leader does not name the clone.
  const Duration start_duration = milliseconds(random_.NextBelow(DrawEvent(0.7) ? 1500 : 8000));
  if (DrawEvent(0.5)) {
    for (const char* name : {"c0", "c1"}) processes_.at(name).resume_time = time_ + start_duration;
  }
  if (processes_.at(clone_name).node_id == "n0" && DrawEvent(0.3)) {
    // Its disk is an old one.
    Reboot(clone_name);
  } else {
    StartCopy(clone_name, original_name, /*is_clone=*/true);
  }
  if (DrawEvent(0.1)) Reboot(DrawName(node_names_));
  if (DrawEvent(0.1)) {
    for (const char* name : {"c0", "c1"}) Crash(name);
    for (const std::string& name : node_names_) Reboot(name);
  }
  if (DrawEvent(0.1)) return;
  if (DrawEvent(0.5)) Run(start_duration / 2);
  std::vector<std::string> original_side = {original_name};
  std::vector<std::string> clone_side = {clone_name};
  for (const std::string& name : endpoint_names_) {
    if (name == original_name || name == clone_name) continue;
    (DrawEvent(0.5) ? original_side : clone_side).push_back(name);
  }
  for (const std::string& name : original_side) {
    for (const std::string& other_name : clone_side) CutLink(name, other_name);
  }
  Run(milliseconds(random_.NextBelow(15'000)));
}

void CatalogSimulation::InjectQuotaFault() {
  if (DrawEvent(0.5)) {
    EndFaults();
    Run(seconds(5));
  }
  const std::string& name = DrawName(node_names_);
  ShutDown(name);
  // The disk is copied before the restart, so it does not show the restarted process.
  const std::string copy_name = DrawEvent(0.5) ? "s0" : "s1";
  StartCopy(copy_name, name);
  Crash(copy_name);
  Run(milliseconds(random_.NextBelow(2000)));
  is_etcd_full_ = true;
  StartProcess(name);
  Run(milliseconds(random_.NextBelow(5000)));
  if (DrawEvent(0.5)) Isolate(name);
  is_etcd_full_ = DrawEvent(0.5);
  if (DrawEvent(0.5)) StartProcess(copy_name);
}

void CatalogSimulation::InjectRelayFault() {
  EndFaults();
  Run(milliseconds(random_.NextBelow(8000)));
  const std::string& name = DrawName(node_names_);
  const std::string& relay_name = DrawName(node_names_);
  for (const std::string& other_name : endpoint_names_) {
    if (other_name != relay_name) CutLink(name, other_name);
  }
  for (const char* other_name : {"c0", "c1", kEtcd}) CutLink(relay_name, other_name);
  if (DrawEvent(0.5)) {
    const Duration pause = milliseconds(random_.NextBelow(10'000));
    for (const char* other_name : {"c0", "c1"}) {
      processes_.at(other_name).resume_time = time_ + pause;
    }
  }
  Run(milliseconds(random_.NextBelow(12'000)));
  if (DrawEvent(0.5)) {
    for (const std::string& other_name : node_names_) {
      if (other_name != name) CutLink(relay_name, other_name);
    }
  } else {
    CutLink(name, relay_name);
    for (const char* other_name : {"c0", "c1"}) {
      cut_links_.erase({relay_name, other_name});
      cut_links_.erase({other_name, relay_name});
    }
  }
  Run(milliseconds(random_.NextBelow(8000)));
}

void CatalogSimulation::InjectFault() {
  if (has_relay_faults_ && DrawEvent(0.5)) InjectRelayFault();
  if (has_disk_faults_ && DrawEvent(0.5)) MakeDiskUnwritable(DrawName(node_names_));
  if (has_clone_faults_ && DrawEvent(0.4)) InjectCloneFault();
  if (has_membership_faults_ && DrawEvent(0.4)) InjectMembershipFault();
  switch (random_.NextBelow(10)) {
    case 0:
      return Crash(DrawName(process_names_));
    case 1:
      return StartProcess(DrawName(node_names_));
    case 2: {
      Process& process = processes_.at(DrawName(process_names_));
      process.resume_time = time_ + milliseconds(random_.NextBelow(15'000));
      return;
    }
    case 3:
      return Isolate(DrawName(endpoint_names_));
    case 4:
    case 5: {
      // A partition into two sides.
      std::vector<std::string> names = endpoint_names_;
      random_.Shuffle(names);
      const size_t side_size = random_.NextBelow(names.size());
      for (size_t first = 0; first < side_size; ++first) {
        for (size_t second = side_size; second < names.size(); ++second) {
          CutLink(names[first], names[second]);
        }
      }
      return;
    }
    case 6:
      // One-way cuts.
      for (const std::string& sender : endpoint_names_) {
        cut_links_.emplace(sender, DrawName(endpoint_names_));
      }
      return;
    case 7:
      is_network_slow_ = true;
      return;
    default:
      return has_quota_faults_ ? InjectQuotaFault() : LoseData();
  }
}

void CatalogSimulation::LoseData() {
  if (!damaged_copy_.empty()) return;
  // Empty, recent or of any age.
  const auto draw_old_state = [this](const auto& history) {
    const size_t max_age = DrawEvent(0.5) ? std::min<size_t>(history.size(), 4) : history.size();
    return DrawEvent(0.3) ? history.front() : history.rbegin()[random_.NextBelow(max_age)];
  };
  if (DrawEvent(0.2)) {
    damaged_copy_ = kStore;
    store_.records = draw_old_state(etcd_history_);
  } else if (DrawEvent(0.6)) {
    damaged_copy_ = kEtcd;
    RestoreEtcd(draw_old_state(etcd_history_));
  } else {
    damaged_copy_ = DrawName(node_names_);
    auto& history = processes_.at(damaged_copy_).disk_history;
    history.push_back(draw_old_state(history));
    StartProcess(damaged_copy_);
  }
  // A power failure restarts the whole cluster.
  if (DrawEvent(0.2)) {
    for (const std::string& name : process_names_) Crash(name);
    for (const std::string& name : node_names_) StartProcess(name);
  }
}

void CatalogSimulation::StartProcess(const std::string& name) {
  Process& process = processes_.at(name);
  const uint64_t incarnation = ++last_id_;
  std::optional<ProcessSuccession> succession;
  if (process.node_id != kLeaderId) {
    pb::NodeRecord identity;
    identity.set_id(process.node_id);
    identity.set_incarnation(incarnation);
    identity.mutable_addresses()->set_grpc(name);
    identity.mutable_location()->set_boot_id(absl::StrCat(name, "/", process.boot_count));
    identity.mutable_location()->set_directory_inode(process.directory_inode);
    succession.emplace(identity, process.saved_process,
                       [this, identity](const pb::NodeRecord& other) {
                         return HasProcessStopped(other, identity.location()) ||
                                bug_ == PlantedBug::kPresumeThatAnEarlierProcessHasStopped;
                       });
  }
  process.memory = std::make_unique<Memory>(
      Memory{.incarnation = incarnation,
             .replica = {process.node_id, incarnation, process.disk_history.back(),
                         GetLocalTime(name), std::move(succession)}});
}

void CatalogSimulation::RunStep() {
  time_ += kStepDuration;
  while (!packets_.empty() && packets_.begin()->first <= time_) {
    DeliverPacket(std::move(packets_.extract(packets_.begin()).mapped()));
  }

  if (time_ - leader_contact_time_ > kLeaderTtl) leader_incarnation_ = 0;
  const std::string candidate = DrawEvent(0.5) ? "c0" : "c1";
  if (leader_incarnation_ == 0 && !is_etcd_full_ && time_ >= processes_[candidate].resume_time &&
      CanReach(candidate, kEtcd)) {
    StartProcess(candidate);
    leader_incarnation_ = processes_[candidate].memory->incarnation;
    leader_contact_time_ = time_;
  }

  etcd_.leased_nodes.clear();
  for (const auto& [node_id, node] : etcd_.nodes) {
    const std::string& name = node->addresses().grpc();
    if (IsRunning(name) && CanReach(name, kEtcd) &&
        processes_[name].memory->incarnation == node->incarnation()) {
      etcd_.leased_nodes.insert(node_id);
    }
  }
  for (const std::string& name : process_names_) {
    if (!IsRunning(name)) continue;
    Memory& memory = *processes_[name].memory;
    ExchangeMessages(name, memory);
    if (memory.replica.is_leader()) {
      RunLeader(name, memory);
    } else {
      RunNode(name, memory);
    }
  }
  if (has_membership_faults_ && !has_clone_faults_ && damaged_copy_ == kEtcd) {
    ExcludeChangesAfterTripleLoss();
  }
  CheckInvariant();
}

// A copy of a node that registers in place of the voter is that member with an old disk. A change
// that this disk, etcd and the store all lack is beyond the promise of durability.
void CatalogSimulation::ExcludeChangesAfterTripleLoss() {
  const auto has_change = [](const CatalogRecords& records, uint64_t id) {
    pb::IndexRecord index = CopyIndex(records);
    return std::ranges::binary_search(GetChangeIds(index), id);
  };
  for (const auto& [node_id, node] : last_node_records_) {
    const Memory* memory = processes_.at(node->addresses().grpc()).memory.get();
    if (memory == nullptr || memory->incarnation != node->incarnation()) continue;
    const CatalogRecords& voter_disk = voter_disks_[node_id];
    if (CoversVersion(memory->replica.version(), GetCatalogVersion(voter_disk))) continue;
    excluded_change_count_ += std::erase_if(acknowledged_ids_, [&](uint64_t id) {
      return !has_change(store_.records, id) && !has_change(etcd_, id) &&
             !has_change(memory->replica.records(), id) && has_change(voter_disk, id);
    });
  }
}

void CatalogSimulation::SendPacket(Packet packet) {
  ++packet_count_;
  packet_bytes_ += packet.message.ByteSizeLong();
  if (cut_links_.contains({packet.sender, packet.receiver})) return;
  const uint64_t max_delay_ms = is_network_slow_ && DrawEvent(0.3) ? 10'000 : 100;
  packets_.emplace(time_ + milliseconds(random_.NextBelow(max_delay_ms)), std::move(packet));
}

void CatalogSimulation::DeliverPacket(Packet packet) {
  Process& process = processes_.at(packet.receiver);
  if (process.memory == nullptr) return;
  if (time_ < process.resume_time) {
    packets_.emplace(process.resume_time, std::move(packet));
    return;
  }
  CatalogReplica& replica = process.memory->replica;
  const LeaseTime now = GetLocalTime(packet.receiver);
  if (bug_ == PlantedBug::kLeaseStartsAtReceipt) {
    packet.message.set_echoed_time_ns(now.time_since_epoch().count());
  }
  if (bug_ == PlantedBug::kRecoverWithoutNodes && replica.is_leader()) {
    packet.message.clear_records();
    packet.message.clear_known_versions();
    packet.message.clear_known_digest();
  }
  if (bug_ == PlantedBug::kDelegateEveryGrant) packet.message.set_is_delegable(true);
  if (bug_ == PlantedBug::kDelegateAWholeLease && packet.message.delegated_lease_ns() > 0) {
    packet.message.set_delegated_lease_ns(kLeaseDuration.count());
  }
  if (bug_ == PlantedBug::kCountUnnamedProcessAsFenced) packet.message.clear_is_unfenced();
  if (bug_ == PlantedBug::kIgnoreGrantsToUnnamedProcesses) {
    packet.message.clear_has_granted_to_unnamed_process();
  }
  if (replica.ReceiveMessage(packet.message, now).ok() && packet.is_request) {
    SendPacket(
        {packet.receiver, packet.sender, false, replica.CreateResponse(packet.message, now)});
  }
}

void CatalogSimulation::ExchangeMessages(const std::string& name, Memory& memory) {
  CatalogReplica& replica = memory.replica;
  const LeaseTime now = GetLocalTime(name);
  if (CanReach(name, kEtcd) && DrawEvent(0.3)) {
    CHECK_OK(replica.MergeEtcdRecords(etcd_));
    if (!replica.is_leader()) RegisterNode(name, memory);
  }
  if (replica.NeedsStoredCatalog(now) && CanReach(name, kStore) &&
      (replica.is_established() || DrawEvent(0.3))) {
    replica.SetStoreClusterId(kClusterId).IgnoreError();
    replica.MergeStoredCatalog(store_).IgnoreError();
  }
  replica.UpdateEstablishment(now);
  const SyncSchedule schedule = replica.PlanSyncs(now);
  for (const auto& [peer, node] : last_node_records_) {
    const Duration elapsed = time_ - memory.request_times[peer];
    if (peer == replica.node_id() || elapsed < kSyncInterval / 4) continue;
    if (elapsed < schedule.GetInterval(peer)) continue;
    memory.request_times[peer] = time_;
    SendPacket({name, node->addresses().grpc(), true,
                replica.CreateRequest(peer, node->incarnation(), now)});
  }
}

void CatalogSimulation::RegisterNode(const std::string& name, Memory& memory) {
  CatalogReplica& replica = memory.replica;
  std::set<uint64_t> incarnations;
  for (const auto& [node_id, node] : last_node_records_) incarnations.insert(node->incarnation());
  replica.SetRegisteredIncarnations(std::move(incarnations));
  replica.ObserveNodeRecords(etcd_);
  memory.record = replica.succession().CreateRecord();
  processes_.at(name).saved_process = memory.record;
  if (!replica.succession().CheckMayRegister(etcd_).ok()) return;
  if (is_etcd_full_) return ClaimWithoutSpace(memory);
  const pb::NodeRecord* registered = etcd_.FindNode(replica.node_id());
  if (registered != nullptr && registered->incarnation() != memory.incarnation) {
    memory.replaced_incarnations.insert(registered->incarnation());
  }
  memory.record.mutable_replaced_incarnations()->Assign(memory.replaced_incarnations.begin(),
                                                        memory.replaced_incarnations.end());
  etcd_.leased_nodes.insert(replica.node_id());
  etcd_.registered_nodes.insert(replica.node_id());
  etcd_.nodes[replica.node_id()].record = std::make_shared<pb::NodeRecord>(memory.record);
  last_node_records_[replica.node_id()] = etcd_.nodes[replica.node_id()];
}

void CatalogSimulation::ClaimWithoutSpace(Memory& memory) {
  const pb::NodeRecord& record = memory.record;
  if (!record.has_predecessor_incarnation() || !memory.replica.ObserveFullEtcd()) return;
  const pb::NodeRecord* registered = etcd_.FindNode(record.id());
  if (registered == nullptr || registered->incarnation() != record.incarnation() ||
      !ClaimsVoteOf(*registered, record.predecessor_incarnation())) {
    etcd_.nodes.erase(record.id());
    etcd_.leased_nodes.erase(record.id());
    if (bug_ == PlantedBug::kDeleteRegistrationKey) etcd_.registered_nodes.erase(record.id());
  }
  Catalog catalog;
  catalog.nodes[record.id()].record = std::make_shared<pb::NodeRecord>(record);
  memory.replica.ObserveNodeRecords(catalog);
}

void CatalogSimulation::RunNode(const std::string& name, Memory& memory) {
  CatalogReplica& replica = memory.replica;
  View& view = memory.view;
  if (!replica.is_established()) return;
  if (view.generation != replica.generation() && DrawEvent(0.6)) {
    view = {replica.records(), replica.generation()};
  }
  if (view.generation == replica.generation()) view.lease_expiry = replica.ComputeLeaseExpiry();

  if (view.generation == UINT64_MAX || DrawEvent(0.4)) return;
  const CatalogRecords& records =
      bug_ == PlantedBug::kOldViewKeepsItsLease ? replica.records() : view.records;
  const CatalogVersion version = GetCatalogVersion(records);
  if (unwritable_disks_.contains(name)) return replica.MarkUnsaved(version);
  auto& history = processes_.at(name).disk_history;
  const std::optional<CatalogRecords>& disk = history.back();
  if (bug_ != PlantedBug::kReportWithoutSaving && (!disk || GetCatalogVersion(*disk) != version)) {
    history.emplace_back(records);
  }
  replica.MarkApplied(version);
  if (replica.succession().role() == pb::SyncMessage::ROLE_VOTING && history.back()) {
    MergeRecords(*history.back(), voter_disks_[replica.node_id()]);
  }
  if (damaged_copy_ == name) damaged_copy_.clear();
}

// A deposed leader keeps running, as if it never noticed.
void CatalogSimulation::RunLeader(const std::string& name, Memory& memory) {
  CatalogReplica& replica = memory.replica;
  const LeaseTime now = GetLocalTime(name);
  const bool is_confirmed = CanReach(name, kEtcd) && memory.incarnation == leader_incarnation_;
  if (is_confirmed) leader_contact_time_ = time_;
  if (is_confirmed || bug_ == PlantedBug::kGrantWithoutConfirmingTheTerm) {
    replica.ConfirmLeadership(now);
  }
  if (CanReach(name, kStore) && DrawEvent(0.3)) {
    MergeRecords(replica.records(), store_.records);
    replica.MarkStored(SharedVersion::Create(GetCatalogVersion(store_.records)));
    if (damaged_copy_ == kStore && is_confirmed && memory.is_recovered) damaged_copy_.clear();
  }

  // See PlantedBug::kPresumeThatTheStoreHasAChange.
  if (bug_ != PlantedBug::kNone) replica.MarkStored(replica.shared_version());

  for (std::optional<Change>* pending_change : {&memory.change, &memory.cluster_change}) {
    if (!*pending_change) continue;
    Change& change = **pending_change;
    const bool is_complete = change.acknowledgement.CheckCompletion(replica, now) ||
                             (bug_ == PlantedBug::kAcknowledgeWithoutFencing &&
                              change.acknowledgement.CheckCompletion(replica, now + kFencingDelay));
    if (is_complete && is_confirmed) {
      FinishChange(memory, change);
      pending_change->reset();
    }
  }
  if (!is_confirmed || !replica.is_established() || is_etcd_full_) return;
  CHECK_OK(replica.MergeEtcdRecords(etcd_));
  if (!memory.is_recovered) {
    RecoverCatalog(memory);
  } else if (!CoversVersion(GetCatalogVersion(etcd_), replica.version())) {
    leader_incarnation_ = 0;
  } else if (DrawEvent(0.3)) {
    UpdateCluster(memory, now);
    BeginChange(memory);
  }
}

template <typename Record>
void CatalogSimulation::WriteRecord(Memory& memory, Record record, CatalogEntry<Record>& entry) {
  record.set_cluster_id(kClusterId);
  record.set_term(memory.term);
  record.set_change_count(record.change_count() + 1);
  entry.record = std::make_shared<Record>(std::move(record));
  transition_count_ += std::is_same_v<Record, pb::ClusterRecord>;
  etcd_history_.push_back(etcd_);
  CHECK_OK(memory.replica.MergeEtcdRecords(etcd_));
}

void CatalogSimulation::RecoverCatalog(Memory& memory) {
  const CatalogReplica& replica = memory.replica;
  if (memory.term == 0 || replica.records().cluster->term() != memory.term) {
    memory.term = ChooseNextTerm(replica.version(), static_cast<uint32_t>(random_.NextBits()));
    WriteRecord(memory, replica.GetRemainingCluster(), etcd_.cluster);
  }
  if (!IsTermAccepted(replica, memory.term)) return;
  if (!CoversVersion(GetCatalogVersion(etcd_), replica.version())) {
    WriteRecord(memory, CopyIndex(replica.records()), etcd_.indexes[kIndexName]);
  }
  memory.is_recovered = true;
  if (damaged_copy_ == kEtcd) damaged_copy_.clear();
}

void CatalogSimulation::UpdateCluster(Memory& memory, LeaseTime now) {
  const auto has_stopped = [&](const std::string& node_id) {
    return etcd_.HasNodeShutDown(node_id) ||
           (bug_ == PlantedBug::kPresumeThatASilentMemberHasStopped &&
            memory.replica.IsSilent(node_id, now));
  };
  if (auto cluster = PlanClusterChange(etcd_, memory.replica, kEvictionDelay, has_stopped, now)) {
    if (bug_ == PlantedBug::kChangeMembersInOneStep) cluster->clear_previous_members();
    if (bug_ == PlantedBug::kNameSuccessorAsFenced) {
      for (auto& [node_id, process] : *cluster->mutable_node_processes()) {
        process.clear_is_unfenced();
      }
    }
    const bool tolerates_clone =
        cluster->members_size() >= 3 || !ContainsNode(cluster->members(), "n0");
    if (!has_clone_faults_ || tolerates_clone) {
      WriteRecord(memory, *std::move(cluster), etcd_.cluster);
    }
  }
  if (!are_copies_stopped_) return;
  for (const std::string& node_id : etcd_.leased_nodes) {
    const pb::NodeRecord& node = *etcd_.FindNode(node_id);
    const uint64_t incarnation = GetMemberIncarnation(*etcd_.cluster, node_id);
    if (incarnation == 0 || incarnation == node.incarnation()) continue;
    pb::ClusterRecord cluster = *etcd_.cluster;
    (*cluster.mutable_node_processes())[node_id] = DescribeProcess(node);
    WriteRecord(memory, std::move(cluster), etcd_.cluster);
  }
}

void CatalogSimulation::BeginChange(Memory& memory) {
  const RecordVersion version = GetRecordVersion(*etcd_.cluster);
  if (!memory.cluster_change || memory.cluster_change->cluster_version != version) {
    memory.cluster_change = Change{{memory.replica.version(), memory.term}, 0, version};
  }
  if (memory.change) return;
  const uint64_t id = ++last_id_;
  pb::IndexRecord index = CopyIndex(etcd_);
  GetChangeIds(index).Add(id);
  WriteRecord(memory, std::move(index), etcd_.indexes[kIndexName]);
  memory.change = Change{{memory.replica.version(), memory.term}, id};
}

void CatalogSimulation::FinishChange(Memory& memory, const Change& change) {
  if (change.id != 0) return acknowledged_ids_.push_back(change.id);
  if (is_etcd_full_ || change.cluster_version != GetRecordVersion(*etcd_.cluster)) return;
  if (auto cluster = FinishClusterChange(*etcd_.cluster)) {
    WriteRecord(memory, *std::move(cluster), etcd_.cluster);
  }
}

// A paused node counts, because it may resume and answer a query at any instant.
NodeIdSet CatalogSimulation::ListServingNodes() const {
  NodeIdSet names;
  for (const std::string& name : process_names_) {
    const Memory* memory = processes_.at(name).memory.get();
    if (memory != nullptr && GetLocalTime(name) < memory->view.lease_expiry) names.insert(name);
  }
  return names;
}

void CatalogSimulation::CheckInvariant() {
  std::ranges::sort(acknowledged_ids_);
  for (const std::string& name : ListServingNodes()) {
    pb::IndexRecord index = CopyIndex(processes_.at(name).memory->view.records);
    if (std::ranges::includes(GetChangeIds(index), acknowledged_ids_)) continue;
    violation_.Update(absl::InternalError(absl::StrFormat(
        "node %s serves without an acknowledged change at %.1f s", name, ToSeconds(time_))));
  }
}

}  // namespace flashvec
