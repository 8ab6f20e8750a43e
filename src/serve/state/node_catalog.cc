#include "serve/state/node_catalog.h"

#include <functional>
#include <set>
#include <utility>

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include "catalog/denylist_record.h"
#include "catalog/records.h"
#include "catalog/replication/process_location.h"
#include "serve/state/retry_state.h"
#include "storage/objects/object_store.h"
#include "util/periodic_thread.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr std::chrono::seconds kRetryInterval(1);

CatalogReplica CreateReplica(const pb::NodeRecord& identity, const CatalogDirectory& directory) {
  const auto has_stopped = [&identity](const pb::NodeRecord& process) {
    return HasProcessStopped(process, identity.location());
  };
  return {identity.id(), identity.incarnation(), directory.ReadRecords(), GetLeaseTime(),
          ProcessSuccession(identity, directory.ReadProcess(), has_stopped)};
}

std::set<uint64_t> ListDenylistChecksums(const CatalogRecords& records) {
  std::set<uint64_t> checksums;
  for (const auto& [name, index] : records.indexes) {
    checksums.insert({GetDenylistObject(*index).checksum(), index->staged_denylist().checksum()});
  }
  return checksums;
}

}  // namespace

NodeCatalog::NodeCatalog(const pb::NodeRecord& identity, std::filesystem::path state_directory,
                         const Security& security, ObjectStore& store, WakeSignal& change_signal)
    : identity_(identity),
      directory_(std::move(state_directory)),
      store_(store),
      change_signal_(change_signal),
      sync_(CreateReplica(identity, directory_), security,
            std::bind_front(&NodeCatalog::ObserveReplica, this)),
      store_thread_(std::bind_front(&NodeCatalog::ReadStoreWhenNeeded, this)),
      disk_thread_(std::bind_front(&NodeCatalog::SaveInstalledRecords, this)) {}

void NodeCatalog::ObserveReplica(const CatalogReplica& replica) {
  store_.RequireClusterId(replica.cluster_id());
  const std::lock_guard lock(mutex_);
  if (std::exchange(latest_generation_, replica.generation()) != replica.generation() ||
      latest_.establishment_status != replica.establishment_status()) {
    latest_ = {replica.establishment_status(), replica.records()};
    change_signal_.Notify();
  }
  latest_.lease->expiry = replica.ComputeLeaseExpiry();
  if (unregistered_peers_ != replica.GetUnregisteredPeers()) {
    for (const auto& [node_id, record] : replica.GetUnregisteredPeers()) {
      if (unregistered_peers_[node_id] == record) continue;
      pb::NodeRecord& process = (*announced_peers_.mutable_node_processes())[node_id];
      process.set_incarnation(GetMemberIncarnation(*replica.records().cluster, node_id));
      process.mutable_addresses()->set_grpc(record->addresses().grpc());
    }
    unregistered_peers_ = replica.GetUnregisteredPeers();
    install_signal_.Notify();
    change_signal_.Notify();
  }
  if (pb::NodeRecord process = replica.succession().CreateRecord();
      replica.has_read_etcd() && !MessageDifferencer::Equals(process, process_)) {
    process_ = std::move(process);
    change_signal_.Notify();
    install_signal_.Notify();
  }
  const pb::ClusterRecord& cluster = *replica.records().cluster;
  const bool lacks_vote = replica.has_read_etcd() && !replica.succession().is_replaced() &&
                          replica.GetRole() == pb::SyncMessage::ROLE_NONVOTING &&
                          IsFullMember(cluster, identity_.id());
  if (!std::exchange(lacks_vote_, lacks_vote) && lacks_vote) {
    spdlog::warn("this node does not count for changes: {}",
                 DescribeMissingVote(cluster, identity_.id()));
  }
}

absl::Status NodeCatalog::MergeEtcdCatalog(const Catalog& catalog) {
  absl::Status status;
  sync_.Update([&](CatalogReplica& replica, LeaseTime) {
    status = replica.MergeEtcdRecords(catalog);
    if (status.ok()) replica.ObserveNodeRecords(catalog);
  });
  return status;
}

absl::Status NodeCatalog::AddVoteClaim(const Catalog& catalog, pb::NodeRecord& record) const {
  return sync_.Read([&](const CatalogReplica& replica, LeaseTime) {
    const pb::NodeRecord process = replica.succession().CreateRecord();
    if (process.has_predecessor_incarnation()) {
      record.set_predecessor_incarnation(process.predecessor_incarnation());
    }
    *record.mutable_other_processes() = process.other_processes();
    record.set_follows_unrecorded_restart(process.follows_unrecorded_restart());
    return replica.succession().CheckMayRegister(catalog);
  });
}

bool NodeCatalog::ObserveFullEtcd() {
  bool may_vote = false;
  sync_.Update([&](CatalogReplica& replica, LeaseTime) { may_vote = replica.ObserveFullEtcd(); });
  return may_vote;
}

void NodeCatalog::SkipRegistration(const pb::NodeRecord& record) {
  Catalog catalog;
  catalog.nodes[record.id()].record = std::make_shared<pb::NodeRecord>(record);
  sync_.Update([&](CatalogReplica& replica, LeaseTime) { replica.ObserveNodeRecords(catalog); });
}

void NodeCatalog::AnnounceRecord(const Catalog& catalog, const pb::NodeRecord& record) {
  const bool is_unregistered = catalog.HasUnrecordedRestart(record.id());
  bool has_changed = false;
  sync_.Update([&](CatalogReplica& replica, LeaseTime) {
    has_changed = replica.SetUnregisteredRecord(is_unregistered ? &record : nullptr);
  });
  if (has_changed) sync_.RequestSync();
}

Catalog NodeCatalog::AddUnregisteredPeers(const Catalog& etcd_catalog, Catalog catalog) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [node_id, record] : unregistered_peers_) {
    if (!etcd_catalog.HasUnrecordedRestart(node_id)) continue;
    catalog.nodes[node_id].record = record;
    catalog.leased_nodes.insert(node_id);
  }
  return catalog;
}

void NodeCatalog::SetPeers(Catalog catalog) {
  std::unique_lock lock(mutex_);
  for (const auto& [node_id, process] : announced_peers_.node_processes()) {
    if (!catalog.HasUnrecordedRestart(node_id) || process.incarnation() == 0 ||
        process.incarnation() != GetMemberIncarnation(*catalog.cluster, node_id)) {
      continue;
    }
    auto cluster = std::make_shared<pb::ClusterRecord>(*catalog.cluster);
    *cluster->mutable_node_processes()->at(node_id).mutable_addresses() = process.addresses();
    catalog.cluster.record = std::move(cluster);
  }
  lock.unlock();
  sync_.SetPeers(catalog);
}

NodeCatalog::Snapshot NodeCatalog::GetSnapshot() const {
  const std::lock_guard lock(mutex_);
  return latest_;
}

void NodeCatalog::MarkInstalled(const Snapshot& snapshot) {
  const std::lock_guard lock(mutex_);
  if (installed_.lease == snapshot.lease) return;
  installed_.lease->expiry = LeaseTime::min();
  installed_ = snapshot;
  install_signal_.Notify();
}

absl::Status NodeCatalog::GetSaveStatus() const {
  const std::lock_guard lock(mutex_);
  return save_status_;
}

// After a failure, a process on another machine may need `remove-node --force` to get the vote.
void NodeCatalog::SaveProcess(pb::NodeRecord& saved_process, bool has_stopped) {
  std::unique_lock lock(mutex_);
  pb::NodeRecord process = process_;
  lock.unlock();
  if (process.incarnation() == 0) return;
  process.set_is_withdrawn(has_stopped);
  if (!MessageDifferencer::Equals(process, saved_process) &&
      directory_.WriteProcess(process).ok()) {
    saved_process = std::move(process);
  }
}

void NodeCatalog::SavePeers(pb::ClusterRecord& saved_peers) {
  std::unique_lock lock(mutex_);
  pb::ClusterRecord peers = announced_peers_;
  lock.unlock();
  if (!MessageDifferencer::Equals(peers, saved_peers) && directory_.WritePeers(peers).ok()) {
    saved_peers = std::move(peers);
  }
}

void NodeCatalog::SaveInstalledRecords(const std::stop_token& stop_token) {
  CatalogVersion saved_version;
  CatalogVersion base_version;
  std::set<uint64_t> kept_checksums;
  pb::NodeRecord saved_process;
  pb::ClusterRecord saved_peers;
  RetryState retry;
  while (install_signal_.WaitForNotification(kRetryInterval, stop_token)) {
    SaveProcess(saved_process, /*has_stopped=*/false);
    SavePeers(saved_peers);
    std::unique_lock lock(mutex_);
    const CatalogRecords records = installed_.records;
    lock.unlock();
    if (CoversVersion(saved_version, GetCatalogVersion(records))) continue;
    const std::set<uint64_t> checksums = ListDenylistChecksums(GetSnapshot().records);
    if (std::exchange(kept_checksums, checksums) != checksums) {
      directory_.DeleteDenylistsExcept(checksums);
    }
    const absl::Status status = directory_.WriteRecords(records, base_version);
    retry.RecordAttempt(AddContext(status, "cannot save the catalog"), Clock::now());
    lock.lock();
    // Each attempt names another temporary file, which must not change the node record.
    if (save_status_.ok() != retry.error.ok()) {
      save_status_ = retry.error;
      change_signal_.Notify();
    }
    lock.unlock();
    if (!retry.error.ok()) {
      sync_.Update([&](CatalogReplica& replica, LeaseTime) {
        replica.MarkUnsaved(GetCatalogVersion(records));
      });
      continue;
    }
    saved_version = GetCatalogVersion(records);
    sync_.Update([&](CatalogReplica& replica, LeaseTime) { replica.MarkApplied(saved_version); });
  }
  SaveProcess(saved_process, /*has_stopped=*/true);
}

void NodeCatalog::ReadStoreWhenNeeded(const std::stop_token& stop_token) {
  const auto needs_store = [](const CatalogReplica& replica, LeaseTime now) {
    return replica.NeedsStoredCatalog(now);
  };
  RetryState retry;
  do {
    if (!sync_.Read(needs_store)) continue;
    const absl::Status status = sync_.MergeStore(store_, stop_token).status();
    retry.RecordAttempt(AddContext(status, "cannot read the catalog"), Clock::now());
  } while (SleepUnlessStopped(kRetryInterval, stop_token));
}

absl::StatusOr<std::shared_ptr<const Denylist>> NodeCatalog::LoadDenylist(
    const pb::ObjectRef& ref) {
  std::optional<std::string> bytes = directory_.ReadDenylist(ref.checksum());
  if (!bytes) {
    ASSIGN_OR_RETURN(bytes, sync_.ReadDenylist(store_, ref));
    const absl::Status status = directory_.WriteDenylist(*bytes);
    if (!status.ok()) spdlog::warn("cannot save a copy of {}: {}", ref.key(), status.message());
  }
  ASSIGN_OR_RETURN(Denylist denylist, Denylist::Parse(*bytes));
  return std::make_shared<const Denylist>(std::move(denylist));
}

}  // namespace flashvec
