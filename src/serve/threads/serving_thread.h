#pragma once

#include <memory>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include <absl/status/statusor.h>
#include <asio/executor_work_guard.hpp>

#include "rpc/security.h"
#include "serve/context/thread_context.h"
#include "serve/coordinator/coordinator.h"
#include "serve/shard/shard_service.h"
#include "serve/threads/search_balancer.h"

namespace flashvec {

struct ServingThreadOptions {
  std::shared_ptr<const Security> security;
  DriveArray* drives = nullptr;
  DriveReaderOptions drive_reader;
  RpcChannelOptions peer_channel;
  // Both or neither are null.
  ListCache* cache = nullptr;
  GroupCache* group_cache = nullptr;
  std::function<void(const VersionData&, ListId)> report_damaged_list;
  QueryObserver query_observer;
};

// One event loop with its own connections, drive queue and buffers. A query stays on the thread
// that started it, and threads share only the drives, the list cache and immutable views.
class ServingThread {
 public:
  // Starts `count` threads that balance searches among each other. Stop all of them before
  // destroying any. What `options` points to must outlive them.
  static absl::StatusOr<std::vector<std::unique_ptr<ServingThread>>> StartGroup(
      const ServingThreadOptions& options, size_t count);

  ~ServingThread();

  // Thread-safe.
  void PostView(std::shared_ptr<const ServingView> view);
  void PostSearch(v1::SearchRequest request, SearchOptions options, SearchCallback on_done);
  // Blocks for one turn of the event loop.
  bool IsIdle();
  // Fails the running queries and joins the thread. Nothing may be posted afterwards.
  void Stop();
  asio::io_context& io() { return context_.io; }
  const ThreadCounters& counters() const { return context_.counters; }

  // For handlers that run on this thread.
  SearchBalancer& search_balancer() { return search_balancer_; }
  const ServingView& view() const { return *context_.view; }
  // By MemberIndex; null for this node and for a member without an address.
  std::span<const std::shared_ptr<Peer>> peers() const { return context_.peers; }
  ShardService& shard_service() { return shard_service_; }
  uint32_t GetLoadWord();

 private:
  explicit ServingThread(ServingThreadOptions options);

  void InstallView(std::shared_ptr<const ServingView> view);

  const std::shared_ptr<const Security> security_;
  const RpcChannelOptions peer_channel_options_;
  ThreadContext context_;
  ShardService shard_service_{context_};
  Coordinator coordinator_;
  SearchBalancer search_balancer_{context_.io, coordinator_};
  std::jthread thread_;
};

}  // namespace flashvec
