#pragma once

#include <atomic>
#include <cstdint>
#include <future>
#include <memory>
#include <optional>
#include <vector>

#include <absl/status/statusor.h>

#include "rpc/native/rpc_server.h"
#include "serve/state/shard_loader.h"
#include "serve/threads/serving_thread.h"
#include "storage/testing/test_drives.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {

// A node's query path, with real drives and sockets but no catalog: the test supplies the views.
class InProcessNode {
 public:
  // Returns once `shards` of `version` are on the drives.
  InProcessNode(ObjectStore& store, const std::shared_ptr<const VersionData>& version,
                const std::vector<uint32_t>& shards, size_t cache_bytes, uint32_t drive_count = 2,
                size_t thread_count = 1);
  ~InProcessNode();

  const std::string& address() const { return address_; }
  // Null unless the node holds `shard`.
  std::shared_ptr<const LocalShard> GetShard(uint32_t shard) const;
  DriveArray& drives() { return drives_.array(); }
  // Thread 0 receives every connection and search, and is the subject of the methods below.
  ServingThread& thread(size_t index = 0) { return *threads_[index]; }

  std::future<absl::StatusOr<v1::SearchResponse>> StartSearch(v1::SearchRequest request,
                                                              SearchOptions options = {});
  uint64_t GetEventCount(const std::string& name) const;
  uint32_t GetLoadWord();
  // The number of other nodes that are connected and not suspected.
  size_t CountResponsivePeers();
  size_t damage_report_count() const { return damage_report_count_; }

  // Blocks the event loop, with its connections open, until Resume or destruction.
  void Pause();
  void Resume() { resume_promise_.reset(); }
  // Closes the listener and its connections.
  void StopListening() { server_.reset(); }

 private:
  TestDrives drives_;
  TemporaryDirectory layout_directory_;
  WakeSignal change_signal_;
  ShardLoader loader_;
  std::map<uint32_t, std::shared_ptr<const LocalShard>> shards_;
  std::optional<ListCache> cache_;
  std::optional<GroupCache> group_cache_;
  TrafficSampler sampler_{{}};
  std::atomic<size_t> damage_report_count_ = 0;
  std::vector<std::unique_ptr<ServingThread>> threads_;
  std::unique_ptr<RpcServer> server_;
  std::string address_;
  std::optional<std::promise<void>> resume_promise_;
};

}  // namespace flashvec
