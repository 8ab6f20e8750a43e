#include "serve/frontend/routing_service.h"

#include <string_view>
#include <utility>

#include <absl/strings/str_format.h>

#include "serve/state/node_key.h"
#include "serve/state/version_data.h"
#include "util/hash.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// 32 MB/s for each node, in chunks that delay the reply behind them by 1 ms at 1 Gbit/s.
constexpr size_t kChunkBytes = size_t{128} << 10;
constexpr Duration kChunkInterval = std::chrono::milliseconds(4);
constexpr Duration kTableRetentionTime = std::chrono::seconds(10);

uint64_t ComputeTableId(const VersionData& version) {
  uint64_t id = version.manifest().router().checksum();
  for (const uint64_t shard_id : version.shard_ids()) id = CombineHashes(id, shard_id);
  for (const pb::ShardManifest& shard : version.manifest().shards()) {
    id = CombineHashes(id, shard.home_penalty());
  }
  return id;
}

void DescribePlacement(const ServingView& view, const LoadedVersion& version,
                       pb::VersionPlacement& placement) {
  placement.set_version(version.data->version());
  placement.set_table_id(ComputeTableId(*version.data));
  placement.set_table_bytes(version.data->manifest().router().size());
  for (const ShardRoute& route : version.shards) {
    pb::ShardReplicas& replicas = *placement.add_shards();
    // Without etcd every node is unavailable in the view, and still serves.
    for (const MemberIndex member :
         route.replicas.empty() ? route.fallback_replicas : route.replicas) {
      replicas.add_node_keys(ComputeNodeKey(view.members[member]));
    }
  }
}

template <typename Future>
bool IsReady(const Future& future) {
  return future.wait_for(Duration::zero()) == std::future_status::ready;
}

}  // namespace

absl::StatusOr<pb::GetNodeKeyResponse> GetNodeKey(const ServingView& view) {
  if (view.members.empty()) return absl::UnavailableError("this node is starting");
  pb::GetNodeKeyResponse response;
  response.set_node_key(ComputeNodeKey(view.members[kLocalMember]));
  return response;
}

absl::StatusOr<pb::GetPlacementResponse> GetPlacement(const ServingView& view,
                                                      const pb::GetPlacementRequest& request) {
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
  return response;
}

RoutingTableServer::SerializedTable RoutingTableServer::SerializeTable(const VersionData& version) {
  pb::RoutingTable table;
  table.set_router(version.router().Serialize());
  *table.mutable_shards() = version.manifest().shards();
  std::string bytes = table.SerializeAsString();
  const uint64_t checksum = HashBytes(bytes);
  return {.bytes = std::move(bytes), .checksum = checksum};
}

absl::StatusOr<pb::GetTableChunkResponse> RoutingTableServer::GetChunk(
    const ServingView& view, const pb::GetTableChunkRequest& request, TimePoint now) {
  ASSIGN_OR_RETURN(const IndexView* index, view.FindIndex(request.index()));
  const LoadedVersion* version = index->FindVersion(request.version());
  if (version == nullptr || ComputeTableId(*version->data) != request.table_id()) {
    return absl::NotFoundError(
        absl::StrFormat("this node has no version %d of index \"%s\" with table_id %#x",
                        request.version(), index->name, request.table_id()));
  }
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[request.table_id()];
  entry.request_time = now;
  if (!entry.table.valid()) {
    // The future keeps its function, which therefore releases the version when it returns.
    entry.table = std::async(std::launch::async, [data = version->data]() mutable {
      return SerializeTable(*std::exchange(data, nullptr));
    });
  }
  pb::GetTableChunkResponse response;
  if (!IsReady(entry.table) || now < next_chunk_time_) return response;

  const SerializedTable& table = entry.table.get();
  if (request.offset() >= table.bytes.size()) {
    return absl::OutOfRangeError(absl::StrFormat("offset is %d; the routing table has %d bytes",
                                                 request.offset(), table.bytes.size()));
  }
  next_chunk_time_ = now + kChunkInterval;
  response.set_chunk(std::string_view(table.bytes).substr(request.offset(), kChunkBytes));
  response.set_size(table.bytes.size());
  response.set_checksum(table.checksum);
  return response;
}

void RoutingTableServer::ReleaseIdleTables(TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [now](const auto& entry) {
    return now - entry.second.request_time > kTableRetentionTime && IsReady(entry.second.table);
  });
}

}  // namespace flashvec
