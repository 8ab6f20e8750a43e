// Runs a CatalogReplica over gRPC: exchanges messages with every registered node.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "catalog/replication/catalog_replica.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/security.h"
#include "util/periodic_thread.h"
#include "util/steady_condition_variable.h"

namespace grpc {
class Channel;
}  // namespace grpc

namespace flashvec {

// Thread-safe. Every callback runs under the replica's mutex, so it must not block or call back.
class CatalogSync {
 public:
  using Observer = std::function<void(const CatalogReplica&)>;

  // `on_update` is called after each Update and each message. `security` must outlive the object.
  CatalogSync(CatalogReplica replica, const Security& security, Observer on_update = nullptr);

  // Makes the nodes of `catalog` the peers. After an unrecorded restart, the peer is the successor
  // at the address of the process that the cluster record names.
  void SetPeers(const Catalog& catalog);

  // Delays a response to the leader briefly, until the node has installed its records.
  absl::StatusOr<pb::SyncMessage> AnswerRequest(const pb::SyncMessage& request);

  // Sends a request to every peer now.
  void RequestSync();

  void Update(absl::FunctionRef<void(CatalogReplica&, LeaseTime now)> update);

  // Returns `read(replica, now)`.
  template <typename Function>
  auto Read(Function read) const {
    const std::lock_guard lock(mutex_);
    return read(replica_, GetLeaseTime());
  }

  CatalogRecords GetRecords() const {
    return Read([](const CatalogReplica& replica, LeaseTime) { return replica.records(); });
  }

  // Returns the last value of `condition`, which may also depend on the time.
  bool WaitUntil(absl::FunctionRef<bool(const CatalogReplica&, LeaseTime now)> condition,
                 Duration timeout, const std::stop_token& stop_token);

  // Merges the copy in `store` into the replica and returns its version. Fails if `store` is
  // unreachable or not known to be this cluster's.
  absl::StatusOr<CatalogVersion> MergeStore(ObjectStore& store, const std::stop_token& stop_token);

  // Returns the verified contents of the denylist object `ref`, from `store` or else from a peer.
  // A `ref` of size 0 needs no object.
  absl::StatusOr<std::string> ReadDenylist(ObjectStore& store, const pb::ObjectRef& ref);

 private:
  struct Link {
    uint64_t incarnation = 0;
    std::string address;
    std::shared_ptr<RenewingChannel> channel;
    std::jthread thread;
  };

  std::vector<std::shared_ptr<grpc::Channel>> ListLiveChannels();
  void ConnectLink(const pb::NodeRecord& node, Link& link);
  void RunLink(const std::string& node_id, const Link& link, const std::stop_token& stop_token);
  // Waits until the next request to `node_id` is due. Returns whether it waited for `backoff`.
  bool WaitForNextSync(const std::string& node_id, uint64_t request_count, Duration backoff,
                       const std::stop_token& stop_token);
  void RunTick();

  const Security& security_;
  const Observer on_update_;

  mutable std::mutex mutex_;
  CatalogReplica replica_;
  SteadyConditionVariable replica_updated_;
  // Of a node, as of the last tick, and how often it has changed.
  SyncSchedule schedule_;
  uint64_t schedule_change_count_ = 0;
  uint64_t sync_request_count_ = 0;
  SteadyConditionVariable sync_requested_;

  // Acquired before `mutex_`.
  std::mutex links_mutex_;
  // By node id.
  std::map<std::string, Link> links_;
  PeriodicThread tick_thread_;
};

}  // namespace flashvec
