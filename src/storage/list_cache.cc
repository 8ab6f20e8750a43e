#include "storage/list_cache.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <deque>
#include <limits>
#include <mutex>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/log/check.h>

#include "util/hash.h"
#include "util/prefetch.h"

namespace flashvec {
namespace {

// A thread reads at most about 250,000 lists a second. With a decay period of up to 0.5 s, that is
// one access for every two counters in each period, and under 0.1% of such keys appear to be hot.
constexpr size_t kCountersPerThread = size_t{1} << 18;

// Each segment has a mutex, and must be large enough for several lists.
constexpr size_t kSegmentsPerThread = 16;
constexpr size_t kMinSegmentBytes = size_t{4} << 20;

uint64_t HashKey(const CacheKey& key) { return CombineHashes(key.space, key.block); }

}  // namespace

// A count-min sketch with conservative update. A counter holds the period of its last update in its
// upper bits and decays when it is read, so no thread ever sweeps the table. Racing updates may
// lose an increment.
class ListCache::FrequencySketch {
 public:
  FrequencySketch(size_t counter_count, Duration period)
      : period_(period), counters_(std::bit_ceil(counter_count)) {}

  uint32_t GetCount(const CacheKey& key, TimePoint now) const {
    const auto [first, second] = GetIndices(key);
    const uint32_t period = GetPeriod(now);
    return std::min(ReadCounter(first, period), ReadCounter(second, period));
  }

  void PrefetchCounters(const CacheKey& key) const {
    for (const size_t index : GetIndices(key)) Prefetch(&counters_[index], sizeof(uint32_t));
  }

  // Returns the new count.
  uint32_t Increment(const CacheKey& key, TimePoint now) {
    const uint32_t period = GetPeriod(now);
    const auto [first, second] = GetIndices(key);
    const uint32_t count =
        std::min({ReadCounter(first, period), ReadCounter(second, period), kCountMask - 1}) + 1;
    for (const size_t index : {first, second}) {
      if (ReadCounter(index, period) < count) {
        counters_[index].store(period << kCountBits | count, std::memory_order_relaxed);
      }
    }
    return count;
  }

 private:
  // A saturated counter is not written, so the cache lines of the hottest keys stay shared.
  static constexpr uint32_t kCountBits = 8;
  static constexpr uint32_t kCountMask = (1U << kCountBits) - 1;
  static constexpr uint32_t kPeriodMask = ~0U >> kCountBits;

  uint32_t GetPeriod(TimePoint now) const { return now.time_since_epoch() / period_ & kPeriodMask; }

  std::array<size_t, 2> GetIndices(const CacheKey& key) const {
    const uint64_t hash = HashKey(key);
    return {hash & (counters_.size() - 1), hash >> 32 & (counters_.size() - 1)};
  }

  uint32_t ReadCounter(size_t index, uint32_t period) const {
    const uint32_t counter = counters_[index].load(std::memory_order_relaxed);
    const uint32_t age = (period - (counter >> kCountBits)) & kPeriodMask;
    // An age of -1 means that another thread's `now` is already in the next period.
    if (age == kPeriodMask) return counter & kCountMask;
    return (counter & kCountMask) >> std::min(age, kCountBits);
  }

  const Duration period_;
  std::vector<std::atomic<uint32_t>> counters_;
};

// Evicts by the CLOCK algorithm. A hit then writes at most its map slot, where moving an entry
// within an LRU list would miss the CPU's cache on three nodes.
struct alignas(kCacheLineBytes) ListCache::Segment {
  struct Entry {
    Block block;
    bool is_referenced = false;
  };

  // Moves the entries with a hit since their last turn to the back of `queue`, which is not empty,
  // until the front is a candidate for eviction.
  void SkipReferencedEntries() {
    while (std::exchange(entries.at(queue.front()).is_referenced, false)) {
      queue.push_back(queue.front());
      queue.pop_front();
    }
  }

  std::mutex mutex;
  absl::flat_hash_map<CacheKey, Entry> entries;
  // The keys of `entries`.
  std::deque<CacheKey> queue;
  size_t size_bytes = 0;
};

ListCache::ListCache(const ListCacheOptions& options)
    : options_(options),
      sketch_(std::make_unique<FrequencySketch>(options.thread_count * kCountersPerThread,
                                                options.decay_period)),
      segments_(std::clamp(options.capacity_bytes / kMinSegmentBytes, kSegmentsPerThread,
                           options.thread_count * kSegmentsPerThread)) {
  CHECK(options.decay_period > Duration::zero());
  for (auto& segment : segments_) segment = std::make_unique<Segment>();
}

ListCache::~ListCache() = default;

ListCache::Segment& ListCache::GetSegment(const CacheKey& key) const {
  return *segments_[(HashKey(key) >> 32) * segments_.size() >> 32];
}

void ListCache::PrefetchCounters(const CacheKey& key) const { sketch_->PrefetchCounters(key); }

ListCache::Block ListCache::Lookup(const CacheKey& key, TimePoint now, bool* is_hot) {
  const uint32_t count = sketch_->Increment(key, now);
  if (is_hot != nullptr) *is_hot = count >= options_.hot_access_count;
  Segment& segment = GetSegment(key);
  const std::lock_guard lock(segment.mutex);
  const auto found = segment.entries.find(key);
  if (found == segment.entries.end()) return nullptr;
  if (!found->second.is_referenced) found->second.is_referenced = true;
  return found->second.block;
}

bool ListCache::Contains(const CacheKey& key) const {
  Segment& segment = GetSegment(key);
  const std::lock_guard lock(segment.mutex);
  return segment.entries.contains(key);
}

bool ListCache::Offer(const CacheKey& key, std::string_view bytes, TimePoint now) {
  const uint32_t count = sketch_->GetCount(key, now);
  return count >= options_.hot_access_count && Admit(key, bytes, count, now);
}

bool ListCache::Insert(const CacheKey& key, std::string_view bytes, TimePoint now) {
  return Admit(key, bytes, std::numeric_limits<uint32_t>::max(), now);
}

bool ListCache::Admit(const CacheKey& key, std::string_view bytes, uint32_t priority,
                      TimePoint now) {
  const size_t capacity = options_.capacity_bytes / segments_.size();
  if (bytes.size() + kEntryOverheadBytes > capacity) return false;
  Segment& segment = GetSegment(key);
  const std::lock_guard lock(segment.mutex);
  if (segment.entries.contains(key)) return true;

  const size_t entry_bytes = bytes.size() + kEntryOverheadBytes;
  while (segment.size_bytes + entry_bytes > capacity) {
    segment.SkipReferencedEntries();
    if (sketch_->GetCount(segment.queue.front(), now) >= priority) return false;
    const auto victim = segment.entries.extract(segment.queue.front());
    segment.queue.pop_front();
    segment.size_bytes -= victim.mapped().block->size() + kEntryOverheadBytes;
  }
  segment.entries[key].block = std::make_shared<const std::string>(bytes);
  segment.queue.push_back(key);
  segment.size_bytes += entry_bytes;
  return true;
}

}  // namespace flashvec
