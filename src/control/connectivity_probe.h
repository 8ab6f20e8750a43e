// Measures what a controller can reach, so that a standby can replace a leader that is cut off from
// the nodes or the store but not from etcd.
#pragma once

#include <cstdint>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>

#include <absl/status/statusor.h>

#include "catalog/catalog.h"
#include "rpc/grpc/grpc_channel.h"
#include "rpc/security.h"
#include "storage/objects/object_store.h"

namespace grpc {
class Channel;
}  // namespace grpc

namespace flashvec {

// Thread-safe.
class ConnectivityProbe {
 public:
  // Every command needs a write quorum of the nodes, and only some need the store.
  static constexpr int kStoreRank = 1;
  static constexpr int kQuorumRank = 2;
  static constexpr int kMaxRank = kStoreRank + kQuorumRank;

  // The references must outlive the object.
  ConnectivityProbe(EtcdClient& etcd, const Security& security, std::shared_ptr<ObjectStore> store);

  // Returns the sum of the ranks of what answers within a few seconds. Fails if etcd does.
  // The store must also accept a write, which a leader tries only after one has failed.
  absl::StatusOr<int> MeasureRank(bool is_leader, const std::stop_token& stop_token);

 private:
  bool ProbeQuorum(const Catalog& catalog, const std::stop_token& stop_token);
  bool ProbeStore(uint64_t cluster_id, bool should_write, const std::stop_token& stop_token);

  EtcdClient& etcd_;
  const Security& security_;
  const std::shared_ptr<ObjectStore> store_;

  std::mutex mutex_;
  // By address.
  std::map<std::string, std::shared_ptr<RenewingChannel>> channels_;
  // Valid while a probe is unanswered. Its thread is detached, because it cannot be cancelled.
  std::future<bool> store_probe_;
};

}  // namespace flashvec
