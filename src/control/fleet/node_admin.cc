#include "control/fleet/node_admin.h"

#include <algorithm>
#include <string>

#include <absl/strings/str_format.h>

#include "catalog/records.h"
#include "control/fleet/cluster_status.h"
#include "util/name.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Adds `node_id` to the draining nodes or removes it, together with the writes of `transaction`.
absl::Status WriteDrainingNodes(CatalogEditor& editor, const Catalog& catalog,
                                std::string_view node_id, bool is_draining,
                                EtcdTransaction transaction = {}) {
  pb::ClusterRecord cluster = *catalog.cluster;
  EraseNode(*cluster.mutable_draining_nodes(), node_id);
  if (is_draining) cluster.add_draining_nodes(node_id);
  transaction.IfModRevision(kClusterKey, catalog.cluster.mod_revision)
      .Put(kClusterKey, cluster.SerializeAsString());
  const absl::Status status = editor.Commit(transaction).status();
  return absl::IsAborted(status) ? absl::UnavailableError("another command changed the nodes")
                                 : status;
}

}  // namespace

absl::StatusOr<v1::NodeInfo> SetNodeDraining(CatalogEditor& editor,
                                             const v1::DrainNodeRequest& request) {
  const std::string& node_id = request.node_id();
  RETURN_IF_ERROR(ValidateName("node_id", node_id));
  ASSIGN_OR_RETURN(Catalog catalog, editor.Read());
  if (catalog.FindNode(node_id) == nullptr) {
    return absl::NotFoundError(absl::StrFormat("node \"%s\" does not exist", node_id));
  }
  const auto can_take_replicas = [&](const auto& node) {
    return node.first != node_id && catalog.IsNodeAvailable(node.first) &&
           !catalog.IsNodeDraining(node.first);
  };
  if (!request.cancel() && std::ranges::none_of(catalog.nodes, can_take_replicas)) {
    return absl::FailedPreconditionError(
        absl::StrFormat("no other node is available to take the replicas of \"%s\"", node_id));
  }
  const CatalogEntry<pb::NodeRecord> node = catalog.nodes.at(node_id);
  RETURN_IF_ERROR(WriteDrainingNodes(editor, catalog, node_id, !request.cancel()));
  ASSIGN_OR_RETURN(catalog, editor.Read());
  return DescribeNode(*node, catalog);
}

absl::Status DeleteNode(CatalogEditor& editor, std::string_view node_id) {
  RETURN_IF_ERROR(ValidateName("node_id", node_id));
  ASSIGN_OR_RETURN(const Catalog catalog, editor.Read());
  if (catalog.IsNodeAvailable(node_id)) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "node \"%s\" is running; drain and stop it, or wait until its lease expires", node_id));
  }
  const auto erase_replicas = [&](pb::IndexRecord& index) {
    for (auto& [shard_id, placement] : *index.mutable_placements()) {
      EraseNode(*placement.mutable_nodes(), node_id);
      EraseNode(*placement.mutable_retiring_nodes(), node_id);
    }
    return absl::OkStatus();
  };
  for (const auto& [name, index] : catalog.indexes) {
    if (!IsDropped(*index)) RETURN_IF_ERROR(editor.EditIndex(name, erase_replicas).status());
  }
  return WriteDrainingNodes(editor, catalog, node_id, /*is_draining=*/false,
                            EtcdTransaction().Delete(GetNodeKey(node_id)));
}

}  // namespace flashvec
