#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <grpcpp/impl/service_type.h>

#include "control/fleet/fleet_manager.h"
#include "rpc/grpc/leader_scoped.h"
#include "rpc/security.h"
#include "writelog/log_leader.h"

namespace flashvec {

// Returns the implementation of v1::AdminService. Reading needs Role::kQuery, and every change
// Role::kAdmin. The arguments must outlive the result.
std::unique_ptr<grpc::Service> CreateAdminService(
    const LeaderScoped<FleetManager>& fleet, const LeaderScoped<LogLeader>& logs,
    std::function<std::vector<std::string>()> get_warnings, const Security& security);

}  // namespace flashvec
