#pragma once

#include <grpcpp/resource_quota.h>

#include "rpc/grpc/grpc_server.h"
#include "util/periodic_thread.h"

namespace flashvec {

// The resource quota of one server. gRPC charges the buffers of idle connections to the same quota
// as requests, and refuses every call once it is exhausted. So the quota is `max_buffer_bytes` plus
// an allowance for each connection. gRPC does not report its connections; the number of open files
// is an upper bound. See journal/outages.md.
class GrpcMemoryQuota {
 public:
  explicit GrpcMemoryQuota(const GrpcServerOptions& options);

  const grpc::ResourceQuota& resource_quota() const { return resource_quota_; }

 private:
  void ResizeQuota();

  const GrpcServerOptions options_;
  grpc::ResourceQuota resource_quota_;
  // Used only by `resize_thread_`.
  absl::Status connection_limit_status_;
  TimePoint next_resize_time_;
  PeriodicThread resize_thread_;
};

}  // namespace flashvec
