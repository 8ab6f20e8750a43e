#include "catalog/replication/catalog_sync.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "catalog/records.h"
#include "flashvec/internal/catalog_sync.grpc.pb.h"
#include "rpc/grpc/slow_transfer.h"
#include "storage/objects/object_ref.h"
#include "util/hash.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kMinSyncDelay = std::chrono::milliseconds(1);
// A response that waits for the installation saves the leader a series of polls.
constexpr Duration kInstallationTimeout = std::chrono::milliseconds(100);
constexpr Duration kTickInterval = std::chrono::milliseconds(100);

// A cluster that has no id yet recognizes its store by any of its manifests.
absl::Status CheckStoreHasVersions(ObjectStore& store, const CatalogRecords& records) {
  absl::Status status;
  for (const auto& [name, index] : records.indexes) {
    for (const auto& [number, version] : index->versions()) {
      status = ReadObjectRef(store, GetManifestRef(version)).status();
      if (status.ok() || absl::IsUnavailable(status)) return status;
    }
  }
  return AddContext(status,
                    "store.uri has no version of this cluster, so it is unmounted or wrong");
}

}  // namespace

CatalogSync::CatalogSync(CatalogReplica replica, const Security& security, Observer on_update)
    : security_(security),
      on_update_(std::move(on_update)),
      replica_(std::move(replica)),
      tick_thread_(kTickInterval, [this] { RunTick(); }) {}

void CatalogSync::RunTick() {
  Update([this](CatalogReplica& replica, LeaseTime now) {
    if (replica.is_leader()) return;
    SyncSchedule schedule = replica.PlanSyncs(now);
    if (schedule == schedule_) return;
    schedule_ = std::move(schedule);
    ++schedule_change_count_;
    sync_requested_.NotifyAll();
  });
}

void CatalogSync::SetPeers(const Catalog& catalog) {
  std::map<std::string, const pb::NodeRecord*> peers;
  for (const auto& [node_id, node] : catalog.nodes) peers[node_id] = node.record.get();
  for (const auto& [node_id, process] : catalog.cluster->node_processes()) {
    if (catalog.HasUnrecordedRestart(node_id)) peers[node_id] = &process;
  }
  const std::lock_guard lock(links_mutex_);
  std::erase_if(links_, [&](const auto& entry) {
    const auto peer = peers.find(entry.first);
    return peer == peers.end() || peer->second->incarnation() != entry.second.incarnation ||
           peer->second->addresses().grpc() != entry.second.address;
  });
  std::set<uint64_t> incarnations;
  for (const auto& [node_id, node] : peers) {
    if (node_id != replica_.node_id() && !links_.contains(node_id)) {
      ConnectLink(*node, links_[node_id]);
    }
    incarnations.insert(node->incarnation());
  }
  const std::lock_guard replica_lock(mutex_);
  replica_.SetRegisteredIncarnations(std::move(incarnations));
}

void CatalogSync::ConnectLink(const pb::NodeRecord& node, Link& link) {
  link.incarnation = node.incarnation();
  link.address = node.addresses().grpc();
  auto channel = RenewingChannel::Create(link.address, security_, Role::kCluster);
  if (!channel.ok()) {
    spdlog::error("cannot connect to node {}: {}", node.id(), channel.status().message());
    return;
  }
  link.channel = *std::move(channel);
  link.thread = std::jthread([this, node_id = node.id(), &link](const std::stop_token& stop_token) {
    RunLink(node_id, link, stop_token);
  });
}

void CatalogSync::RunLink(const std::string& node_id, const Link& link,
                          const std::stop_token& stop_token) {
  Duration backoff = kMinSyncDelay;
  uint64_t incarnation = link.incarnation;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    const uint64_t request_count = sync_request_count_;
    const pb::SyncMessage request = replica_.CreateRequest(node_id, incarnation, GetLeaseTime());
    lock.unlock();

    grpc::ClientContext context;
    SetCallTimeout(context, kLeaseDuration);
    context.set_wait_for_ready(true);
    const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
    pb::SyncMessage response;
    const grpc::Status status =
        pb::CatalogSyncService::Stub(link.channel->GetChannel()).Sync(&context, request, &response);
    if (status.ok()) {
      Update([&](CatalogReplica& replica, LeaseTime now) {
        replica.ReceiveMessage(response, now).IgnoreError();
      });
      // It differs from the link's if an unregistered successor has answered.
      incarnation = response.incarnation();
    } else {
      incarnation = link.incarnation;
    }
    // The next request needs no base version.
    if (status.error_code() == grpc::FAILED_PRECONDITION && request.base_digest() != 0) continue;
    backoff = WaitForNextSync(node_id, request_count, backoff, stop_token)
                  ? std::min(2 * backoff, kSyncInterval / 4)
                  : kMinSyncDelay;
  }
}

bool CatalogSync::WaitForNextSync(const std::string& node_id, uint64_t request_count,
                                  Duration backoff, const std::stop_token& stop_token) {
  const TimePoint start_time = Clock::now();
  std::unique_lock lock(mutex_);
  while (sync_request_count_ == request_count) {
    const Duration interval = replica_.GetSyncInterval(node_id, GetLeaseTime());
    const bool is_urgent = interval == Duration::zero();
    const auto has_changed = [&, change_count = schedule_change_count_] {
      return sync_request_count_ != request_count || schedule_change_count_ != change_count;
    };
    if (!sync_requested_.WaitUntil(lock, stop_token, start_time + (is_urgent ? backoff : interval),
                                   has_changed)) {
      return is_urgent;
    }
  }
  return false;
}

absl::StatusOr<pb::SyncMessage> CatalogSync::AnswerRequest(const pb::SyncMessage& request) {
  absl::Status status;
  SharedVersion awaited_version;
  Update([&](CatalogReplica& replica, LeaseTime now) {
    status = replica.ReceiveMessage(request, now);
    if (request.node_id() == kLeaderId && replica.is_established()) {
      awaited_version = replica.shared_version();
    }
  });
  RETURN_IF_ERROR(status);
  const auto has_installed = [&](const CatalogReplica& replica, LeaseTime) {
    return replica.HasInstalled(*awaited_version);
  };
  WaitUntil(has_installed, kInstallationTimeout, {});
  return Read([&](const CatalogReplica& replica, LeaseTime now) {
    return replica.CreateResponse(request, now);
  });
}

void CatalogSync::RequestSync() {
  const std::lock_guard lock(mutex_);
  ++sync_request_count_;
  sync_requested_.NotifyAll();
}

void CatalogSync::Update(absl::FunctionRef<void(CatalogReplica&, LeaseTime)> update) {
  std::unique_lock lock(mutex_);
  const uint64_t generation = replica_.generation();
  const LeaseTime now = GetLeaseTime();
  update(replica_, now);
  replica_.UpdateEstablishment(now);
  if (on_update_) on_update_(replica_);
  replica_updated_.NotifyAll();
  const bool has_records_to_push = replica_.is_leader() && replica_.generation() != generation;
  lock.unlock();
  if (has_records_to_push) RequestSync();
}

bool CatalogSync::WaitUntil(absl::FunctionRef<bool(const CatalogReplica&, LeaseTime)> condition,
                            Duration timeout, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  return replica_updated_.WaitUntil(lock, stop_token, Clock::now() + timeout,
                                    [&] { return condition(replica_, GetLeaseTime()); });
}

absl::StatusOr<CatalogVersion> CatalogSync::MergeStore(ObjectStore& store,
                                                       const std::stop_token& stop_token) {
  const auto has_read_etcd = [](const CatalogReplica& replica, LeaseTime) {
    return replica.has_read_etcd();
  };
  if (!WaitUntil(has_read_etcd, kLeaseDuration, stop_token)) {
    return absl::UnavailableError("etcd has not shown this cluster's catalog");
  }
  ASSIGN_OR_RETURN(const uint64_t cluster_id, store.ReadClusterId());
  absl::Status status;
  Update(
      [&](CatalogReplica& replica, LeaseTime) { status = replica.SetStoreClusterId(cluster_id); });
  RETURN_IF_ERROR(status);
  ASSIGN_OR_RETURN(const StoredCatalog catalog, ReadStoredCatalog(store));
  const CatalogRecords records = GetRecords();
  if (cluster_id == 0 || (GetClusterId(records) == 0 && catalog.records.indexes.empty())) {
    RETURN_IF_ERROR(CheckStoreHasVersions(store, records));
  }
  Update([&](CatalogReplica& replica, LeaseTime) { status = replica.MergeStoredCatalog(catalog); });
  RETURN_IF_ERROR(status);
  return GetCatalogVersion(catalog.records);
}

std::vector<std::shared_ptr<grpc::Channel>> CatalogSync::ListLiveChannels() {
  const std::lock_guard lock(links_mutex_);
  std::vector<std::shared_ptr<grpc::Channel>> channels;
  for (const auto& [node_id, link] : links_) {
    if (link.channel == nullptr) continue;
    const std::shared_ptr<grpc::Channel> channel = link.channel->GetChannel();
    if (channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY) {
      channels.push_back(channel);
    }
  }
  return channels;
}

absl::StatusOr<std::string> CatalogSync::ReadDenylist(ObjectStore& store,
                                                      const pb::ObjectRef& ref) {
  if (ref.size() == 0) return "";
  absl::StatusOr<std::string> stored_bytes = ReadObjectRef(store, ref);
  if (stored_bytes.ok()) return stored_bytes;
  pb::GetDenylistRequest request;
  request.set_checksum(ref.checksum());
  pb::GetDenylistResponse response;
  const auto download = [&](const std::shared_ptr<grpc::Channel>& channel, Duration timeout) {
    grpc::ClientContext context;
    SetCallTimeout(context, timeout);
    return pb::CatalogSyncService::Stub(channel).GetDenylist(&context, request, &response).ok() &&
           HashBytes(response.contents()) == ref.checksum();
  };
  bool has_timed_out = false;
  for (const std::shared_ptr<grpc::Channel>& channel : ListLiveChannels()) {
    const TimePoint start_time = Clock::now();
    if (download(channel, kLeaseDuration)) return std::move(*response.mutable_contents());
    // The timeout of a ping may end the call first.
    has_timed_out |= Clock::now() - start_time > kLeaseDuration / 2;
  }
  if (!has_timed_out) return stored_bytes;
  std::vector<std::string> addresses;
  {
    const std::lock_guard lock(links_mutex_);
    for (const auto& [node_id, link] : links_) addresses.push_back(link.address);
  }
  for (const std::string& address : addresses) {
    const auto channel = CreateSlowDownloadChannel(address, security_, Role::kCluster);
    if (channel.ok() && download(*channel, kLeaseDuration + ComputeMaxTransferTime(ref.size()))) {
      return std::move(*response.mutable_contents());
    }
  }
  return stored_bytes;
}

}  // namespace flashvec
