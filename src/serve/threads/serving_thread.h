#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "serve/threads/search_scheduler.h"

namespace flashvec {

// One event loop with its own connections, drive queue and buffers. A query stays on the thread
// that started it, and threads share only the waiting queries, the drives, the list cache and
// immutable views.
class ServingThread {
 public:
  // Starts `count` threads that share one queue of searches. Stop all of them before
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
  // For ReadCpuClock. Requires that the thread is not stopped.
  clockid_t GetCpuClock();
  asio::io_context& io() { return *context_.io; }
  const ThreadCounters& counters() const { return context_.counters; }

  // For handlers that run on this thread.
  SearchScheduler& search_scheduler() { return search_scheduler_; }
  const ServingView& view() const { return *context_.peers.view(); }
  PeerClient& peers() { return context_.peers; }
  ShardSearcher& searcher() { return searcher_; }
  Coordinator& coordinator() { return coordinator_; }
  TaskGroup& requests() { return requests_; }
  uint32_t GetLoadWord();

 private:
  ServingThread(const ServingThreadOptions& options, std::unique_ptr<asio::io_context> io,
                std::unique_ptr<DriveReader> drive_reader,
                std::shared_ptr<SearchScheduler::Group> group, size_t index)
      : context_{options, std::move(io), std::move(drive_reader)},
        search_scheduler_(std::move(group), index, context_, coordinator_, requests_) {}

  // Each member uses only those above it.
  ThreadContext context_;
  ShardSearcher searcher_{context_};
  TaskGroup requests_;
  Coordinator coordinator_{searcher_};
  SearchScheduler search_scheduler_;
  std::jthread thread_;
};

}  // namespace flashvec
