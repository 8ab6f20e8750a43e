// A bounded cache for the few lists and group blocks that a traffic spike concentrates on.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "util/clock.h"

namespace flashvec {

// Names immutable bytes, so entries need no invalidation.
struct CacheKey {
  // For example a version's contents_id, hashed with the kind of block.
  uint64_t space = 0;
  // For example a packed ListId.
  uint64_t block = 0;

  bool operator==(const CacheKey&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const CacheKey& key) {
    return State::combine(std::move(state), key.space, key.block);
  }
};

struct ListCacheOptions {
  size_t capacity_bytes = size_t{64} << 20;
  // Access counts halve once per period, so a key accessed r times a second has a count between
  // r and 2r times this period.
  Duration decay_period = std::chrono::milliseconds(100);
  // The access count from which a key is hot, and may be admitted. Counts stop at 255.
  uint32_t hot_access_count = 4;
  // The serving threads. The access counters and the locks are sized for their highest lookup rate.
  size_t thread_count = 1;
};

// Thread-safe. Methods take the current time so that a query reads the clock once.
class ListCache {
 public:
  // What an entry counts toward the capacity besides its block: an estimate of the queue element,
  // the map slot and the string's control block.
  static constexpr size_t kEntryOverheadBytes = 160;

  // Stays valid after eviction. Its address has no particular alignment.
  using Block = std::shared_ptr<const std::string>;

  explicit ListCache(const ListCacheOptions& options = {});
  ~ListCache();

  // Speeds up a later Lookup. Call it for all keys of a query first, so that their
  // cache misses overlap.
  void PrefetchCounters(const CacheKey& key) const;

  // Counts an access to `key` and returns its block, or null. The counts are a sketch, which
  // rarely overestimates. Sets `is_hot`, without which the caller need not call Offer.
  Block Lookup(const CacheKey& key, TimePoint now, bool* is_hot = nullptr);

  // Counts no access.
  bool Contains(const CacheKey& key) const;

  // Copies `bytes` into the cache if `key` is hot and accessed more often than the entries that it
  // would evict. Returns true if `key` is hot and now cached. Cheap for a key that is not hot, so
  // it may be called after every verified read.
  bool Offer(const CacheKey& key, std::string_view bytes, TimePoint now);

  // Like Offer, but admits the block whatever its access count, unless it exceeds the capacity of
  // one of the cache's segments (at least 4 MiB or a sixteenth of the whole).
  bool Insert(const CacheKey& key, std::string_view bytes, TimePoint now);

 private:
  class FrequencySketch;
  struct Segment;

  Segment& GetSegment(const CacheKey& key) const;
  // Evicts only entries whose access count is below `priority`.
  bool Admit(const CacheKey& key, std::string_view bytes, uint32_t priority, TimePoint now);

  const ListCacheOptions options_;
  std::unique_ptr<FrequencySketch> sketch_;
  std::vector<std::unique_ptr<Segment>> segments_;
};

}  // namespace flashvec
