// The gRPC services in front of the BuildManager. The arguments must outlive the results.
#pragma once

#include <memory>

#include <grpcpp/impl/service_type.h>

#include "control/builds/build_manager.h"
#include "rpc/grpc/leader_scoped.h"
#include "rpc/security.h"

namespace flashvec {

// Implements v1::BuildService. Progress and worker lists need Role::kQuery, and the other methods
// Role::kAdmin.
std::unique_ptr<grpc::Service> CreateBuildService(const LeaderScoped<BuildManager>& builds,
                                                  const Security& security);

// Implements pb::WorkerService, which needs Role::kCluster. A waiting poll occupies no thread, so
// any number of workers leaves the synchronous services' threads to operators.
std::unique_ptr<grpc::Service> CreateWorkerService(const LeaderScoped<BuildManager>& builds,
                                                   const Security& security);

}  // namespace flashvec
