#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "serve/shard/stall_detector.h"
#include "serve/shard/thread_context.h"

namespace flashvec {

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

  explicit ListLoader(ThreadContext& context) : context_(context) {}

  bool HasCache() const { return cache_ != nullptr; }
  bool AreDrivesStalled() {
    return stall_detector_.CheckForStall(context_.drive_reader->GetOldestReadAge(),
                                         context_.loop.GetTime());
  }

  // Returns those of `ids` that are neither in a shard of this node nor in its cache.
  std::vector<ListId> FindMissingLists(const ShardScope& scope, std::span<const ListId> ids) const;

  // Delivers the lists that this node has, with one batch of reads, and reports them to `ticket`.
  Task<absl::StatusOr<ReadResult>> ReadLists(ShardScope scope, std::span<const ListId> ids,
                                             AdmissionTicket& ticket, ListConsumer consume_list);

  // ReadLists for lists of which `consume_list` scans each `get_scan_count(index)` times. A few
  // parts are in flight at a time, which bounds the work in a turn of the event loop, and the reads
  // that other queries find pending.
  Task<absl::StatusOr<ReadResult>> ReadListsInParts(
      ShardScope scope, std::span<const ListId> ids, AdmissionTicket& ticket,
      ListConsumer consume_list, absl::FunctionRef<size_t(size_t)> get_scan_count);

  // Delivers lists from another node, and adds them to the cache.
  Task<absl::Status> FetchLists(ShardScope scope, std::span<const ListId> ids,
                                ListConsumer consume_list);

  static constexpr size_t kMaxPartListCount = 4096;

 private:
  ThreadContext& context_;
  ListCache* const cache_ = context_.options.cache;
  StallDetector stall_detector_;
};

}  // namespace flashvec
