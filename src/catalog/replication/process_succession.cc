#include "catalog/replication/process_succession.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include <absl/strings/str_cat.h>

#include "catalog/records.h"
#include "catalog/replication/membership.h"
#include "catalog/replication/process_location.h"

namespace flashvec {
namespace {

constexpr int kMaxStoppedProcessCount = 4;

}  // namespace

pb::NodeRecord DescribeProcess(const pb::NodeRecord& node) {
  pb::NodeRecord process;
  process.set_id(node.id());
  process.set_pid(node.pid());
  process.set_incarnation(node.incarnation());
  process.mutable_addresses()->set_grpc(node.addresses().grpc());
  *process.mutable_location() = node.location();
  return process;
}

bool ClaimsVoteOf(const pb::NodeRecord& node, uint64_t incarnation) {
  const auto is_stopped_predecessor = [&](const pb::NodeRecord& process) {
    return process.incarnation() == incarnation && process.is_withdrawn();
  };
  return node.has_predecessor_incarnation() &&
         (node.predecessor_incarnation() == incarnation ||
          std::ranges::any_of(node.other_processes(), is_stopped_predecessor));
}

ProcessSuccession::ProcessSuccession(const pb::NodeRecord& identity,
                                     const std::optional<pb::NodeRecord>& saved_process,
                                     StopPredicate has_stopped)
    : identity_(DescribeProcess(identity)), has_stopped_(std::move(has_stopped)) {
  if (saved_process && saved_process->id() == identity_.id()) {
    AddRecord(*saved_process, saved_process->is_withdrawn());
  }
}

void ProcessSuccession::AddProcess(const pb::NodeRecord& node, bool has_stopped) {
  if (node.incarnation() == identity_.incarnation()) return;
  auto process = std::ranges::find(processes_, node.incarnation(), &pb::NodeRecord::incarnation);
  if (process == processes_.end()) process = processes_.insert(process, DescribeProcess(node));
  if (has_stopped) process->set_is_withdrawn(true);
  if (!node.has_predecessor_incarnation()) return;
  process->set_predecessor_incarnation(node.predecessor_incarnation());
  process->clear_other_processes();
  // ClaimsVoteOf needs only these fields.
  for (const pb::NodeRecord& other : node.other_processes()) {
    pb::NodeRecord& copy = *process->add_other_processes();
    copy.set_incarnation(other.incarnation());
    copy.set_is_withdrawn(other.is_withdrawn());
  }
}

void ProcessSuccession::AddRecord(const pb::NodeRecord& node, bool has_stopped) {
  for (const pb::NodeRecord& other : node.other_processes()) {
    AddProcess(other,
               other.is_withdrawn() && !concurrent_incarnations_.contains(other.incarnation()));
  }
  AddProcess(node, has_stopped);
  follows_unrecorded_restart_ |= node.follows_unrecorded_restart();
}

bool ProcessSuccession::IsStopped(uint64_t incarnation) const {
  const auto process = std::ranges::find(processes_, incarnation, &pb::NodeRecord::incarnation);
  return process != processes_.end() && process->is_withdrawn();
}

bool ProcessSuccession::HoldsMemberDirectory(const pb::ClusterRecord& cluster) const {
  const pb::NodeRecord& member = cluster.node_processes().at(identity_.id());
  return HaveSameDirectory(member.location(), identity_.location()) && has_stopped_(member);
}

void ProcessSuccession::ObserveEtcd(const Catalog& catalog) {
  has_registration_key_ = catalog.registered_nodes.contains(identity_.id());
  follows_unrecorded_restart_ |= catalog.HasUnrecordedRestart(identity_.id());
  leased_incarnation_ = 0;
  const pb::NodeRecord* node = catalog.FindNode(identity_.id());
  if (node == nullptr) return;
  if (node->incarnation() == identity_.incarnation()) {
    registered_record_ = *node;
    return;
  }
  if (catalog.leased_nodes.contains(node->id())) leased_incarnation_ = node->incarnation();
  if (HasReplaced(*node, identity_) &&
      concurrent_incarnations_.insert(node->incarnation()).second) {
    std::erase_if(processes_, [&](const pb::NodeRecord& process) {
      return process.incarnation() == node->incarnation();
    });
  }
  AddRecord(*node, catalog.HasNodeShutDown(node->id()));
}

bool ProcessSuccession::ObserveFullEtcd(const pb::ClusterRecord& cluster) {
  if (role_ == pb::SyncMessage::ROLE_NONVOTING) return false;
  if (role_ == pb::SyncMessage::ROLE_VOTING || member_incarnation_ == 0) return true;
  // Without the registration key, a later process could not detect the unrecorded vote.
  if (HoldsMemberDirectory(cluster)) return has_registration_key_;
  contested_incarnation_ = member_incarnation_;
  return false;
}

void ProcessSuccession::Update(const pb::ClusterRecord& cluster) {
  member_incarnation_ = GetMemberIncarnation(cluster, identity_.id());
  if (is_replaced()) return;
  if (member_incarnation_ == identity_.incarnation()) {
    const auto incarnations = std::views::transform(processes_, &pb::NodeRecord::incarnation);
    if (!earlier_incarnations_) {
      earlier_incarnations_.emplace(incarnations.begin(), incarnations.end());
    }
    follows_unrecorded_restart_ = false;
    role_ = pb::SyncMessage::ROLE_VOTING;
    return;
  }
  if (member_incarnation_ != 0) {
    const pb::NodeRecord& member = cluster.node_processes().at(identity_.id());
    AddProcess(member, member.is_withdrawn());
    // An earlier process is named again if etcd loses an unacknowledged record.
    const bool is_later =
        earlier_incarnations_ && !earlier_incarnations_->contains(member_incarnation_);
    if (is_later) concurrent_incarnations_.insert(member_incarnation_);
    if (is_later && leased_incarnation_ == member_incarnation_) {
      replacement_status_ = absl::FailedPreconditionError(
          absl::StrCat("process ", member.pid(), " at ", member.addresses().grpc(),
                       " has taken over node.id ", identity_.id(), "; stop this process"));
    }
  }
  bool is_vote_free = !is_replaced() && contested_incarnation_ != member_incarnation_;
  if (follows_unrecorded_restart_ && member_incarnation_ != 0) {
    is_vote_free &= HoldsMemberDirectory(cluster);
  }
  for (pb::NodeRecord& process : processes_) {
    if (process.is_withdrawn()) continue;
    const bool is_on_another_machine =
        concurrent_incarnations_.contains(process.incarnation()) &&
        process.location().boot_id() != identity_.location().boot_id();
    if (!is_on_another_machine && has_stopped_(process)) {
      process.set_is_withdrawn(true);
    } else if (process.incarnation() == member_incarnation_ ||
               ClaimsVoteOf(process, member_incarnation_)) {
      is_vote_free = false;
    }
  }
  if (!is_vote_free) {
    predecessor_incarnation_.reset();
    role_ = pb::SyncMessage::ROLE_NONVOTING;
    return;
  }
  predecessor_incarnation_ = member_incarnation_;
  // Any later process then finds the claim in etcd.
  const bool is_claim_registered =
      registered_record_ && ClaimsVoteOf(*registered_record_, member_incarnation_);
  role_ = is_claim_registered ? pb::SyncMessage::ROLE_VOTING : pb::SyncMessage::ROLE_REGISTERING;
}

pb::NodeRecord ProcessSuccession::CreateRecord() const {
  pb::NodeRecord record = identity_;
  if (predecessor_incarnation_) record.set_predecessor_incarnation(*predecessor_incarnation_);
  record.set_follows_unrecorded_restart(follows_unrecorded_restart_);
  auto excess_count =
      std::ranges::count_if(processes_, &pb::NodeRecord::is_withdrawn) - kMaxStoppedProcessCount;
  for (const pb::NodeRecord& process : processes_) {
    if (!process.is_withdrawn()) {
      if (ClaimsVoteOf(process, member_incarnation_)) *record.add_other_processes() = process;
    } else if (excess_count-- <= 0 || process.incarnation() == member_incarnation_) {
      pb::NodeRecord& stopped_process = *record.add_other_processes();
      stopped_process.set_incarnation(process.incarnation());
      stopped_process.set_is_withdrawn(true);
    }
  }
  return record;
}

absl::Status ProcessSuccession::CheckMayRegister(const Catalog& catalog) const {
  if (is_replaced()) return replacement_status_;
  const pb::NodeRecord* node = catalog.FindNode(identity_.id());
  if (role_ != pb::SyncMessage::ROLE_NONVOTING || node == nullptr ||
      node->incarnation() == identity_.incarnation() ||
      !catalog.leased_nodes.contains(node->id()) || IsStopped(node->incarnation())) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("node.id ", identity_.id(), " is in use by the running process ", node->pid(),
                   " at ", node->addresses().grpc(), "; stop one of the two, or use a new id"));
}

}  // namespace flashvec
