#include "control/connectivity_probe.h"

#include <thread>
#include <utility>
#include <vector>

#include "catalog/replication/membership.h"
#include "flashvec/internal/catalog_sync.grpc.pb.h"
#include "util/parallel.h"
#include "util/periodic_thread.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(3);
constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr size_t kProbeThreadCount = 32;
constexpr char kProbeKey[] = "write-probe";
// Too large for a file system to store in the inode.
constexpr size_t kProbeBytes = 4096;

bool ProbeNode(const std::shared_ptr<grpc::Channel>& channel, const std::stop_token& stop_token) {
  grpc::ClientContext context;
  SetCallTimeout(context, kProbeTimeout);
  context.set_wait_for_ready(true);
  const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
  pb::GetDenylistResponse response;
  // No denylist has the checksum 0.
  return pb::CatalogSyncService::Stub(channel).GetDenylist(&context, {}, &response).error_code() ==
         grpc::StatusCode::NOT_FOUND;
}

bool CanAccessStore(ObjectStore& store, uint64_t cluster_id, bool should_write) {
  const absl::StatusOr<uint64_t> store_cluster_id = store.ReadClusterId();
  if (!store_cluster_id.ok() || cluster_id == 0) return store_cluster_id.ok();
  if (*store_cluster_id != cluster_id) return false;
  return !should_write ||
         (store.Write(kProbeKey, std::string(kProbeBytes, 0)).ok() && store.Delete(kProbeKey).ok());
}

}  // namespace

ConnectivityProbe::ConnectivityProbe(EtcdClient& etcd, const Security& security,
                                     std::shared_ptr<ObjectStore> store)
    : etcd_(etcd), security_(security), store_(std::move(store)) {}

absl::StatusOr<int> ConnectivityProbe::MeasureRank(bool is_leader,
                                                   const std::stop_token& stop_token) {
  const std::lock_guard lock(mutex_);
  ASSIGN_OR_RETURN(const Catalog catalog, ReadCatalog(etcd_));
  const bool should_write = !is_leader || store_->has_write_failed();
  return (ProbeQuorum(catalog, stop_token) ? kQuorumRank : 0) +
         (ProbeStore(catalog.cluster->cluster_id(), should_write, stop_token) ? kStoreRank : 0);
}

bool ConnectivityProbe::ProbeQuorum(const Catalog& catalog, const std::stop_token& stop_token) {
  auto previous_channels = std::exchange(channels_, {});
  std::vector<const pb::NodeRecord*> nodes;
  for (const auto& [node_id, node] : catalog.nodes) {
    const std::string& address = node->addresses().grpc();
    std::shared_ptr<RenewingChannel> channel = previous_channels[address];
    if (!channel) {
      channel = RenewingChannel::Create(address, security_, Role::kCluster).value_or(nullptr);
    }
    if (channel) nodes.push_back(&*node);
    channels_[address] = std::move(channel);
  }
  std::mutex result_mutex;
  NodeIdSet reached_nodes;
  RunInParallel(nodes.size(), kProbeThreadCount, [&](size_t index) {
    if (!ProbeNode(channels_.at(nodes[index]->addresses().grpc())->GetChannel(), stop_token)) {
      return;
    }
    const std::lock_guard lock(result_mutex);
    reached_nodes.insert(nodes[index]->id());
  });
  return HasQuorum(*catalog.cluster, Quorum::kWrite,
                   [&](const std::string& node_id) { return reached_nodes.contains(node_id); });
}

bool ConnectivityProbe::ProbeStore(uint64_t cluster_id, bool should_write,
                                   const std::stop_token& stop_token) {
  if (!store_probe_.valid()) {
    std::packaged_task probe([store = store_, cluster_id, should_write] {
      return CanAccessStore(*store, cluster_id, should_write);
    });
    store_probe_ = probe.get_future();
    std::thread(std::move(probe)).detach();
  }
  const TimePoint deadline = Clock::now() + kProbeTimeout;
  while (store_probe_.wait_for(Duration::zero()) != std::future_status::ready) {
    if (Clock::now() >= deadline || !SleepUnlessStopped(kPollInterval, stop_token)) return false;
  }
  return store_probe_.get();
}

}  // namespace flashvec
