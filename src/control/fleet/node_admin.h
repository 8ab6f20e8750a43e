// The operator's commands on nodes; see AdminService.
#pragma once

#include <mutex>

#include <absl/status/statusor.h>

#include "control/fleet/catalog_leader.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

// Refuses to drain the last node that could take the replicas.
absl::StatusOr<v1::NodeInfo> SetNodeDraining(CatalogLeader& leader,
                                             const v1::DrainNodeRequest& request);

// The members that `force` has named in this term. The recovery may erase them from the catalog
// before their commands complete.
struct LostMembers {
  std::mutex mutex;
  NodeIdSet node_ids;
};

// Refuses a node that is still running, and returns NOT_FOUND for an unknown one.
absl::Status DeleteNode(CatalogLeader& leader, const v1::RemoveNodeRequest& request,
                        LostMembers& lost_members);

}  // namespace flashvec
