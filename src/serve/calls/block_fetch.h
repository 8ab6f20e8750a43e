// Copies lists or group blocks from another node. Both are immutable and self-contained, so the
// copies can be used, and cached, without any invalidation.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "serve/calls/replica_call.h"
#include "serve/context/thread_context.h"
#include "storage/list_cache.h"

namespace flashvec {

enum class BlockKind { kGroup, kList };

// Half of the transport's message limit.
inline constexpr size_t kMaxFetchBytes = size_t{8} << 20;

inline CacheKey MakeCacheKey(const VersionData& version, BlockKind kind, uint64_t block_id) {
  return {.space = CombineHashes(version.list_set_id(), static_cast<uint64_t>(kind)),
          .block = block_id};
}

// Destruction cancels the fetch. Not thread-safe.
class BlockFetch {
 public:
  using Blocks = google::protobuf::RepeatedPtrField<std::string>;
  // Receives one block for each id, valid until it returns. Lists have passed VerifyList. It may
  // destroy the fetch.
  using Callback = absl::AnyInvocable<void(absl::StatusOr<const Blocks*> blocks)>;

  explicit BlockFetch(ThreadContext& context) : context_(context), call_(context) {}

  // Fetches the blocks and adds them to the cache. If the result is OK, `on_done` runs later.
  absl::Status Start(const ShardScope& scope, BlockKind kind, std::span<const uint64_t> block_ids,
                     Callback on_done);

 private:
  absl::Status AcceptBlocks(const Blocks& blocks);

  ThreadContext& context_;
  ReplicaCall call_;
  std::shared_ptr<const VersionData> version_;
  BlockKind kind_ = BlockKind::kList;
  std::vector<uint64_t> block_ids_;
};

}  // namespace flashvec
