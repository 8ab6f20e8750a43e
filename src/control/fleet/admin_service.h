#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include <grpcpp/impl/service_type.h>

#include "control/fleet/fleet_manager.h"
#include "rpc/grpc/leader_scoped.h"
#include "rpc/security.h"
#include "writelog/log_leader.h"

namespace flashvec {

// FleetManager::Publish, with the steps that need builds.
using PublishFunction =
    std::function<absl::StatusOr<v1::IndexInfo>(const v1::PublishRequest&, const std::stop_token&)>;

// Returns the implementation of v1::AdminService. Reading needs Role::kQuery, and every change
// Role::kAdmin. The arguments must outlive the result.
std::unique_ptr<grpc::Service> CreateAdminService(
    const LeaderScoped<FleetManager>& fleet, const LeaderScoped<LogLeader>& logs,
    PublishFunction publish, std::function<std::vector<std::string>()> get_warnings,
    const Security& security);

}  // namespace flashvec
