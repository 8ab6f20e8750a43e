#include "serve/hot_spots/hot_spot_takeover.h"

#include <algorithm>
#include <chrono>

namespace flashvec {
namespace {

// Sending a list costs its replica more than scanning it, so a takeover pays only if it has to
// fetch a small part of its blocks.
constexpr double kMaxMissingShare = 0.1;
// The share of hot blocks from which a request is taken to be part of a hot spot.
constexpr double kMinHotShare = 0.5;
constexpr Duration kPrefetchTimeout = std::chrono::milliseconds(500);

}  // namespace

LocalExecution HotSpotTakeover::RouteBlocks(const ShardScope& scope, BlockKind kind,
                                            std::span<const uint64_t> block_ids, TimePoint now) {
  if (scope.route().local != nullptr) return LocalExecution::kIfReplica;
  missing_ids_ = FindMissingBlocks(context_, scope.pinned, kind, block_ids);
  ListCache* cache = context_.cache;
  const auto block_count = static_cast<double>(block_ids.size());
  const double max_missing_count = cache != nullptr ? kMaxMissingShare * block_count : 0;
  if (static_cast<double>(missing_ids_.size()) <= max_missing_count) {
    context_.counters.RecordEvent(Event::kTakeover);
    return LocalExecution::kTakeOver;
  }
  if (cache == nullptr) return LocalExecution::kNever;

  const auto hot_count = std::ranges::count_if(block_ids, [&](uint64_t id) {
    return cache->RecordAccess(MakeCacheKey(scope.data(), kind, id), now);
  });
  if (static_cast<double>(hot_count) >= kMinHotShare * block_count) StartPrefetch(scope, kind, now);
  return LocalExecution::kNever;
}

// After a failure, the next query for the blocks starts another prefetch.
void HotSpotTakeover::StartPrefetch(ShardScope scope, BlockKind kind, TimePoint now) {
  const CacheKey key = MakeCacheKey(scope.data(), kind, scope.shard);
  scope.deadline = now + kPrefetchTimeout;
  const auto [entry, is_new] = prefetches_.try_emplace(key, context_, scope, kind);
  if (!is_new) return;
  for (const uint64_t id : missing_ids_) entry->second.AddBlock(scope.shard, id);
  entry->second.Start([this, key](const absl::Status& /*status*/) { prefetches_.erase(key); });
}

}  // namespace flashvec
