#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <list>
#include <span>
#include <utility>
#include <vector>

#include <absl/functional/any_invocable.h>
#include <absl/status/status.h>

#include "serve/calls/block_fetch.h"
#include "serve/context/thread_context.h"

namespace flashvec {

// Returns those of `block_ids` that this node has neither in one of its shards nor in its cache.
std::vector<uint64_t> FindMissingBlocks(const ThreadContext& context, const PinnedVersion& pinned,
                                        BlockKind kind, std::span<const uint64_t> block_ids);

// Copies any number of blocks into the cache, in messages that are small enough not to delay the
// replies behind them. Destruction cancels it. Single-use and not thread-safe.
class ChunkedFetch {
 public:
  using Callback = absl::AnyInvocable<void(absl::Status)>;

  // The `shard` of `scope` is ignored.
  ChunkedFetch(ThreadContext& context, ShardScope scope, BlockKind kind)
      : context_(context), scope_(std::move(scope)), kind_(kind) {}

  // `shard` holds the block.
  void AddBlock(uint32_t shard, uint64_t block_id);

  // Runs `on_done` exactly once, possibly before returning. It may destroy this object.
  void Start(Callback on_done);

 private:
  struct Chunk {
    uint32_t shard = 0;
    std::vector<uint64_t> block_ids;
    size_t byte_count = 0;
  };

  void FetchChunks(absl::Status status);

  ThreadContext& context_;
  ShardScope scope_;
  const BlockKind kind_;
  Callback on_done_;
  std::deque<Chunk> waiting_chunks_;
  std::list<BlockFetch> running_fetches_;
  size_t running_bytes_ = 0;
};

}  // namespace flashvec
