// A serving node: drives, listeners and one event loop per thread. Every node coordinates the
// queries that it receives and searches its shards for its peers (docs/internals/architecture.md).
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/v1/admin_service.pb.h"
#include "flashvec/v1/node_service.pb.h"
#include "rpc/security.h"
#include "serve/audit/traffic_sampler.h"
#include "serve/state/node_state.h"
#include "storage/drives/drive_array.h"
#include "storage/drives/drive_reader.h"

namespace flashvec {

struct NodeOptions {
  // Port 0 selects a free port.
  std::string native_address = "127.0.0.1:0";
  std::string grpc_address = "127.0.0.1:0";
  // Optional. All three listeners accept the native protocol, gRPC and HTTP.
  std::string http_address;
  // Optional. Returns the body of /metrics.
  std::function<std::string(const v1::NodeStats&)> format_metrics;
  // The host that other processes use to reach both listeners. Empty selects each listener's host.
  std::string advertised_host;
  // Without them, the node refuses writes and reads those of other nodes from the object store.
  std::vector<std::string> controller_addresses;
  size_t thread_count = 1;
  // 0 turns off the cache and, with it, cache replicas.
  size_t list_cache_bytes = size_t{64} << 20;
  DriveArrayOptions drives;
  DriveReaderOptions drive_reader;
  TrafficSamplerOptions audit;
  // Start sets `on_view_change` and the native and gRPC fields of `addresses`.
  NodeStateOptions state;
};

// Thread-safe.
class Node {
 public:
  // Returns once the node listens; it refuses queries until it has loaded the catalog. `etcd` and
  // `store` must outlive the node.
  static absl::StatusOr<std::unique_ptr<Node>> Start(NodeOptions options,
                                                     std::shared_ptr<const Security> security,
                                                     EtcdClient& etcd, ObjectStore& store);

  // Withdraws from the cluster, finishes the running queries and stops.
  virtual ~Node() = default;

  virtual const v1::NodeAddresses& addresses() const = 0;
  virtual v1::NodeStats GetStats() const = 0;

  // OK if a load balancer may send queries here and a rolling restart may stop the next node, or
  // else UNAVAILABLE with the reason. /readyz and the gRPC health service report the same.
  virtual absl::Status CheckReadiness() const = 0;
};

}  // namespace flashvec
