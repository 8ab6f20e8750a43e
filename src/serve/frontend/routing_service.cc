#include "serve/frontend/routing_service.h"

#include <string_view>

#include <absl/strings/str_format.h>

#include "dataset/index_columns.h"
#include "serve/state/version_data.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// 32 MB/s for each node, in chunks that delay the reply behind them by 1 ms at 1 Gbit/s.
constexpr size_t kChunkBytes = size_t{128} << 10;
constexpr Duration kChunkInterval = std::chrono::milliseconds(4);

void DescribePlacement(const ServingView& view, const LoadedVersion& version,
                       pb::VersionPlacement& placement) {
  placement.set_version(version.data->version());
  placement.set_table_id(version.data->home_table_checksum());
  placement.set_table_bytes(version.data->manifest().home_table().size());
  for (const ShardRoute& route : version.shards) {
    pb::ShardReplicas& replicas = *placement.add_shards();
    // Without etcd every node is unavailable in the view, and still serves.
    for (const MemberIndex member :
         route.replicas.empty() ? route.fallback_replicas : route.replicas) {
      replicas.add_node_keys(ComputeNodeKey(view.members[member]));
    }
  }
}

}  // namespace

absl::StatusOr<pb::GetNodeKeyResponse> GetNodeKey(const ServingView& view) {
  if (view.members.empty()) return absl::UnavailableError("this node is starting");
  pb::GetNodeKeyResponse response;
  response.set_node_key(ComputeNodeKey(view.members[kLocalMember]));
  response.set_cluster_id(view.cluster_id);
  return response;
}

absl::StatusOr<pb::ListNodesResponse> ListNodes(const ServingView& view) {
  pb::ListNodesResponse response;
  response.set_cluster_id(view.cluster_id);
  for (const Member& member : view.members) {
    if (member.peer_address.empty()) continue;
    pb::ListNodesResponse::Node& node = *response.add_nodes();
    node.set_key(ComputeNodeKey(member));
    node.set_address(member.peer_address);
  }
  return response;
}

absl::StatusOr<pb::GetPlacementResponse> GetPlacement(const ServingView& view,
                                                      const pb::GetPlacementRequest& request) {
  // Without a lease the placement may be stale, and lists this node although it refuses queries.
  RETURN_IF_ERROR(view.CheckLease());
  ASSIGN_OR_RETURN(const IndexView* index, view.FindIndex(request.index()));
  ASSIGN_OR_RETURN(const LoadedVersion* current,
                   index->SelectVersion(request.model_tag(), request.version()));
  pb::GetPlacementResponse response;
  response.set_epoch(index->epoch);
  DescribePlacement(view, *current, *response.add_versions());
  for (const auto& [number, version] : index->versions) {
    if (&version != current &&
        version.data->manifest().model_tag() == current->data->manifest().model_tag()) {
      DescribePlacement(view, version, *response.add_versions());
    }
  }
  if (request.needs_columns()) {
    const IndexColumns columns = GetIndexColumns(current->data->manifest());
    response.set_last_dropped_version(index->last_dropped_version);
    pb::GetPlacementResponse::Columns& message = *response.mutable_columns();
    message.set_id_column(columns.id_column);
    message.set_may_have_unused_id_column(columns.may_have_unused_id_column);
    for (const std::string& name : columns.attribute_names) message.add_attribute_names(name);
  }
  return response;
}

absl::StatusOr<pb::GetTableChunkResponse> RoutingTableServer::GetChunk(
    const ServingView& view, const pb::GetTableChunkRequest& request, TimePoint now) {
  ASSIGN_OR_RETURN(const IndexView* index, view.FindIndex(request.index()));
  const LoadedVersion* version = index->FindVersion(request.version());
  if (version == nullptr || version->data->home_table_checksum() != request.table_id()) {
    return absl::NotFoundError(
        absl::StrFormat("this node has no version %d of index \"%s\" with table_id %#x",
                        request.version(), index->name, request.table_id()));
  }
  const std::lock_guard lock(mutex_);
  pb::GetTableChunkResponse response;
  if (now < next_chunk_time_) return response;

  const std::string_view table = version->data->manifest().home_table();
  if (request.offset() >= table.size()) {
    return absl::OutOfRangeError(absl::StrFormat("offset is %d; the home table has %d bytes",
                                                 request.offset(), table.size()));
  }
  next_chunk_time_ = now + kChunkInterval;
  response.set_chunk(table.substr(request.offset(), kChunkBytes));
  return response;
}

}  // namespace flashvec
