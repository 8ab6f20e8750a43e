// What the nodes spent during a run, from their own counters.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "flashvec/v1/node_service.pb.h"
#include "rpc/security.h"

namespace grpc {
class Channel;
}

namespace flashvec {

// Keyed by node id.
using ClusterStats = std::map<std::string, v1::NodeStats>;

// Thread-safe.
class NodeStatsCollector {
 public:
  static absl::StatusOr<NodeStatsCollector> Create(const std::vector<std::string>& grpc_addresses,
                                                   const Security& security);

  // Calls all nodes concurrently, and omits those that do not answer within a few seconds.
  ClusterStats Collect() const;

 private:
  std::vector<std::shared_ptr<grpc::Channel>> channels_;
};

struct NodeUsage {
  std::string node_id;
  double cpu_seconds = 0;
  // CPU time per unit of time; 1 is one busy core.
  double cpu_cores = 0;
  uint64_t bytes_read = 0;
  uint64_t read_count = 0;
  uint64_t resident_bytes = 0;
  std::vector<double> drive_utilizations;
};

struct ClusterUsage {
  std::vector<NodeUsage> nodes;
  // Nodes that stopped, started or restarted between the samples. The totals omit them.
  std::vector<std::string> unmeasured_nodes;
  double cpu_seconds = 0;
  uint64_t bytes_read = 0;
  uint64_t read_count = 0;
  double drive_utilization_mean = 0;
  double drive_utilization_max = 0;
  std::map<std::string, uint64_t> event_counts;
};

ClusterUsage ComputeUsage(const ClusterStats& before, const ClusterStats& after);

}  // namespace flashvec
