#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "dispatch/admission_queue.h"
#include "serve/peers/peer_client.h"
#include "serve/shard/stall_detector.h"
#include "storage/drives/drive_reader.h"
#include "storage/list_cache.h"

namespace flashvec {

// Half of the transport's message limit.
inline constexpr size_t kMaxFetchBytes = size_t{8} << 20;

using DamageReporter = std::function<void(const VersionData&, ListId)>;

// `list` is element `index` of the requested lists. It has passed VerifyList and is valid until the
// call returns. `next_data` is empty or memory that is worth prefetching meanwhile.
using ListConsumer =
    std::function<void(size_t index, std::string_view list, std::string_view next_data)>;

// Delivers lists, in any order, from the cache, the drives or another node. Not thread-safe.
class ListLoader {
 public:
  struct ReadResult {
    ReadCost cost;
    // The lists that this node lacks or found damaged.
    std::vector<ListId> missing_ids;
  };

  // `cache` may be null.
  ListLoader(EventLoop& loop, DriveReader& drive_reader, ListCache* cache,
             DamageReporter report_damage, PeerClient& peers, ThreadCounters& counters)
      : loop_(loop),
        drive_reader_(drive_reader),
        cache_(cache),
        report_damage_(std::move(report_damage)),
        peers_(peers),
        counters_(counters) {}

  bool HasCache() const { return cache_ != nullptr; }
  bool AreDrivesStalled() {
    return stall_detector_.CheckForStall(drive_reader_.GetOldestReadAge(), loop_.GetTime());
  }

  // Returns those of `ids` that are neither in a shard of this node nor in its cache.
  std::vector<ListId> FindMissingLists(const ShardScope& scope, std::span<const ListId> ids) const;

  // Delivers the lists that this node has, with one batch of reads, and reports them to `ticket`.
  Task<absl::StatusOr<ReadResult>> ReadLists(ShardScope scope, std::span<const ListId> ids,
                                             AdmissionTicket& ticket, ListConsumer consume_list);

  // Delivers lists from another node, and adds them to the cache.
  Task<absl::Status> FetchLists(ShardScope scope, std::span<const ListId> ids,
                                ListConsumer consume_list);

 private:
  EventLoop& loop_;
  DriveReader& drive_reader_;
  ListCache* const cache_;
  const DamageReporter report_damage_;
  PeerClient& peers_;
  ThreadCounters& counters_;
  StallDetector stall_detector_;
};

}  // namespace flashvec
