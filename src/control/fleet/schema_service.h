#pragma once

#include <memory>

#include <grpcpp/impl/service_type.h>

#include "control/fleet/fleet_manager.h"
#include "rpc/grpc/leader_scoped.h"
#include "rpc/security.h"
#include "storage/objects/object_store.h"
#include "writelog/log_leader.h"

namespace flashvec {

// Implements pb::SchemaService, which needs Role::kQuery. The arguments must outlive the result.
std::unique_ptr<grpc::Service> CreateSchemaService(const LeaderScoped<FleetManager>& fleet,
                                                   const LeaderScoped<LogLeader>& log_leader,
                                                   ObjectStore& store, const Security& security);

}  // namespace flashvec
