#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "client/testing/fake_node.h"
#include "flashvec/internal/client_routing.pb.h"

namespace flashvec {

// FakeNodes that also serve placements and routing tables. Node i has the key i. Vectors have one
// dimension, and in version v the home of the vector {p} is shard (p + v) % node_count. The
// vector {p + 0.5} has the next shard as a second home. Shard s is on the nodes s and s + 1 unless
// SetReplicas has moved it. Thread-safe.
class FakeCluster {
 public:
  explicit FakeCluster(size_t node_count);

  FakeNode& node(size_t index) { return *nodes_[index]; }
  std::vector<std::string> ListAddresses() const;

  // The first is the current one. Version 1 at the start.
  void SetVersions(std::vector<uint64_t> versions);
  void SetReplicas(size_t shard, std::vector<uint64_t> node_keys);
  // Replaces the answer of one node; an empty `handler` restores it.
  void SetHandler(size_t node, FakeNode::Handler handler);
  // While set, chunks are sent with a wrong byte.
  void SetChunkCorruption(bool is_corrupt) { is_corrupt_ = is_corrupt; }

  // An answer from the current version, whose only id is `node`.
  v1::SearchResponse CreateAnswer(size_t node);
  // How often the last chunk of the table of `version` has been sent.
  int GetDownloadCount(uint64_t version);

 private:
  void HandleSearch(size_t node, const v1::SearchRequest& request, ServerCall call);
  pb::GetPlacementResponse GetPlacement();
  pb::GetTableChunkResponse GetTableChunk(const pb::GetTableChunkRequest& request);

  std::mutex mutex_;
  std::vector<uint64_t> versions_ = {1};
  std::vector<std::vector<uint64_t>> replicas_;
  std::vector<FakeNode::Handler> handlers_;
  std::map<uint64_t, int> download_counts_;
  int chunk_request_count_ = 0;
  std::atomic<bool> is_corrupt_ = false;
  std::vector<std::unique_ptr<FakeNode>> nodes_;
};

}  // namespace flashvec
