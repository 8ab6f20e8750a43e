#pragma once

#include <memory>
#include <thread>
#include <vector>

#include <absl/status/statusor.h>
#include <asio/io_context.hpp>

#include "dispatch/async/asio_event_loop.h"
#include "rpc/security.h"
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
  // Blocks for one turn of the event loop.
  bool IsIdle();
  // Fails the running queries and joins the thread. Nothing may be posted afterwards.
  void Stop();
  asio::io_context& io() { return *io_; }
  const ThreadCounters& counters() const { return counters_; }

  // For handlers that run on this thread.
  SearchBalancer& search_balancer() { return search_balancer_; }
  const ServingView& view() const { return *peers_.view(); }
  PeerClient& peers() { return peers_; }
  ShardService& shard_service() { return shard_service_; }
  TaskGroup& requests() { return requests_; }
  uint32_t GetLoadWord();

 private:
  ServingThread(const ServingThreadOptions& options, std::unique_ptr<asio::io_context> io,
                std::unique_ptr<DriveReader> drive_reader);

  // Each member uses only those above it.
  const std::unique_ptr<asio::io_context> io_;
  const std::unique_ptr<DriveReader> drive_reader_;
  AsioEventLoop loop_{*io_};
  ThreadCounters counters_;
  AdmissionQueue admission_{loop_};
  PeerClient peers_;
  ListLoader lists_;
  ShardSearcher searcher_;
  ShardService shard_service_{loop_, admission_, peers_, searcher_, counters_};
  TaskGroup requests_;
  Coordinator coordinator_;
  SearchBalancer search_balancer_{*io_, loop_, admission_, coordinator_, requests_};
  std::jthread thread_;
};

}  // namespace flashvec
