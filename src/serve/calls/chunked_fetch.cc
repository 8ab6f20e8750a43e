#include "serve/calls/chunked_fetch.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace flashvec {
namespace {

// Two chunks in flight keep a link of 1 Gbit/s and a round trip of 2 ms busy.
constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr size_t kMaxRunningBytes = 2 * kChunkBytes;
// A group block is about a quarter of a list.
constexpr size_t kGroupsPerList = 4;

}  // namespace

std::vector<uint64_t> FindMissingBlocks(const ThreadContext& context, const PinnedVersion& pinned,
                                        BlockKind kind, std::span<const uint64_t> block_ids) {
  GroupCacheReader cached_groups(context.group_cache, pinned.data().list_set_id());
  const auto is_available = [&](uint64_t id) {
    if (kind == BlockKind::kGroup) {
      const GroupId group = GroupId::Unpack(id);
      return pinned.FindLocalGroup(group) != nullptr || cached_groups.FindGroup(group) != nullptr;
    }
    return pinned.FindLocalList(ListId::Unpack(id)).has_value() ||
           (context.cache != nullptr &&
            context.cache->Contains(MakeCacheKey(pinned.data(), kind, id)));
  };
  std::vector<uint64_t> missing_ids;
  std::ranges::remove_copy_if(block_ids, std::back_inserter(missing_ids), is_available);
  return missing_ids;
}

void ChunkedFetch::AddBlock(uint32_t shard, uint64_t block_id) {
  const size_t block_bytes =
      scope_.data().codec().list_bytes() / (kind_ == BlockKind::kGroup ? kGroupsPerList : 1);
  auto chunk = std::ranges::find_if(waiting_chunks_, [&](const Chunk& chunk) {
    return chunk.shard == shard && chunk.byte_count < kChunkBytes;
  });
  if (chunk == waiting_chunks_.end()) chunk = waiting_chunks_.insert(chunk, {.shard = shard});
  chunk->block_ids.push_back(block_id);
  chunk->byte_count += block_bytes;
}

void ChunkedFetch::Start(Callback on_done) {
  on_done_ = std::move(on_done);
  FetchChunks(absl::OkStatus());
}

void ChunkedFetch::FetchChunks(absl::Status status) {
  while (status.ok() && !waiting_chunks_.empty() && running_bytes_ < kMaxRunningBytes) {
    const auto fetch = running_fetches_.emplace(running_fetches_.end(), context_);
    const Chunk& chunk = waiting_chunks_.front();
    running_bytes_ += chunk.byte_count;
    scope_.shard = chunk.shard;
    status = fetch->Start(scope_, kind_, chunk.block_ids,
                          [this, fetch, byte_count = chunk.byte_count](const auto& blocks) {
                            running_bytes_ -= byte_count;
                            running_fetches_.erase(fetch);
                            FetchChunks(blocks.status());
                          });
    waiting_chunks_.pop_front();
  }
  if (!status.ok()) running_fetches_.clear();
  if (running_fetches_.empty()) std::exchange(on_done_, nullptr)(std::move(status));
}

}  // namespace flashvec
