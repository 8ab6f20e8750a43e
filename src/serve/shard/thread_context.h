#pragma once

#include <functional>
#include <memory>

#include "dispatch/admission_queue.h"
#include "dispatch/async/asio_event_loop.h"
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
  ThreadPool* store_pool = nullptr;
};

// What all requests of one serving thread use. Confined to that thread.
struct ThreadContext {
  const ServingThreadOptions options;
  const std::unique_ptr<asio::io_context> io;
  const std::unique_ptr<DriveReader> drive_reader;
  AsioEventLoop loop{*io};
  ThreadCounters counters;
  AdmissionQueue admission{loop};
  PeerClient peers{*io, loop, options.security, options.peer_channel, counters};
};

}  // namespace flashvec
