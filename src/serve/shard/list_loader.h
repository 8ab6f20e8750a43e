#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/status/status.h>

#include "serve/calls/block_fetch.h"
#include "serve/context/thread_context.h"

namespace flashvec {

class ListConsumer {
 public:
  virtual ~ListConsumer() = default;

  // `list` is element `index` of the requested lists. It has passed VerifyList and is valid until
  // the call returns. `next_data` is empty or memory that is worth prefetching meanwhile.
  virtual void ConsumeList(size_t index, std::string_view list, std::string_view next_data) = 0;

  // With OK, every list has been consumed. May destroy the loader.
  virtual void FinishLoading(absl::Status status) = 0;
};

// Delivers lists of one shard, in any order, from the cache and one batch of drive reads. Lists
// that this node lacks, or finds damaged, come from another replica. Destruction cancels the rest.
// Single-use and not thread-safe.
class ListLoader {
 public:
  // `scope` and `consumer` must outlive the loader.
  ListLoader(ThreadContext& context, const ShardScope& scope, ListConsumer& consumer)
      : context_(context), scope_(scope), consumer_(consumer) {}
  ~ListLoader();
  ListLoader(const ListLoader&) = delete;
  ListLoader& operator=(const ListLoader&) = delete;

  // If the result is OK, the consumer is called later. `list_ids` are packed and must outlive the
  // loader. Serving another node's fetch requires `may_fetch` = false, or two replicas with the
  // same damaged list would ask each other.
  absl::Status Start(std::span<const uint64_t> list_ids, bool may_fetch);

  const ReadCost& read_cost() const { return read_cost_; }

 private:
  CacheKey GetCacheKey(size_t index) const;
  void HandleRead(size_t index, const absl::StatusOr<std::string_view>& data,
                  std::string_view next_data);
  void HandleBatchEnd(absl::Status status, const ReadCost& cost);
  absl::Status FetchMissingLists();
  void Deliver(size_t index, std::string_view list, std::string_view next_data, TimePoint now);
  void DeliverCachedLists();
  void DiscardBacklogBytes();

  ThreadContext& context_;
  const ShardScope& scope_;
  ListConsumer& consumer_;
  std::span<const uint64_t> list_ids_;
  bool may_fetch_ = false;

  // Each list's index is in one of these; a failed read is then added to `missing_indices_`.
  std::vector<std::pair<size_t, ListCache::Block>> cached_lists_;
  std::vector<size_t> read_indices_;
  std::vector<size_t> missing_indices_;

  std::optional<DriveReader::BatchId> batch_id_;
  std::optional<BlockFetch> fetch_;
  ReadCost read_cost_;
  // This loader's part of the thread's backlog.
  size_t backlog_bytes_ = 0;
};

}  // namespace flashvec
