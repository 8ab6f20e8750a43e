#include "serve/coordinator/hot_spot_takeover.h"

#include <algorithm>
#include <chrono>

namespace flashvec {
namespace {

// Sending a list costs its replica more than scanning it, so a takeover pays only if it has to
// fetch a small part of its blocks.
constexpr double kMaxMissingShare = 0.1;
// The share of hot blocks from which a request is taken to be part of a hot spot.
constexpr double kMinHotShare = 0.5;
// Every coordinator fetches from the same replicas at once, and their queries wait behind the
// chunks in flight.
constexpr size_t kPrefetchChunkBytes = size_t{384} << 10;
constexpr Duration kPrefetchTimeout = std::chrono::milliseconds(200);

}  // namespace

LocalExecution HotSpotTakeover::RouteBlocks(const ShardScope& scope, BlockKind kind,
                                            std::span<const uint64_t> block_ids, TimePoint now) {
  ListCache* cache = context_.cache;
  if (cache == nullptr || scope.is_background || scope.route().local != nullptr) {
    return LocalExecution::kIfReplica;
  }
  size_t hot_count = 0;
  for (const uint64_t id : block_ids) {
    hot_count += cache->RecordAccess(MakeCacheKey(scope.data(), kind, id), now) ? 1 : 0;
  }
  const auto block_count = static_cast<double>(block_ids.size());
  if (static_cast<double>(hot_count) < kMinHotShare * block_count) return LocalExecution::kNever;

  missing_ids_.clear();
  for (const uint64_t id : block_ids) {
    if (!cache->Contains(MakeCacheKey(scope.data(), kind, id))) missing_ids_.push_back(id);
  }
  if (static_cast<double>(missing_ids_.size()) <= kMaxMissingShare * block_count) {
    context_.counters.RecordEvent(Event::kTakeover);
    return LocalExecution::kTakeOver;
  }
  StartPrefetch(scope, kind);
  return LocalExecution::kNever;
}

void HotSpotTakeover::StartPrefetch(const ShardScope& scope, BlockKind kind) {
  const CacheKey key = MakeCacheKey(scope.data(), kind, scope.shard);
  const auto [entry, is_new] = prefetches_.try_emplace(key);
  if (!is_new) return;
  entry->second.scope = scope;
  entry->second.kind = kind;
  entry->second.remaining_ids = missing_ids_;
  FetchNextChunk(key);
}

// A failure ends the prefetch, and the next query for its blocks starts another.
void HotSpotTakeover::FetchNextChunk(CacheKey key) {
  Prefetch& prefetch = prefetches_.at(key);
  std::vector<uint64_t>& ids = prefetch.remaining_ids;
  // A group block is smaller than a list.
  const size_t list_bytes = prefetch.scope.data().codec().list_bytes();
  const size_t count = std::min(ids.size(), (kPrefetchChunkBytes + list_bytes - 1) / list_bytes);
  prefetch.scope.deadline = Clock::now() + kPrefetchTimeout;
  const absl::Status status = prefetch.fetch.emplace(context_).Start(
      prefetch.scope, prefetch.kind, std::span(ids).first(count),
      [this, key, is_last = count == ids.size()](const auto& blocks) {
        if (blocks.ok() && !is_last) return FetchNextChunk(key);
        prefetches_.erase(key);
      });
  ids.erase(ids.begin(), ids.begin() + static_cast<ptrdiff_t>(count));
  if (!status.ok()) prefetches_.erase(key);
}

}  // namespace flashvec
