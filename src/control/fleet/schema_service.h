#pragma once

#include <functional>
#include <memory>

#include <grpcpp/impl/service_type.h>

#include "control/fleet/fleet_manager.h"
#include "flashvec/v1/build_service.pb.h"
#include "rpc/grpc/leader_scoped.h"
#include "rpc/security.h"
#include "storage/objects/object_store.h"
#include "writelog/log_leader.h"

namespace flashvec {

// As v1::BuildService::GetBuildSettings.
using BuildSettingsReader =
    std::function<absl::StatusOr<v1::StartBuildRequest>(const v1::GetBuildRequest&)>;

// Implements pb::SchemaService, which needs Role::kQuery. The references must outlive the result.
std::unique_ptr<grpc::Service> CreateSchemaService(const LeaderScoped<FleetManager>& fleet,
                                                   const LeaderScoped<LogLeader>& log_leader,
                                                   BuildSettingsReader read_build_settings,
                                                   ObjectStore& store, const Security& security);

}  // namespace flashvec
