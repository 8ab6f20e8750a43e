// The operator's commands on nodes; see AdminService.
#pragma once

#include <absl/status/statusor.h>

#include "control/fleet/catalog_leader.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

// Refuses to drain the last node that could take the replicas.
absl::StatusOr<v1::NodeInfo> SetNodeDraining(CatalogLeader& leader,
                                             const v1::DrainNodeRequest& request);

// Refuses a node that is still running. Succeeds for an unknown node.
absl::Status DeleteNode(CatalogLeader& leader, const v1::RemoveNodeRequest& request);

}  // namespace flashvec
