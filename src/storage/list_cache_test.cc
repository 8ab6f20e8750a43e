#include "storage/list_cache.h"

#include <string>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

#include "util/random.h"

namespace flashvec {
namespace {

constexpr TimePoint kNow{std::chrono::seconds(100)};
constexpr TimePoint kLater = kNow + std::chrono::seconds(5);
constexpr size_t kCapacity = size_t{1} << 20;

std::string CreateBlock(uint64_t number) { return std::string(4096, 'x') + std::to_string(number); }

// Accesses a block as the query path does, and returns whether it was cached.
bool AccessBlock(ListCache& cache, uint64_t number, TimePoint now) {
  const ListCache::Block block = cache.Lookup({1, number}, now);
  if (block) {
    EXPECT_EQ(*block, CreateBlock(number));
  } else {
    cache.Offer({1, number}, CreateBlock(number), now);
  }
  return block != nullptr;
}

bool IsHotAfterLookup(ListCache& cache, uint64_t number, TimePoint now) {
  cache.Lookup({1, number}, now);
  return cache.Offer({1, number}, "list", now);
}

void AccessRange(ListCache& cache, uint64_t first, uint64_t count, int repetitions, TimePoint now) {
  for (int repetition = 0; repetition < repetitions; ++repetition) {
    for (uint64_t number = first; number < first + count; ++number) AccessBlock(cache, number, now);
  }
}

// Of the blocks with numbers below `end_number`.
size_t SumCachedBytes(const ListCache& cache, uint64_t end_number) {
  size_t byte_count = 0;
  for (uint64_t number = 0; number < end_number; ++number) {
    if (!cache.Contains({1, number})) continue;
    byte_count += CreateBlock(number).size() + ListCache::kEntryOverheadBytes;
  }
  return byte_count;
}

TEST(ListCacheTest, AdmitsAKeyOnceItIsHot) {
  ListCache cache({.hot_access_count = 3});
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(AccessBlock(cache, 7, kNow));
  EXPECT_TRUE(AccessBlock(cache, 7, kNow));
  EXPECT_FALSE(cache.Contains({2, 7}));
}

TEST(ListCacheTest, CountsHalveEachPeriod) {
  const ListCacheOptions options;
  ListCache cache(options);
  AccessRange(cache, 7, 1, 8, kNow);
  // The counts are 8 + 1, then 9 / 2 + 1, then 5 / 2 + 1.
  EXPECT_TRUE(IsHotAfterLookup(cache, 7, kNow));
  EXPECT_TRUE(IsHotAfterLookup(cache, 7, kNow + options.decay_period));
  EXPECT_FALSE(IsHotAfterLookup(cache, 7, kNow + 2 * options.decay_period));
}

TEST(ListCacheTest, UniformTrafficOfSaturatedThreadsIsNotHot) {
  constexpr Duration kTimePerList = std::chrono::microseconds(4);
  constexpr Duration kDecayPeriod = std::chrono::milliseconds(500);
  for (const int thread_count : {1, 8}) {
    ListCache cache({.decay_period = kDecayPeriod,
                     .hot_access_count = 6,
                     .thread_count = static_cast<size_t>(thread_count)});
    const int64_t lookup_count = 3 * kDecayPeriod / kTimePerList * thread_count;
    int hot_count = 0;
    for (int64_t number = 0; number < lookup_count; ++number) {
      hot_count += IsHotAfterLookup(cache, number, kNow + number * kTimePerList / thread_count);
    }
    EXPECT_LT(hot_count, lookup_count / 1000) << thread_count << " threads";
  }
}

TEST(ListCacheTest, KeepsHotterEntriesUntilTheirTrafficMoves) {
  ListCache cache({.capacity_bytes = kCapacity});
  AccessRange(cache, 0, 50, 20, kNow);
  AccessRange(cache, 1000, 1000, 5, kNow);
  for (uint64_t number = 0; number < 50; ++number) EXPECT_TRUE(cache.Contains({1, number}));

  AccessRange(cache, 5000, 50, 5, kLater);
  for (uint64_t number = 5000; number < 5050; ++number) EXPECT_TRUE(cache.Contains({1, number}));
  EXPECT_LE(SumCachedBytes(cache, 5050), kCapacity);
}

TEST(ListCacheTest, InsertEvictsRegardlessOfCountsButBlocksStayValid) {
  ListCache cache({.capacity_bytes = kCapacity});
  AccessRange(cache, 0, 1, 100, kNow);
  const ListCache::Block block = cache.Lookup({1, 0}, kNow);
  for (uint64_t number = 1; number < 1000; ++number) {
    EXPECT_TRUE(cache.Insert({1, number}, CreateBlock(number), kNow));
  }
  EXPECT_FALSE(cache.Contains({1, 0}));
  EXPECT_EQ(*block, CreateBlock(0));
  EXPECT_FALSE(cache.Insert({2, 0}, std::string(kCapacity, 'x'), kNow));
}

TEST(ListCacheTest, InsertEvictsEntriesWithoutHitsFirst) {
  ListCache cache({.capacity_bytes = size_t{1} << 20});
  const std::string bytes(4096, 'x');
  const CacheKey used_key{.space = 1};
  ASSERT_TRUE(cache.Insert(used_key, bytes, TimePoint()));
  for (uint64_t block = 1; block <= 2000; ++block) {
    ASSERT_NE(cache.Lookup(used_key, TimePoint()), nullptr) << block;
    ASSERT_TRUE(cache.Insert({.space = 1, .block = block}, bytes, TimePoint()));
  }
  EXPECT_FALSE(cache.Contains({.space = 1, .block = 1}));
}

TEST(ListCacheTest, ConcurrentAccessesReturnTheRightBytes) {
  ListCache cache({.capacity_bytes = kCapacity});
  {
    std::vector<std::jthread> threads(4);
    for (size_t i = 0; i < threads.size(); ++i) {
      threads[i] = std::jthread([&cache, random = Random(i)]() mutable {
        for (int step = 0; step < 10'000; ++step) AccessBlock(cache, random.NextBelow(500), kNow);
      });
    }
  }
  EXPECT_GT(SumCachedBytes(cache, 500), 0U);
  EXPECT_LE(SumCachedBytes(cache, 500), kCapacity);
}

}  // namespace
}  // namespace flashvec
