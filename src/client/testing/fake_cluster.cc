#include "client/testing/fake_cluster.h"

#include <utility>

#include <absl/log/check.h>

#include "flashvec/internal/peer.pb.h"
#include "index/routing/home_table.h"
#include "util/hash.h"

namespace flashvec {
namespace {

constexpr size_t kChunkBytes = 500;
constexpr size_t kCellsPerShard = 32;

std::string SerializeTable(size_t shard_count, uint64_t version) {
  Cells cells(1);
  while (cells.size() < shard_count * kCellsPerShard) {
    const float centroid = static_cast<float>(cells.size()) / kCellsPerShard;
    cells.Append({&centroid, 1}, /*radius=*/0.01F, /*bias=*/0);
  }
  HomeTable table(kL2, cells);
  for (uint32_t cell = 0; cell < table.cell_count(); ++cell) {
    ShardList homes = {static_cast<uint32_t>((cell / kCellsPerShard + version) % shard_count)};
    if (cell % kCellsPerShard == kCellsPerShard / 2) homes.push_back((homes[0] + 1) % shard_count);
    table.SetHomes(cell, homes);
  }
  return table.Serialize();
}

template <typename Request, typename Answer>
RpcMethod CreateMethod(pb::NodeMethod number, const Answer& answer) {
  return {static_cast<MethodNumber>(number), Role::kQuery,
          [answer](size_t /*thread_index*/, std::string_view bytes, ServerCall call) {
            Request request;
            CHECK(request.ParseFromString(bytes));
            call.Reply(answer(request));
          }};
}

}  // namespace

FakeCluster::FakeCluster(size_t node_count) : handlers_(node_count) {
  for (size_t node = 0; node < node_count; ++node) {
    replicas_.push_back({node, (node + 1) % node_count});
  }
  for (size_t node = 0; node < node_count; ++node) {
    pb::GetNodeKeyResponse key;
    key.set_node_key(node);
    nodes_.push_back(std::make_unique<FakeNode>(
        std::bind_front(&FakeCluster::HandleSearch, this, node), SecurityOptions(),
        std::vector{
            CreateMethod<pb::GetNodeKeyRequest>(pb::NODE_METHOD_GET_NODE_KEY,
                                                [key](const auto&) { return key; }),
            CreateMethod<pb::GetPlacementRequest>(pb::NODE_METHOD_GET_PLACEMENT,
                                                  [this](const auto&) { return GetPlacement(); }),
            CreateMethod<pb::GetTableChunkRequest>(
                pb::NODE_METHOD_GET_TABLE_CHUNK,
                std::bind_front(&FakeCluster::GetTableChunk, this))}));
  }
}

std::vector<std::string> FakeCluster::ListAddresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(nodes_.size());
  for (const auto& node : nodes_) addresses.push_back(node->address());
  return addresses;
}

void FakeCluster::SetVersions(std::vector<uint64_t> versions) {
  const std::lock_guard lock(mutex_);
  versions_ = std::move(versions);
}

void FakeCluster::SetReplicas(size_t shard, std::vector<uint64_t> node_keys) {
  const std::lock_guard lock(mutex_);
  replicas_[shard] = std::move(node_keys);
}

void FakeCluster::SetHandler(size_t node, FakeNode::Handler handler) {
  const std::lock_guard lock(mutex_);
  handlers_[node] = std::move(handler);
}

v1::SearchResponse FakeCluster::CreateAnswer(size_t node) {
  v1::SearchResponse response = CreateFakeAnswer(/*k=*/1);
  response.set_ids(0, node);
  const std::lock_guard lock(mutex_);
  response.set_version(versions_.front());
  return response;
}

int FakeCluster::GetDownloadCount(uint64_t version) {
  const std::lock_guard lock(mutex_);
  return download_counts_[version];
}

void FakeCluster::HandleSearch(size_t node, const v1::SearchRequest& request, ServerCall call) {
  std::unique_lock lock(mutex_);
  const FakeNode::Handler handler = handlers_[node];
  lock.unlock();
  if (handler) return handler(request, std::move(call));
  call.Reply(CreateAnswer(node));
}

pb::GetPlacementResponse FakeCluster::GetPlacement() {
  const std::lock_guard lock(mutex_);
  pb::GetPlacementResponse response;
  response.set_epoch(1);
  for (const uint64_t version : versions_) {
    pb::VersionPlacement& placement = *response.add_versions();
    placement.set_version(version);
    const std::string table = SerializeTable(replicas_.size(), version);
    placement.set_table_id(HashBytes(table));
    placement.set_table_bytes(table.size());
    for (const auto& node_keys : replicas_) {
      placement.add_shards()->mutable_node_keys()->Assign(node_keys.begin(), node_keys.end());
    }
  }
  return response;
}

pb::GetTableChunkResponse FakeCluster::GetTableChunk(const pb::GetTableChunkRequest& request) {
  const std::lock_guard lock(mutex_);
  pb::GetTableChunkResponse response;
  const bool is_busy = ++chunk_request_count_ % 3 == 0;
  if (is_busy) return response;
  const std::string bytes = SerializeTable(replicas_.size(), request.version());
  response.set_chunk(bytes.substr(request.offset(), kChunkBytes));
  if (is_corrupt_) response.mutable_chunk()->back() ^= 1;
  if (request.offset() + kChunkBytes >= bytes.size()) ++download_counts_[request.version()];
  return response;
}

}  // namespace flashvec
