#pragma once

#include <array>
#include <functional>
#include <memory>

#include "dispatch/admission_queue.h"
#include "dispatch/async/asio_event_loop.h"
#include "dispatch/async/deadline_semaphore.h"
#include "dispatch/node_queue.h"
#include "serve/audit/traffic_sampler.h"
#include "serve/peers/peer_client.h"
#include "serve/shard/group_cache.h"
#include "storage/drives/drive_reader.h"
#include "storage/list_cache.h"

namespace flashvec {

class ThreadPool;  // util/thread_pool.h

struct ServingThreadOptions {
  std::shared_ptr<const Security> security;
  DriveArray* drives = nullptr;
  DriveReaderOptions drive_reader;
  RpcChannelOptions peer_channel;
  // Both or neither are null.
  ListCache* cache = nullptr;
  GroupCache* group_cache = nullptr;
  std::function<void(const VersionData&, ListId)> report_damaged_list;
  TrafficSampler* sampler = nullptr;
  // For the pages of an id index that are not on the drives.
  ObjectStore* store = nullptr;
  // By Priority.
  std::array<ThreadPool*, 2> store_pools = {};
};

// What all requests of one serving thread use. Confined to that thread.
struct ThreadContext {
  static constexpr size_t kMaxStoreReadCount = 128;

  const ServingThreadOptions options;
  const std::unique_ptr<asio::io_context> io;
  const std::unique_ptr<DriveReader> drive_reader;
  AsioEventLoop loop{*io};
  ThreadCounters counters;
  AdmissionQueue admission{loop};
  // By Priority.
  std::array<DeadlineSemaphore, 2> store_reads = {DeadlineSemaphore(loop, kMaxStoreReadCount),
                                                  DeadlineSemaphore(loop, kMaxStoreReadCount)};
  // Set by the thread's SearchScheduler.
  NodeQueue* node_queue = nullptr;
  PeerClient peers{*io, loop, options.security, options.peer_channel, counters};
};

}  // namespace flashvec
