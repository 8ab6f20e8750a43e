// Prometheus text exposition; docs/reference/monitoring.md lists the metrics.
#pragma once

#include <string>

#include "flashvec/v1/admin_service.pb.h"
#include "flashvec/v1/build_service.pb.h"
#include "flashvec/v1/node_service.pb.h"
#include "rpc/security.h"

namespace flashvec {

// What the leading controller knows.
struct ControllerSnapshot {
  v1::ClusterStatus status;
  v1::ListWorkersResponse workers;
  v1::ListBuildsResponse builds;
  // The setting controller.replicas.
  int min_replica_count = 0;
};

// Both add the memory and the certificates of the calling process.
std::string FormatNodeMetrics(const v1::NodeStats& stats, const Security& security);
std::string FormatControllerMetrics(const ControllerSnapshot& snapshot, const Security& security);

}  // namespace flashvec
