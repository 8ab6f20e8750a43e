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
// Bounds how long one prefetch occupies the replica and the connection to it.
constexpr size_t kMaxPrefetchBytes = size_t{1} << 20;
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
  Prefetch(scope, kind, now);
  return LocalExecution::kNever;
}

void HotSpotTakeover::Prefetch(ShardScope scope, BlockKind kind, TimePoint now) {
  const CacheKey key = MakeCacheKey(scope.data(), kind, scope.shard);
  const auto [entry, is_new] = prefetches_.try_emplace(key);
  if (!is_new) return;
  entry->second = std::make_unique<BlockFetch>(context_);

  // The ids are in order of rank, and a group block is smaller than a list.
  const size_t max_count = kMaxPrefetchBytes / scope.data().codec().list_bytes();
  missing_ids_.resize(std::min(missing_ids_.size(), max_count));
  scope.deadline = now + kPrefetchTimeout;
  // A failed prefetch needs no handling: the next query for these blocks starts another.
  const auto remove_prefetch = [this, key](const auto&) { prefetches_.erase(key); };
  const absl::Status status = entry->second->Start(scope, kind, missing_ids_, remove_prefetch);
  if (!status.ok()) remove_prefetch(status);
}

}  // namespace flashvec
