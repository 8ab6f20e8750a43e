#include "serve/state/node_catalog.h"

#include <functional>
#include <utility>

#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "serve/state/node_registration.h"
#include "serve/state/retry_state.h"
#include "storage/objects/object_store.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr std::chrono::seconds kRetryInterval(1);

// Whether an earlier process with the id of `replica` can no longer renew its lease. A member
// grants one only to the latest process that it knows.
bool IsPredecessorExcluded(const CatalogReplica& replica) {
  const pb::ClusterRecord& cluster = *replica.records().cluster;
  const auto has_granted = [&](const std::string& node_id) {
    return replica.GetPeerReport(node_id).grant_time != LeaseTime::min();
  };
  return HasQuorum(cluster, Quorum::kWrite, has_granted) ||
         ListMembersExcept(cluster, has_granted) == NodeIdSet{replica.node_id()};
}

}  // namespace

NodeCatalog::NodeCatalog(const pb::NodeRecord& identity, std::filesystem::path state_directory,
                         const Security& security, ObjectStore& store, WakeSignal& change_signal)
    : identity_(identity),
      directory_(std::move(state_directory)),
      store_(store),
      change_signal_(change_signal),
      sync_({identity.id(), identity.incarnation(), directory_.ReadRecords(), GetLeaseTime()},
            security, std::bind_front(&NodeCatalog::ObserveReplica, this)),
      store_thread_(std::bind_front(&NodeCatalog::ReadStoreUntilEstablished, this)),
      disk_thread_(std::bind_front(&NodeCatalog::SaveInstalledRecords, this)) {}

void NodeCatalog::ObserveReplica(const CatalogReplica& replica) {
  store_.RequireClusterId(replica.cluster_id());
  const std::lock_guard lock(mutex_);
  if (std::exchange(latest_generation_, replica.generation()) != replica.generation() ||
      latest_.establishment_status != replica.establishment_status()) {
    latest_ = {replica.establishment_status(), replica.records()};
    change_signal_.Notify();
  }
  latest_.lease->expiry = is_replaced_ ? LeaseTime::min() : replica.ComputeLeaseExpiry();
  if (fencing_delay_ != Duration::zero() && replica.has_read_etcd() &&
      IsPredecessorExcluded(replica)) {
    fencing_end_time_ = GetLeaseTime() + std::exchange(fencing_delay_, Duration::zero());
  }
}

absl::Status NodeCatalog::MergeEtcdCatalog(const Catalog& catalog) {
  if (const auto* registered = catalog.FindNode(identity_.id());
      registered != nullptr && HasReplaced(*registered, identity_)) {
    const std::lock_guard lock(mutex_);
    is_replaced_ = true;
  }
  const auto merge_catalog = [&](CatalogReplica& replica) -> absl::Status {
    if (!replica.has_read_etcd()) {
      ASSIGN_OR_RETURN(const Duration fencing_delay,
                       CheckNodeIdIsFree(identity_, replica.has_disk_copy(), catalog));
      const std::lock_guard lock(mutex_);
      fencing_delay_ = fencing_delay;
    }
    return replica.MergeEtcdRecords(catalog);
  };
  absl::Status status;
  sync_.Update([&](CatalogReplica& replica, LeaseTime) { status = merge_catalog(replica); });
  return status;
}

bool NodeCatalog::IsFencingPredecessor() const {
  const std::lock_guard lock(mutex_);
  return fencing_delay_ != Duration::zero() || GetLeaseTime() < fencing_end_time_;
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

void NodeCatalog::SaveInstalledRecords(const std::stop_token& stop_token) {
  CatalogVersion saved_version;
  bool was_fencing = false;
  RetryState retry;
  while (install_signal_.WaitForNotification(kRetryInterval, stop_token)) {
    const bool is_fencing = IsFencingPredecessor();
    if (std::exchange(was_fencing, is_fencing) != is_fencing) change_signal_.Notify();
    if (is_fencing) continue;
    std::unique_lock lock(mutex_);
    const CatalogRecords records = installed_.records;
    lock.unlock();
    if (CoversVersion(saved_version, GetCatalogVersion(records))) continue;
    directory_.DeleteUnusedDenylists(GetSnapshot().records);
    retry.RecordAttempt(AddContext(directory_.WriteRecords(records), "cannot save the catalog"),
                        Clock::now());
    if (!retry.error.ok()) continue;
    saved_version = GetCatalogVersion(records);
    sync_.Update([&](CatalogReplica& replica, LeaseTime) { replica.MarkApplied(saved_version); });
  }
}

void NodeCatalog::ReadStoreUntilEstablished(const std::stop_token& stop_token) {
  const auto is_established = [](const CatalogReplica& replica, LeaseTime) {
    return replica.is_established();
  };
  RetryState retry;
  do {
    const absl::Status status = sync_.MergeStore(store_, stop_token).status();
    retry.RecordAttempt(AddContext(status, "cannot read the catalog"), Clock::now());
  } while (!sync_.WaitUntil(is_established, kRetryInterval, stop_token) &&
           !stop_token.stop_requested());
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
