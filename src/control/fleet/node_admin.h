// The operator's commands on nodes; see AdminService.
#pragma once

#include <string_view>

#include <absl/status/statusor.h>

#include "control/fleet/catalog_editor.h"
#include "flashvec/v1/admin_service.pb.h"

namespace flashvec {

// Refuses to drain the last node that could take the replicas.
absl::StatusOr<v1::NodeInfo> SetNodeDraining(CatalogEditor& editor,
                                             const v1::DrainNodeRequest& request);

// Refuses a node that is still available. Succeeds for an unknown node.
absl::Status DeleteNode(CatalogEditor& editor, std::string_view node_id);

}  // namespace flashvec
